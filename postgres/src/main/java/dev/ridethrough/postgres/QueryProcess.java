package dev.ridethrough.postgres;

import dev.ridethrough.postgres.remote.ChildProcess;
import dev.ridethrough.postgres.remote.SourceServer;
import dev.ridethrough.runtime.api.ResultSource;
import java.io.Closeable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The child JVM that holds all sessions, so that none can fill the gateway's heap. It runs their
 * queries in a child of its own, {@link EngineProcessMain}. Both read results from the gateway.
 */
final class QueryProcess implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryProcess.class);
  private static final Path NICE = Path.of("/usr/bin/nice");

  private final ChildProcess process;

  QueryProcess(Map<UUID, ResultSource> sourcesByKey, QueryLimits limits) {
    process =
        new ChildProcess(
            new ChildProcess.Program(
                Files.isExecutable(NICE) ? List.of(NICE.toString(), "-n", "5") : List.of(),
                limits.memoryBytes(),
                QueryProcessMain.class.getName(),
                limits.formatArguments()),
            ChildProcess.getOwnDirectory(),
            directory -> startSourceServer(directory, sourcesByKey),
            line -> LOGGER.warn("Query process: {}", line));
  }

  SocketChannel openConnection() throws IOException {
    return process.openChannel();
  }

  @Override
  public void close() throws IOException {
    process.close();
  }

  private static Closeable startSourceServer(Path directory, Map<UUID, ResultSource> sourcesByKey)
      throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      listener.bind(
          UnixDomainSocketAddress.of(directory.resolve(QueryProcessMain.SOURCE_SOCKET)),
          SessionRelay.MAX_SESSION_COUNT);
    } catch (IOException e) {
      listener.close();
      throw e;
    }
    Thread.startVirtualThread(() -> SourceServer.acceptConnections(listener, sourcesByKey));
    return listener;
  }
}
