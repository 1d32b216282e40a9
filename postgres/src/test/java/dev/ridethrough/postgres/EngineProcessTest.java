package dev.ridethrough.postgres;

import static dev.ridethrough.postgres.SampleServer.queryRows;
import static dev.ridethrough.postgres.SampleServer.readRows;
import static dev.ridethrough.postgres.SessionLifetimeTest.REPEATED_AGGREGATE_SQL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** What the sessions of a gateway keep when one query ends the engine process. */
class EngineProcessTest {
  private static final String COUNT_SQL = "SELECT count(*) FROM grid.feeder_load";
  private static final String SERIES_SQL = "SELECT g FROM generate_series(1, 3) g";

  @AutoClose private final SampleServer server = SampleServer.startServer(null);
  private final CompletableFuture<Void> readStart = new CompletableFuture<>();
  private final CompletableFuture<Void> testEnd = new CompletableFuture<>();

  @AfterEach
  void releaseRead() {
    testEnd.complete(null);
  }

  @Test
  void keepsTransactionStatementsAndSubscriptionsOfOtherSessions() throws SQLException {
    try (Connection connection = server.openConnection("prepareThreshold=1");
        Connection copyConnection = server.openConnection("")) {
      connection.setAutoCommit(false);
      connection.createStatement().execute("SET LOCAL TIME ZONE 'Asia/Kathmandu'");
      connection.createStatement().execute("DECLARE feed CURSOR FOR SUBSCRIBE grid.feeder_load");
      connection.createStatement().execute("DECLARE unread CURSOR FOR " + SERIES_SQL);
      PreparedStatement prepared = connection.prepareStatement("SELECT now()::text");
      List<String> expectedTime = readRows(prepared.executeQuery());
      CopyOut copy =
          copyConnection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut("COPY (SUBSCRIBE grid.feeder_load) TO STDOUT");

      exhaustEngineProcess();
      server.source().addVersion(SampleResults.createExactVersion(13, 3));

      assertThat(readRows(prepared.executeQuery())).isEqualTo(expectedTime);
      assertThat(expectedTime.getFirst()).endsWith("+05:45");
      assertThat(queryRows(connection, "FETCH ALL unread")).containsExactly("1", "2", "3");
      assertThat(queryRows(connection, "FETCH ALL feed")).hasSize(3);
      assertThat(new String(copy.readFromCopy(), UTF_8)).contains("\t13000\texact\t113\t");
    }
  }

  @Test
  void repeatsRunningStatementOfOtherSession()
      throws SQLException, InterruptedException, ExecutionException {
    blockFirstRead();
    try (Connection connection = server.openConnection("")) {
      FutureTask<List<String>> rows = new FutureTask<>(() -> queryRows(connection, COUNT_SQL));
      Thread.startVirtualThread(rows);
      readStart.join();

      exhaustEngineProcess();

      assertThat(rows.get()).containsExactly("11003");
    }
  }

  /** The engine cannot interrupt a read that blocks, just as it cannot interrupt planning. */
  @Test
  void endsOnlyTheStatementThatIgnoresItsCancellation() throws SQLException {
    blockFirstRead();
    try (Connection connection = server.openConnection("");
        Connection other = server.openConnection("")) {
      var statement = connection.createStatement();
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                readStart.join();
                statement.cancel();
                return null;
              }));

      assertThatThrownBy(() -> statement.executeQuery(COUNT_SQL))
          .hasFieldOrPropertyWithValue("SQLState", "57014");

      assertThat(queryRows(other, COUNT_SQL)).containsExactly("11003");
      assertThat(queryRows(connection, COUNT_SQL)).containsExactly("11003");
    }
  }

  @Test
  void neverRepeatsOrOmitsRowsOfPartlyReadCursor() throws SQLException {
    try (Connection connection = server.openConnection("")) {
      connection.createStatement().execute("DECLARE fetched CURSOR FOR " + SERIES_SQL);
      connection.createStatement().execute("DECLARE moved CURSOR FOR " + SERIES_SQL);
      assertThat(queryRows(connection, "FETCH 1 fetched")).containsExactly("1");
      connection.createStatement().execute("MOVE 1 moved");

      exhaustEngineProcess();

      for (String name : List.of("fetched", "moved")) {
        assertThatThrownBy(() -> queryRows(connection, "FETCH ALL " + name))
            .hasMessageContaining("run the statement again");
        assertThatThrownBy(() -> queryRows(connection, "FETCH ALL " + name))
            .hasFieldOrPropertyWithValue("SQLState", "34000");
      }
    }
  }

  @Test
  @ExpectedToFail("a cursor's position is in the engine process")
  void continuesPartlyReadCursorOfOtherSession() throws SQLException {
    try (Connection connection = server.openConnection("")) {
      connection.createStatement().execute("DECLARE c CURSOR FOR " + SERIES_SQL);
      queryRows(connection, "FETCH 1 c");

      exhaustEngineProcess();

      assertThat(queryRows(connection, "FETCH ALL c")).containsExactly("2", "3");
    }
  }

  private void blockFirstRead() {
    server.source().pageListener =
        () -> {
          if (readStart.complete(null)) {
            testEnd.join();
          }
        };
  }

  private void exhaustEngineProcess() throws SQLException {
    try (Connection connection = server.openConnection("")) {
      assertThatThrownBy(() -> queryRows(connection, REPEATED_AGGREGATE_SQL))
          .hasMessageContaining("engine process ended")
          .hasFieldOrPropertyWithValue("SQLState", "53200");
      assertThat(queryRows(connection, "SELECT 1")).containsExactly("1");
    }
  }
}
