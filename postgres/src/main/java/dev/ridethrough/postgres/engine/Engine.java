package dev.ridethrough.postgres.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;

/**
 * An embedded DuckDB that holds no data, and has no access to files, extensions or the network. A
 * query runs on its session's thread alone. See {@code journal/postgres-protocol.md}.
 *
 * @param permits limit how many queries run at once
 */
public record Engine(
    DuckDBConnection root,
    Semaphore permits,
    Set<EngineConnection> connections,
    Set<String> builtInFunctionNames,
    Set<String> aggregateNames,
    Set<String> tableMacroNames,
    Set<String> scalarMacroNames) {
  /** Starts the names of the functions and macros that this module defines. */
  static final String NAME_PREFIX = "ridethrough_";

  private static final String FUNCTION_NAME = "#.*|(\\S+)";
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
            "integer_division",
            "true",
            "default_null_order",
            "postgres",
            DuckDBDriver.JDBC_STREAM_RESULTS,
            "true"));
    String url = "jdbc:duckdb:" + directory.resolve("catalog.duckdb");
    String functions = readResource("functions.txt");
    String macros = readResource("catalog.sql");
    try (Connection writable = new DuckDBDriver().connect(url, properties);
        Statement statement = writable.createStatement()) {
      new ScanFunction().registerFunction(writable);
      statement.execute(macros.replace("@types@", SystemTypes.formatRows()));
    }
    properties.setProperty(DuckDBDriver.DUCKDB_READONLY_PROPERTY, "true");
    DuckDBConnection root = (DuckDBConnection) new DuckDBDriver().connect(url, properties);
    new ScanFunction().registerFunction(root);
    try (Statement statement = root.createStatement()) {
      statement.execute(
          "SET GLOBAL TimeZone = 'UTC'; SET allowed_configs = ['TimeZone']; SET lock_configuration"
              + " = true");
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
        findNames(functions, FUNCTION_NAME),
        findNames(functions.substring(functions.indexOf("# Aggregates")), FUNCTION_NAME),
        findNames(macros, "MACRO " + NAME_PREFIX + "(\\w+)\\(scan_id\\) AS TABLE"),
        findNames(macros, "MACRO " + NAME_PREFIX + "(\\w+)\\([^)]*\\) AS(?! TABLE)"));
  }

  private static Set<String> findNames(String text, String regex) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  private static String readResource(String name) throws IOException {
    try (InputStream input = Objects.requireNonNull(Engine.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
