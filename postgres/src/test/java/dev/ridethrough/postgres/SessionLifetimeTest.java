package dev.ridethrough.postgres;

import static dev.ridethrough.postgres.SampleServer.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.security.Credentials;
import dev.ridethrough.runtime.security.CredentialsGenerator;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Logins, subscriptions, cancellation, and the end of the query process. */
class SessionLifetimeTest {
  static final String REPEATED_AGGREGATE_SQL =
      "SELECT count(a[g]) FROM generate_series(1, 40000) g JOIN (SELECT j % 2 AS k, array_agg(j) AS"
          + " a FROM generate_series(1, 400000) j GROUP BY 1) t ON k = g % 2";

  @Test
  void requiresTlsAndTokenWithReadRight(@TempDir Path parent)
      throws IOException, InterruptedException, SQLException {
    Path directory = parent.resolve("credentials");
    CredentialsGenerator.createCredentials(directory, List.of());
    String tls = "sslmode=verify-full&sslrootcert=" + directory.resolve("ca.pem") + "&password=";
    String readToken = Files.readString(directory.resolve("read.token")).strip();
    String ingestToken = Files.readString(directory.resolve("ingest.token")).strip();
    try (SampleServer server = SampleServer.startServer(Credentials.loadCredentials(directory))) {
      checkRefusal(server, "sslmode=disable&password=" + readToken, "28000");
      checkRefusal(server, tls + "unknown", "28P01");
      checkRefusal(server, tls + ingestToken, "42501");

      try (Connection connection = server.openConnection(tls + readToken)) {
        assertThat(queryRows(connection, "SELECT * FROM grid.feeder_load")).hasSize(11_003);
      }
      assertThat(
              SampleServer.runProgram(
                  "psql", "-XAtc", "SELECT 1", server.getUrl() + "?" + tls + readToken))
          .isEqualTo("1\n");
    }
  }

  @Test
  void refersLoginToNextHostWhileBarrierFails() throws IOException {
    try (SampleServer server = SampleServer.startServer(null)) {
      server.source().barrierFailure = new ServingException(ErrorCode.UNAVAILABLE, "no log");

      checkRefusal(server, "", "57P03");
    }
  }

  @Test
  void endsSessionsOfRevokedToken() throws IOException, SQLException {
    try (SampleServer server = SampleServer.startServer(null);
        Connection active = server.openConnection("");
        Connection idle = server.openConnection("")) {
      server.source().isRevoked = true;

      assertThatThrownBy(() -> queryRows(active, "SELECT 1")).isInstanceOf(SQLException.class);
      assertThat(active.isValid(60)).isFalse();
      assertThatThrownBy(() -> idle.unwrap(PGConnection.class).getNotifications(60_000))
          .hasMessageContaining("token=north is revoked");
    }
  }

  @Test
  void keepsCursorWhenUpdateChangesIndexOfQuery() throws IOException, SQLException {
    try (SampleServer server = SampleServer.startServer(null);
        Connection connection = server.openConnection("")) {
      connection.createStatement().execute("DECLARE c CURSOR FOR SUBSCRIBE grid.feeder_load");
      server.source().queries =
          List.of(new QueryHandle(SampleResults.QUERY.jobId(), SampleResults.QUERY.plan(), 1));
      server.source().addVersion(SampleResults.createExactVersion(13, 3));
      queryRows(connection, "SELECT count(*) FROM pg_class");

      assertThat(queryRows(connection, "FETCH ALL c")).hasSize(3);
    }
  }

