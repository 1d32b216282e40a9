package dev.ridethrough.postgres;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.postgres.remote.ChildProcess;
import dev.ridethrough.postgres.remote.EngineServer;
import dev.ridethrough.postgres.remote.RemoteResultSource;
import dev.ridethrough.runtime.result.RowDecoder;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * The program that compiles and runs the queries of all sessions. It holds no other state of a
 * session, so a query that exhausts or crashes it ends no session.
 */
public final class EngineProcessMain {
  private static final Path STATUS_FILE = Path.of("/proc/self/status");
  private static final long MEMORY_CHECK_INTERVAL_MILLIS = 50;

  private EngineProcessMain() {}

  /** Takes the components of {@link QueryLimits}, and the socket of the gateway's results. */
  public static void main(String[] arguments) throws IOException, SQLException {
    QueryLimits limits = QueryLimits.parseArguments(arguments);
    MemoryPool pool = new MemoryPool(Runtime.getRuntime().maxMemory());
    EngineServer server =
        new EngineServer(
            Engine.openEngine(
                ChildProcess.getOwnDirectory(), limits.memoryBytes(), limits.runningQueryCount()),
            new RowDecoder(pool),
            Path.of(arguments[2]),
            new RemoteResultSource.Cache(pool));
    ServerSocketChannel listener =
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
            .bind(ChildProcess.getOwnAddress(), SessionRelay.MAX_SESSION_COUNT);
    Thread.ofPlatform().name("postgres-engine").start(() -> server.acceptConnections(listener));
    if (Files.exists(STATUS_FILE)) {
      var _ =
          Executors.newSingleThreadScheduledExecutor()
              .scheduleWithFixedDelay(
                  () -> checkMemory(limits),
                  0,
                  MEMORY_CHECK_INTERVAL_MILLIS,
                  TimeUnit.MILLISECONDS);
    }
    ChildProcess.serveUntilParentEnds();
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
            "ending, because residentBytes=%d exceeds the limit of %d%n",
            residentBytes, limits.computeMaxResidentBytes());
        Runtime.getRuntime().halt(1);
      }
    } catch (IOException _) {
      // The next check reads the file again.
    }
  }
}
