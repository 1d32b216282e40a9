package dev.ridethrough.postgres;

import dev.ridethrough.postgres.engine.Engine;
import io.netty.channel.socket.nio.NioServerDomainSocketChannel;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** The program of a {@link QueryProcess}. It ends when the gateway's end of its input closes. */
public final class QueryProcessMain {
  static final String SESSION_SOCKET = "sessions";
  static final String SOURCE_SOCKET = "results";
  static final String READY_LINE = "ready";

  private static final Path STATUS_FILE = Path.of("/proc/self/status");
  private static final long MEMORY_CHECK_INTERVAL_MILLIS = 50;

  private QueryProcessMain() {}

  /** Takes the components of {@link QueryLimits}. */
  public static void main(String[] arguments) throws IOException, SQLException {
    Path directory = Path.of(System.getProperty("java.io.tmpdir"));
    QueryLimits limits =
        new QueryLimits(Long.parseLong(arguments[0]), Integer.parseInt(arguments[1]));
    Engine engine = Engine.openEngine(directory, limits.memoryBytes(), limits.runningQueryCount());
    Listener.startListener(
        NioServerDomainSocketChannel.class,
        UnixDomainSocketAddress.of(directory.resolve(SESSION_SOCKET)),
        null,
        new SessionPool(engine, directory.resolve(SOURCE_SOCKET)));
    if (Files.exists(STATUS_FILE)) {
      var _ =
          Executors.newSingleThreadScheduledExecutor()
              .scheduleWithFixedDelay(
                  () -> checkMemory(limits),
                  0,
                  MEMORY_CHECK_INTERVAL_MILLIS,
                  TimeUnit.MILLISECONDS);
    }
    System.out.println(READY_LINE);
    System.in.transferTo(OutputStream.nullOutputStream());
    deleteDirectory(directory);
    Runtime.getRuntime().halt(0);
  }

  /** Both processes call it, since either may be killed. */
  static void deleteDirectory(Path directory) {
    for (File file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
      var _ = file.delete();
    }
    var _ = directory.toFile().delete();
  }

  private static void checkMemory(QueryLimits limits) {
    try {
      String status = Files.readString(STATUS_FILE);
      int startIndex = status.indexOf("VmRSS:") + "VmRSS:".length();
      long residentBytes =
          1024
              * Long.parseLong(
                  status.substring(startIndex, status.indexOf("kB", startIndex)).strip());
      if (residentBytes > limits.computeMaxResidentBytes()) {
        System.out.printf(
            "ending all sessions, because residentBytes=%d exceeds the limit of %d%n",
            residentBytes, limits.computeMaxResidentBytes());
        Runtime.getRuntime().halt(1);
      }
    } catch (IOException _) {
      // The next check reads the file again.
    }
  }
}
