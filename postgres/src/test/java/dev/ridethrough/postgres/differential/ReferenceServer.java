package dev.ridethrough.postgres.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Debian's PostgreSQL server on loopback. It refuses to run as root, so root starts it as nobody.
 */
final class ReferenceServer implements AutoCloseable {
  private static final Path PROGRAM_DIRECTORY = Path.of("/usr/lib/postgresql/15/bin");

  private final Path directory;
  private final int port;

  /** Every user must be able to reach {@code parentDirectory}. */
  ReferenceServer(Path parentDirectory) throws IOException, InterruptedException {
    Files.setPosixFilePermissions(parentDirectory, PosixFilePermissions.fromString("rwxrwxrwx"));
    directory = parentDirectory;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    runProgram(
        "initdb",
        "--pgdata=data",
        "--locale=C.UTF-8",
        "--auth=trust",
        "--username=tester",
        "--no-sync");
    runProgram(
        "pg_ctl",
        "start",
        "--pgdata=data",
        "--log=server.log",
        "--options=-h 127.0.0.1 -k '' -c fsync=off -c jit=off -p " + port);
  }

  Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=tester");
  }

  @Override
  public void close() throws IOException {
    try {
      runProgram("pg_ctl", "stop", "--pgdata=data", "--mode=immediate");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runProgram(String name, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
    }
    command.add(PROGRAM_DIRECTORY.resolve(name).toString());
    command.addAll(List.of(arguments));
    Path outputFile = directory.resolve(name + ".out");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    assertThat(process.waitFor()).as(() -> command + ": " + readOutput(outputFile)).isZero();
  }

  private static String readOutput(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
