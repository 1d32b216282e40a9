package dev.ridethrough.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.runtime.api.Authenticator;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.security.AccessRight;
import dev.ridethrough.runtime.security.Credentials;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** A server of a {@link SampleSource} on loopback, and real clients of it. */
record SampleServer(SampleSource source, PostgresServer server) implements AutoCloseable {
  static SampleServer startServer(Credentials credentials) {
    SampleSource source = new SampleSource();
    return new SampleServer(
        source,
        new PostgresServer(
            new Endpoint("127.0.0.1", 0),
            credentials,
            token -> {
              new Authenticator(credentials).findPrincipal(token).checkRight(AccessRight.READ);
              return source;
            },
            new QueryLimits(128 << 20, 2)));
  }

  /** Returns each row's values, joined by a vertical bar. */
  static List<String> readRows(ResultSet results) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (results.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
        row.add(results.getString(column));
      }
      rows.add(row.toString());
    }
    return rows;
  }

  static List<String> queryRows(Connection connection, String sql) throws SQLException {
    return readRows(connection.createStatement().executeQuery(sql));
  }

  /** Returns standard output and standard error. */
  static String runProgram(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    process.getOutputStream().close();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  String getUrl() {
    return "postgresql://127.0.0.1:" + server.getPort() + "/ridethrough";
  }

  Connection openConnection(String parameters) throws SQLException {
    Connection connection =
        DriverManager.getConnection(
            "jdbc:" + getUrl() + "?user=tester&socketTimeout=60&" + parameters);
    connection.createStatement().execute("SET TIME ZONE 'UTC'");
    return connection;
  }

  String runPsql(String command) throws IOException {
    return runProgram("psql", "-X", "-At", "-v", "VERBOSITY=verbose", "-c", command, getUrl());
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
