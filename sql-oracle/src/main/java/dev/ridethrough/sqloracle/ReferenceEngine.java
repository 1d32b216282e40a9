package dev.ridethrough.sqloracle;

import java.math.BigDecimal;
import java.math.MathContext;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A database with a generated job's records, by default H2 in memory. */
public final class ReferenceEngine implements AutoCloseable {
  private final long seed;
  private final Connection connection;
  private final UnaryOperator<String> translator;

  public ReferenceEngine(GeneratedJob job) throws SQLException {
    this(job, openH2(), UnaryOperator.identity());
  }

  /** Uses another database, into whose dialect {@code translator} converts H2's statements. */
  public ReferenceEngine(GeneratedJob job, Connection connection, UnaryOperator<String> translator)
      throws SQLException {
    seed = job.seed();
    this.connection = connection;
    this.translator = translator;
    try (Statement statement = connection.createStatement()) {
      // Ridethrough computes with INT columns as BIGINT.
      statement.execute(
          "CREATE TABLE events (ts BIGINT, id BIGINT, name VARCHAR, region BIGINT, tag VARCHAR,"
              + " flag BOOLEAN, amount BIGINT, price DECIMAL(10,2), quantity BIGINT)");
    }
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO events VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)")) {
      for (List<@Nullable Object> record : job.records()) {
        for (int index = 0; index < record.size(); index++) {
          insert.setObject(index + 1, record.get(index));
        }
        insert.executeUpdate();
      }
    }
  }

  private static Connection openH2() throws SQLException {
    Connection connection = DriverManager.getConnection("jdbc:h2:mem:;DATABASE_TO_LOWER=TRUE");
    String className = ReferenceEngine.class.getName();
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE ALIAS DECIMAL_SQRT FOR '%s.computeSquareRoot'".formatted(className));
      statement.execute("CREATE ALIAS EXACT_VALUE FOR '%s.expandDouble'".formatted(className));
      statement.execute("CREATE ALIAS NEAREST_DOUBLE FOR '%s.roundToDouble'".formatted(className));
    }
    return connection;
  }

  /** H2 calls this, because its own SQRT returns a double. */
  public static @Nullable BigDecimal computeSquareRoot(@Nullable BigDecimal value) {
    return value == null ? null : value.max(BigDecimal.ZERO).sqrt(MathContext.DECIMAL128);
  }

  /** H2 calls this, because its own CAST keeps only the shortest digits. */
  public static @Nullable BigDecimal expandDouble(@Nullable Double value) {
    return value == null ? null : new BigDecimal(value);
  }

  /** H2 calls this. */
  public static @Nullable Double roundToDouble(@Nullable BigDecimal value) {
    return value == null ? null : value.doubleValue();
  }

  public ExpectedWindow computeWindow(GeneratedQuery query, long startMillis) throws SQLException {
    return new ExpectedWindow(seed, query, startMillis, listRows(query, startMillis));
  }

  public List<Map<String, @Nullable Object>> listRows(GeneratedQuery query, long startMillis)
      throws SQLException {
    List<Map<String, @Nullable Object>> rows = new ArrayList<>();
    try (Statement select = connection.createStatement()) {
      List<String> statements =
          List.of(
              translator
                  .apply(query.referenceSql())
                  .replace("$START", Long.toString(startMillis))
                  .replace("$END", Long.toString(startMillis + query.sizeMillis()))
                  .split(";"));
      for (String statement : statements.subList(0, statements.size() - 1)) {
        select.execute(statement);
      }
      ResultSet cursor = select.executeQuery(statements.getLast());
      while (cursor.next()) {
        Map<String, @Nullable Object> row = new HashMap<>();
        for (int column = 1; column <= cursor.getMetaData().getColumnCount(); column++) {
          Object value = cursor.getObject(column);
          row.put(
              cursor.getMetaData().getColumnLabel(column),
              value instanceof Number
                  ? new BigDecimal(value.toString()).stripTrailingZeros()
                  : value);
        }
        rows.add(row);
      }
    }
    return rows;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