  @Test
  void streamsNewVersionsThroughCursorAndCopy() throws IOException, SQLException {
    try (SampleServer server = SampleServer.startServer(null);
        Connection connection = server.openConnection("");
        Connection copyConnection = server.openConnection("")) {
      connection.setAutoCommit(false);
      connection.createStatement().execute("DECLARE c CURSOR FOR SUBSCRIBE grid.feeder_load");
      CopyOut copy =
          copyConnection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (SUBSCRIBE grid.feeder_load) TO STDOUT");
      assertThat(queryRows(connection, "FETCH ALL FROM c WITH (timeout = '100ms')")).isEmpty();

      server.source().addVersion(SampleResults.createExactVersion(13, 3));
      server.source().addVersion(SampleResults.createVersion(14, ResultStatus.EXACT, List.of()));

      assertThat(queryRows(connection, "FETCH 1 c"))
          .singleElement()
          .asString()
          .contains("|0|d0|13000|exact|113|");
      assertThat(queryRows(connection, "FETCH ALL FROM c WITH (timeout = '1min')")).hasSize(2);
      assertThat(queryRows(connection, "FETCH ALL c"))
          .singleElement()
          .asString()
          .contains("|null|null|null|exact|114|");
      assertThat(new String(copy.readFromCopy(), UTF_8))
          .isEqualTo(
              "2027-01-01 00:02:10+00\t2027-01-01 00:02:20+00\t0\td0\t13000\texact\t113\t\\N"
                  + "\t\\N\n");

      Statement statement = connection.createStatement();
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.execute("FETCH ALL c"))
          .hasMessageContaining("due to user request");
    }
  }

  /** The engine's own limit does not count the text that an expression builds. */
  @Test
  void endsOnlyTheStatementThatBuildsTooMuchText() throws IOException, SQLException {
    String text = "CAST(i AS text)";
    for (int level = 0; level < 7; level++) {
      text = "replace(" + text + ", '1', '1111111111')";
    }
    String series = " FROM generate_series(1, 2048) i";
    try (SampleServer server = SampleServer.startServer(null);
        Connection connection = server.openConnection("");
        Connection other = server.openConnection("")) {
      for (String sql :
          List.of(
              "SELECT max(length(" + text + "))" + series,
              "SELECT "
                  + String.join(", ", Collections.nCopies(20, "x"))
                  + series
                  + ", (SELECT '"
                  + "x".repeat(200_000)
                  + "' AS x) c",
              "SELECT (SELECT string_agg(md5(j::text), '') FROM generate_series(1, 100000) j)"
                  + series,
              "SELECT ARRAY(SELECT j FROM generate_series(1, 1000000) j)" + series,
              "SELECT string_agg(md5(j::text), '') FROM generate_series(1, 1000000000) j")) {
        assertThatThrownBy(() -> queryRows(connection, sql))
            .as(sql.substring(0, 40))
            .hasFieldOrPropertyWithValue("SQLState", "53200");
        assertThat(queryRows(other, "SELECT count(*) FROM feeder_load_latest"))
            .containsExactly("1000");
      }
    }
  }

  /** The join copies one long text into each row of a chunk, which no limit counts. */
  @Test
  void endsOnlyTheStatementThatRepeatsALongAggregate() throws IOException, SQLException {
    try (SampleServer server = SampleServer.startServer(null);
        Connection connection = server.openConnection("");
        Connection other = server.openConnection("")) {
      assertThatThrownBy(() -> queryRows(connection, REPEATED_AGGREGATE_SQL));

      assertThat(queryRows(other, "SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void servesNewSessionAfterQueryExhaustsMemoryOfProcess() throws IOException, SQLException {
    try (SampleServer server = SampleServer.startServer(null)) {
      try (Connection connection = server.openConnection("")) {
        assertThatThrownBy(() -> queryRows(connection, REPEATED_AGGREGATE_SQL))
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isIn("08006", "53200"));
      }
      try (Connection connection = server.openConnection("")) {
        assertThat(queryRows(connection, "SELECT count(*) FROM feeder_load_latest"))
            .containsExactly("1000");
      }
    }
  }

  @Test
  void preparesStatementAgainAfterItsColumnsChange() throws IOException, SQLException {
    try (SampleServer server = SampleServer.startServer(null);
        Connection connection = server.openConnection("prepareThreshold=1")) {
      var statement = connection.prepareStatement("SELECT * FROM grid.feeder_load WHERE false");
      int columnCount = statement.executeQuery().getMetaData().getColumnCount();
      server.source().queries = List.of(SampleResults.createQuery("allowed_lateness: 1m"));

      assertThat(statement.executeQuery().getMetaData().getColumnCount())
          .isEqualTo(columnCount + 2);
    }
  }

  @Test
  void keepsSubscriptionAfterFailedWait() throws IOException, SQLException {
    try (SampleServer server = SampleServer.startServer(null);
        Connection connection = server.openConnection("")) {
      connection.createStatement().execute("DECLARE c CURSOR FOR SUBSCRIBE grid.feeder_load");
      server.source().addVersion(SampleResults.createExactVersion(13, 3));
      server.source().barrierFailure = new ServingException(ErrorCode.UNAVAILABLE, "no log");
      assertThatThrownBy(() -> queryRows(connection, "FETCH ALL c")).hasMessageContaining("no log");
      server.source().barrierFailure = null;

      assertThat(queryRows(connection, "FETCH ALL c")).hasSize(3);
    }
  }

  @Test
  void escapesZeroByteInText() throws IOException {
    try (SampleServer server = SampleServer.startServer(null)) {
      server
          .source()
          .addVersion(
              SampleResults.createVersion(
                  13,
                  ResultStatus.EXACT,
                  List.of(SampleResults.createExactGroup(1, "acme\0north", BigDecimal.ONE))));

      assertThat(
              server.runPsql(
                  "SELECT district FROM feeder_load_latest WHERE district = 'acme\\x00north'"))
          .isEqualTo("acme\\x00north\n");
    }
  }

  private static void checkRefusal(SampleServer server, String parameters, String expectedState) {
    assertThatThrownBy(() -> server.openConnection(parameters))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(expectedState));
  }
}
