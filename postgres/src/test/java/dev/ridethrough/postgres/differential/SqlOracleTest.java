package dev.ridethrough.postgres.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.sqloracle.GeneratedJob;
import dev.ridethrough.sqloracle.GeneratedQuery;
import dev.ridethrough.sqloracle.ReferenceEngine;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The engine's results are checked against H2, and this checks H2's against PostgreSQL. */
class SqlOracleTest {
  /** PostgreSQL's FLOOR and CEIL of an integer return a double. */
  private static final String SCHEMA_SQL =
      """
      DROP SCHEMA public CASCADE;
      CREATE SCHEMA public;
      CREATE FUNCTION decimal_sqrt(x numeric) RETURNS numeric STRICT RETURN sqrt(greatest(x, 0));
      CREATE FUNCTION exact_value(x float8) RETURNS numeric RETURN x::text::numeric;
      CREATE FUNCTION nearest_double(x float8) RETURNS float8 RETURN x;
      CREATE FUNCTION floor(x bigint) RETURNS bigint RETURN x;
      CREATE FUNCTION ceil(x bigint) RETURNS bigint RETURN x;
      """;

  @AutoClose private static ReferenceServer server;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException, InterruptedException {
    server = new ReferenceServer(directory);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expectsTheRowsThatPostgresComputes(boolean isComposite) throws SQLException {
    int rowCount = 0;
    for (int seed = 0; seed < Integer.getInteger("sql.seeds", 10); seed++) {
      GeneratedJob job = GeneratedJob.generateJob(seed, 12, 300, isComposite);
      try (ReferenceEngine oracle = new ReferenceEngine(job);
          ReferenceEngine postgres =
              new ReferenceEngine(job, openEmptySchema(), SqlOracleTest::translateSql)) {
        for (GeneratedQuery query : job.queries()) {
          for (long startMillis : GeneratedJob.listWindowStarts(query)) {
            List<String> expectedRows = formatRows(postgres.listRows(query, startMillis));
            assertThat(formatRows(oracle.listRows(query, startMillis)))
                .as("seed=%d sql=%s", seed, query.referenceSql())
                .containsExactlyInAnyOrderElementsOf(expectedRows);
            rowCount += expectedRows.size();
          }
        }
      }
    }
    assertThat(rowCount).isGreaterThan(1000);
  }

  private static Connection openEmptySchema() throws SQLException {
    Connection connection = server.openConnection();
    try (Statement statement = connection.createStatement()) {
      statement.execute(SCHEMA_SQL);
    }
    return connection;
  }

  /** PostgreSQL 15 needs an alias for a subquery, and lacks MEDIAN and DATEADD. */
  private static String translateSql(String sql) {
    return sql.replaceAll("\\) (GROUP BY constant_key|WHERE r\\b)", ") AS subquery $1")
        .replaceAll("DATEADD\\(MILLISECOND, ts, [^)]*\\)", "to_timestamp(ts / 1000)")
        .replace("MEDIAN(", "PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY ");
  }

  /** The databases round doubles differently, so numbers are compared to 12 digits. */
  private static List<String> formatRows(List<Map<String, Object>> rows) {
    return rows.stream()
        .map(
            row -> {
              Map<String, Object> columns = new TreeMap<>(row);
              columns.keySet().removeIf(name -> !name.matches("[kv]\\d+"));
              columns.replaceAll(
                  (_, value) ->
                      value instanceof BigDecimal number
                          ? number.round(new MathContext(12)).setScale(6, RoundingMode.HALF_UP)
                          : value);
              return columns.toString();
            })
        .toList();
  }
}
