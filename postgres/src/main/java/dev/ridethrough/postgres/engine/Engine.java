package dev.ridethrough.postgres.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.postgres.type.PostgresType;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;

/**
 * An embedded DuckDB that holds no data, and has no access to files, extensions or the network. A
 * query runs on its session's thread alone. See {@code journal/postgres-protocol.md}.
 *
 * @param permits limit how many queries run at once
 * @param maxTextLength limits the text that one query's functions hold at once
 */
public record Engine(
    DuckDBConnection root,
    Semaphore permits,
    Set<EngineConnection> connections,
    long maxTextLength,
    Map<String, List<CatalogColumn>> catalogTables) {
  /** Starts the names of the functions, macros and aliases that this module defines. */
  public static final String NAME_PREFIX = "ridethrough_";

  public static final String SCAN_FUNCTION_NAME = NAME_PREFIX + "scan";

  /** The digits of every decimal in the engine. */
  public static final int MAX_PRECISION = 38;

  /** A column of one of the macros in catalog.sql. */
  public record CatalogColumn(String name, PostgresType type, boolean isArray) {}

  /** One query's functions may hold this share of the memory limit as characters of text. */
  private static final int TEXT_SHARE_DIVISOR = 32;

  private static final long INTERRUPT_INTERVAL_MILLIS = 25;

  /**
   * All queries share {@code memoryLimitBytes}, which is outside the heap. The engine's catalog is
   * a new file in {@code directory}, because a database in memory cannot be read-only.
   */
  public static Engine openEngine(Path directory, long memoryLimitBytes, int maxRunningQueryCount)
      throws SQLException, IOException {
    Properties properties = new Properties();
    properties.putAll(
        Map.of(
            "threads",
            "1",
            "memory_limit",
            (memoryLimitBytes >> 20) + "MiB",
            "temp_directory",
            "",
            "enable_external_access",
            "false",
            "autoload_known_extensions",
            "false",
            "autoinstall_known_extensions",
            "false",
            DuckDBDriver.JDBC_STREAM_RESULTS,
            "true"));
    String url = "jdbc:duckdb:" + directory.resolve("catalog.duckdb");

    String macros = readResource("catalog.sql");
    Map<String, List<CatalogColumn>> catalogTables = new HashMap<>();
    try (Connection writable = new DuckDBDriver().connect(url, properties);
        Statement statement = writable.createStatement()) {
      // An empty table with the columns of the scan lets the engine describe the macros.
      statement.execute(
          Catalog.DESCRIPTION_COLUMNS.stream()
              .map(column -> "NULL::" + column.type().kind() + " AS " + column.name())
              .collect(
                  Collectors.joining(
                      ", ",
                      "CREATE MACRO " + SCAN_FUNCTION_NAME + "(scan_id) AS TABLE SELECT ",
                      "")));
      statement.execute(macros.replace("@types@", SystemTypes.formatRows()));
      for (MatchResult macro :
          Pattern.compile("MACRO " + NAME_PREFIX + "(\\w+)").matcher(macros).results().toList()) {
        catalogTables.put(macro.group(1), describeMacro(statement, macro.group(1)));
      }
      statement.execute("DROP MACRO TABLE " + SCAN_FUNCTION_NAME);
    }
    properties.setProperty(DuckDBDriver.DUCKDB_READONLY_PROPERTY, "true");
    DuckDBConnection root = (DuckDBConnection) new DuckDBDriver().connect(url, properties);
    new ScanFunction().registerFunction(root);
    ScalarFunction.registerFunctions(root);
    try (Statement statement = root.createStatement()) {
      statement.execute("SET lock_configuration = true");
    }
    Set<EngineConnection> connections = ConcurrentHashMap.newKeySet();
    ScheduledExecutorService interrupter =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("postgres-interrupter").daemon().factory());
    var _ =
        interrupter.scheduleWithFixedDelay(
            () -> connections.forEach(EngineConnection::interruptIfCanceled),
            0,
            INTERRUPT_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    return new Engine(
        root,
        new Semaphore(maxRunningQueryCount, true),
        connections,
        memoryLimitBytes / TEXT_SHARE_DIVISOR,
        catalogTables);
  }

  private static List<CatalogColumn> describeMacro(Statement statement, String name)
      throws SQLException {
    List<CatalogColumn> columns = new ArrayList<>();
    try (ResultSet rows = statement.executeQuery("DESCRIBE FROM " + NAME_PREFIX + name + "(0)")) {
      while (rows.next()) {
        String typeName = rows.getString("column_type");
        PostgresType type =
            switch (typeName.replace("[]", "")) {
              case "BOOLEAN" -> PostgresType.BOOL;
              case "SMALLINT" -> PostgresType.INT2;
              case "INTEGER" -> PostgresType.INT4;
              case "BIGINT" -> PostgresType.INT8;
              case "DOUBLE" -> PostgresType.FLOAT8;
              default -> PostgresType.TEXT;
            };
        columns.add(
            new CatalogColumn(rows.getString("column_name"), type, typeName.endsWith("[]")));
      }
    }
    return columns;
  }

  private static String readResource(String name) throws IOException {
    try (InputStream input = Objects.requireNonNull(Engine.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
