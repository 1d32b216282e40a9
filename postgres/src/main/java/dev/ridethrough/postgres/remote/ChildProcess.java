package dev.ridethrough.postgres.remote;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A child JVM that starts with its first connection, and again after it has ended. It listens on a
 * Unix socket in a directory that only its user can enter, and ends with its parent.
 */
public final class ChildProcess implements AutoCloseable {
  private static final String SOCKET_NAME = "requests";
  private static final String READY_LINE = "ready";
  private static final long START_TIMEOUT_SECONDS = 60;

  /** Creates what a child expects in its directory. The result is closed after the child's end. */
  public interface DirectorySetup {
    Closeable prepareDirectory(Path directory) throws IOException;
  }

  /** What the child runs. {@code commandPrefix} precedes the path of {@code java}. */
  public record Program(
      List<String> commandPrefix, long heapBytes, String mainClassName, List<String> arguments) {}

  record Connection(Process process, SocketChannel channel) {}

  private record Child(Process process, Path directory) {
    Connection openConnection() throws IOException {
      return new Connection(
          process, SocketChannel.open(UnixDomainSocketAddress.of(directory.resolve(SOCKET_NAME))));
    }
  }

  private final Program program;
  private final Path parentDirectory;
  private final DirectorySetup setup;
  private final Consumer<String> outputConsumer;
  private @Nullable Child child;

  /** {@code outputConsumer} gets each line of a child's output, and one line about its end. */
  public ChildProcess(
      Program program,
      Path parentDirectory,
      DirectorySetup setup,
      Consumer<String> outputConsumer) {
    this.program = program;
    this.parentDirectory = parentDirectory;
    this.setup = setup;
    this.outputConsumer = outputConsumer;
  }

  /** Returns the temporary directory of this JVM, which is private if it is a child. */
  public static Path getOwnDirectory() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  /** Returns where a child must listen. */
  public static UnixDomainSocketAddress getOwnAddress() {
    return UnixDomainSocketAddress.of(getOwnDirectory().resolve(SOCKET_NAME));
  }

  /** In a child: reports that it listens, and halts once the parent's end of its input closes. */
  public static void serveUntilParentEnds() throws IOException {
    System.out.println(READY_LINE);
    System.in.transferTo(OutputStream.nullOutputStream());
    deleteDirectory(getOwnDirectory());
    Runtime.getRuntime().halt(0);
  }

  public SocketChannel openChannel() throws IOException {
    return openConnection().channel;
  }

  synchronized Connection openConnection() throws IOException {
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
    Path directory =
        Files.createTempDirectory(parentDirectory.toAbsolutePath(), "ridethrough-sql-");
    Closeable resource = () -> {};
    Child started;
    try {
      resource = setup.prepareDirectory(directory);
      ProcessBuilder builder =
          new ProcessBuilder(buildCommand(directory)).directory(directory.toFile());
      // The gateway's environment may name its log file, its JVM options and its secrets.
      builder.environment().keySet().retainAll(List.of("LANG", "LC_ALL", "LC_CTYPE"));
      started = new Child(builder.redirectErrorStream(true).start(), directory);
    } catch (IOException e) {
      resource.close();
      deleteDirectory(directory);
      throw e;
    }
    Closeable openResource = resource;
    CompletableFuture<Boolean> readiness = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("postgres-child-process")
        .daemon()
        .start(() -> followChild(started, openResource, readiness));
    if (!readiness.completeOnTimeout(false, START_TIMEOUT_SECONDS, TimeUnit.SECONDS).join()) {
      started.process.destroyForcibly();
      throw new IOException("it did not become ready; see the gateway's log");
    }
    return started;
  }

  /** Passes on the child's output, and cleans up after its end. */
  private void followChild(
      Child started, Closeable resource, CompletableFuture<Boolean> readiness) {
    try (resource;
        BufferedReader output = started.process.inputReader()) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.equals(READY_LINE)) {
          readiness.complete(true);
        } else {
          outputConsumer.accept(line);
        }
      }
    } catch (IOException e) {
      outputConsumer.accept("cannot read its output: " + e);
    }
    readiness.complete(false);
    outputConsumer.accept("ended with exit code " + started.process.onExit().join().exitValue());
    deleteDirectory(started.directory);
  }

  /** Both processes call it, since either may be killed. */
  private static void deleteDirectory(Path directory) {
    for (File file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
      var _ = file.delete();
    }
    var _ = directory.toFile().delete();
  }

  private List<String> buildCommand(Path directory) {
    List<String> command = new ArrayList<>(program.commandPrefix);
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx" + program.heapBytes,
            "-Xms" + Math.min(program.heapBytes, 128 << 20),
            "-XX:+UseSerialGC",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-CreateCoredumpOnCrash",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Djava.io.tmpdir=" + directory,
            "-Duser.timezone=UTC",
            "-cp",
            classPath,
            program.mainClassName));
    command.addAll(program.arguments);
    return command;
  }
}
