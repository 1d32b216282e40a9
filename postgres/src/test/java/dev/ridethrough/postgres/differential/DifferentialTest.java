package dev.ridethrough.postgres.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.postgres.PostgresServer;
import dev.ridethrough.postgres.QueryLimits;
import dev.ridethrough.runtime.config.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A statement gives the answer of a PostgreSQL server with the same rows, or is refused by name.
 * Set {@code -Ddifferential.seed} and {@code -Ddifferential.count} for other statements.
 */
class DifferentialTest {
  private static final long SEED = Long.getLong("differential.seed", 1);
  private static final int STATEMENT_COUNT = Integer.getInteger("differential.count", 1_000);
  private static final List<String> ZONES =
      List.of(
          "UTC",
          "Europe/Berlin",
          "America/New_York",
          "Australia/Lord_Howe",
          "America/Santiago",
          "Asia/Kathmandu");

  /** What a refusal of a statement that PostgreSQL answers may say. */
  private static final Pattern NAMED_REFUSAL =
      Pattern.compile(
          "not supported|needs a constant|out of range|[oO]verflow|digits after the point|only a"
              + " floating-point");

  /** TimescaleDB's function, for fixed widths. */
  private static final String BUCKET_FUNCTION =
      """
      CREATE FUNCTION time_bucket(interval, %1$s, %1$s DEFAULT '2000-01-03 00:00Z') RETURNS %1$s
      LANGUAGE sql RETURN date_bin($1, $2, $3)
      """;

  @AutoClose private static ReferenceServer referenceServer;
  @AutoClose private static Connection reference;
  @AutoClose private static PostgresServer server;
  @AutoClose private static Connection connection;

  private final List<String> differences = new ArrayList<>();
  private final List<String> refusals = new ArrayList<>();
  private int statementCount;
  private int comparedCount;

  @BeforeAll
  static void startServers(@TempDir Path directory)
      throws IOException, InterruptedException, SQLException {
    referenceServer = new ReferenceServer(directory);
    reference = referenceServer.openConnection();
    for (String type : List.of("timestamp", "timestamptz")) {
      reference.createStatement().execute(BUCKET_FUNCTION.formatted(type));
    }
    GeneratedTables tables = new GeneratedTables(SEED, reference);
    server =
        new PostgresServer(
            new Endpoint("127.0.0.1", 0), null, _ -> tables, new QueryLimits(512 << 20, 1));
    connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + server.getPort() + "/ridethrough?user=tester");
  }

  @Test
  void answersEachFunctionOperatorAndCastAsPostgresDoes() throws IOException, SQLException {
    compareStatements(new StatementGenerator(SEED).generateCalls(), true);

    checkOutcome(0.5, 0.06);
  }

  @Test
  void answersGeneratedStatementsAsPostgresDoes() throws IOException, SQLException {
    compareStatements(
        Stream.generate(new StatementGenerator(SEED)::generateStatement)
            .limit(STATEMENT_COUNT)
            .toList(),
        false);

    checkOutcome(0.7, 0.06);
  }

  @Test
  void answersEarlierFindsAsPostgresDoesInEveryZone() throws IOException, SQLException {
    try (InputStream input = DifferentialTest.class.getResourceAsStream("statements.sql")) {
      compareStatements(
          new String(input.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> !line.startsWith("--"))
              .flatMap(sql -> Collections.nCopies(ZONES.size(), sql).stream())
              .toList(),
          true);
    }

    checkOutcome(1, 0);
  }

  @Test
  @ExpectedToFail("only a condition of the same clause protects a division")
  void protectsDivisionByConditionOfAnotherClause() throws SQLException {
    compareStatements(
        List.of(
            "SELECT count(*) FROM (SELECT sum(units) / sum(feeder) AS ratio FROM east.usage"
                + " GROUP BY feeder HAVING sum(feeder) <> 0) t WHERE ratio > 1",
            "SELECT count(*) FROM east.usage a JOIN east.usage b ON a.feeder = b.feeder"
                + " AND b.feeder <> 0 WHERE b.units / b.feeder > 1"),
        true);

    checkOutcome(1, 0);
  }

  /** Refusing a statement must not be a way to pass. */
  private void checkOutcome(double minComparedShare, double maxRefusedShare) {
    System.out.printf(
        "seed=%d statementCount=%d comparedCount=%d refusalCount=%d%n",
        SEED, statementCount, comparedCount, refusals.size());
    if (Boolean.getBoolean("differential.verbose")) {
      refusals.forEach(System.out::println);
    }
    assertThat(String.join("\n", differences)).as("differences with seed=%d", SEED).isEmpty();
    assertThat(refusals).hasSizeLessThanOrEqualTo((int) (maxRefusedShare * statementCount));
    assertThat(comparedCount).isGreaterThanOrEqualTo((int) (minComparedShare * statementCount));
  }

  /**
   * {@code evaluatesAll} means that the statements need every subexpression. Otherwise an error in
   * the data may depend on what a server evaluates, and in which order.
   */
  private void compareStatements(List<String> statements, boolean evaluatesAll)
      throws SQLException {
    for (String sql : statements) {
      String zone = ZONES.get(statementCount++ % ZONES.size());
      for (Connection each : List.of(reference, connection)) {
        each.createStatement().execute("SET TIME ZONE '" + zone + "'");
      }
      Answer expected = Answer.fetchAnswer(reference, sql);
      Answer actual = Answer.fetchAnswer(connection, sql);
      String difference = null;
      if (actual.error() != null) {
        String state = actual.error().getSQLState();
        String message = actual.error().getMessage();
        boolean isNamed =
            NAMED_REFUSAL.matcher(message).find() || (!evaluatesAll && state.startsWith("22"));
        if (state.matches("XX.*|08.*|57.*") || (expected.error() == null && !isNamed)) {
          difference = message;
        } else if (expected.error() == null) {
          refusals.add("REFUSED %s: %s".formatted(message, sql));
        }
      } else if (expected.error() == null) {
        comparedCount++;
        difference =
            actual.findDifference(expected, sql.endsWith("-- ordered"), sql.contains("/* ties */"));
      } else if (evaluatesAll || !expected.error().getSQLState().startsWith("22")) {
        difference = "an answer, expected " + expected.error().getMessage();
      }
      if (difference != null) {
        differences.add("DIFFERENT %s\n  zone=%s: %s".formatted(difference, zone, sql));
      }
    }
  }
}
