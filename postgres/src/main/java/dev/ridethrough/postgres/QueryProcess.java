package dev.ridethrough.postgres;

import dev.ridethrough.postgres.remote.SourceServer;
import dev.ridethrough.runtime.api.ResultSource;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The child JVM that runs all sessions, so that no query can crash the gateway or fill its heap. It
 * starts with the first session, and again after it has ended. The two processes talk through Unix
 * sockets in a directory that only their user can enter.
 */
final class QueryProcess implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryProcess.class);
  private static final Path NICE = Path.of("/usr/bin/nice");
  private static final long START_TIMEOUT_SECONDS = 60;

  private record Child(Process process, Path directory) {
    SocketChannel openConnection() throws IOException {
      return SocketChannel.open(
          UnixDomainSocketAddress.of(directory.resolve(QueryProcessMain.SESSION_SOCKET)));
    }
  }

  private final Map<UUID, ResultSource> sourcesByKey;
  private final QueryLimits limits;
  private @Nullable Child child;

  QueryProcess(Map<UUID, ResultSource> sourcesByKey, QueryLimits limits) {
    this.sourcesByKey = sourcesByKey;
    this.limits = limits;
  }

  synchronized SocketChannel openConnection() throws IOException {
    if (child != null) {
      try {
        return child.openConnection();
      } catch (IOException _) {
        // The child has ended, although the JVM may not have noticed yet.
        child.process.destroyForcibly();
      }
    }
    child = startChild();
    return child.openConnection();
  }

  @Override
  public synchronized void close() throws IOException {
    if (child != null) {
      child.process.getOutputStream().close();
    }
  }

  private Child startChild() throws IOException {
    Path directory = Files.createTempDirectory("ridethrough-sql-");
    ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    Process process;
    try {
      listener.bind(
          UnixDomainSocketAddress.of(directory.resolve(QueryProcessMain.SOURCE_SOCKET)),
          SessionRelay.MAX_SESSION_COUNT);
      ProcessBuilder builder =
          new ProcessBuilder(buildCommand(directory)).directory(directory.toFile());
      // The gateway's environment may name its log file, its JVM options and its secrets.
      builder.environment().keySet().retainAll(List.of("LANG", "LC_ALL", "LC_CTYPE"));
      process = builder.redirectErrorStream(true).start();
    } catch (IOException e) {
      listener.close();
      QueryProcessMain.deleteDirectory(directory);
      throw e;
    }
    Thread.startVirtualThread(() -> SourceServer.acceptConnections(listener, sourcesByKey));
    CompletableFuture<Boolean> readiness = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("postgres-query-process")
        .daemon()
        .start(() -> followChild(new Child(process, directory), listener, readiness));
    if (!readiness.completeOnTimeout(false, START_TIMEOUT_SECONDS, TimeUnit.SECONDS).join()) {
      process.destroyForcibly();
      throw new IOException("it did not become ready; see the gateway's log");
    }
    return new Child(process, directory);
  }

  /** Logs the child's output, and cleans up after its end. */
  private static void followChild(
      Child child, ServerSocketChannel listener, CompletableFuture<Boolean> readiness) {
    try (listener;
        BufferedReader output = child.process.inputReader()) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.equals(QueryProcessMain.READY_LINE)) {
          readiness.complete(true);
        } else {
          LOGGER.warn("Query process: {}", line);
        }
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot read the output of the query process", e);
    }
    readiness.complete(false);
    LOGGER.warn(
        "The query process has ended with exit code {}", child.process.onExit().join().exitValue());
    QueryProcessMain.deleteDirectory(child.directory);
  }

  private List<String> buildCommand(Path directory) {
    List<String> command = new ArrayList<>();
    if (Files.isExecutable(NICE)) {
      command.addAll(List.of(NICE.toString(), "-n", "5"));
    }
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx" + limits.memoryBytes(),
            "-Xms" + Math.min(limits.memoryBytes(), 128 << 20),
            "-XX:+UseSerialGC",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-CreateCoredumpOnCrash",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Djava.io.tmpdir=" + directory,
            "-Duser.timezone=UTC",
            "-cp",
            classPath,
            QueryProcessMain.class.getName(),
            Long.toString(limits.memoryBytes()),
            Integer.toString(limits.runningQueryCount())));
    return command;
  }
}
