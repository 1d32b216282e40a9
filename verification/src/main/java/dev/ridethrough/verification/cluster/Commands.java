package dev.ridethrough.verification.cluster;

import dev.ridethrough.verification.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs {@code ./ridethrough} and system commands, without a shell. */
public final class Commands {
  /** The outcome of a command that has exited. */
  public record Result(List<String> command, int exitCode, String stdout, String stderr) {
    /** Returns this result; throws AssertionError with the output if the exit code is not 0. */
    public Result requireSuccess() {
      if (exitCode != 0) {
        throw new AssertionError(
            "command=%s failed with exitCode=%d%n%s%s"
                .formatted(command, exitCode, stdout, stderr));
      }
      return this;
    }
  }

  /** Long enough for the launcher to build the project first. */
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private Commands() {}

  /** Returns the nearest directory, from the working directory up, that has the launcher. */
  public static Path findRepositoryRoot() {
    Path start = Path.of("").toAbsolutePath();
    for (Path directory = start; directory != null; directory = directory.getParent()) {
      if (Files.isRegularFile(directory.resolve("ridethrough"))) {
        return directory;
      }
    }
    throw new IllegalStateException("no ./ridethrough launcher at or above directory=" + start);
  }

  /** Returns the command line that runs the CLI with {@code arguments}. */
  public static List<String> buildCliCommand(List<String> arguments) {
    List<String> command = new ArrayList<>(arguments);
    command.addFirst(findRepositoryRoot().resolve("ridethrough").toString());
    return command;
  }

  public static Result runCli(String... arguments) {
    return runCommand(buildCliCommand(List.of(arguments)), Map.of());
  }

  /** Runs a system command that must succeed. */
  public static Result runChecked(String... command) {
    return runCommand(List.of(command), Map.of()).requireSuccess();
  }

  /** Runs {@code command} to its end, with {@code environment} added to this process's. */
  public static Result runCommand(List<String> command, Map<String, String> environment) {
    try {
      // Files, because a pipe stays open for as long as any daemon that inherited it.
      Path stdout = Files.createTempFile("ridethrough-", ".out");
      Path stderr = Files.createTempFile("ridethrough-", ".err");
      try {
        ProcessBuilder builder =
            new ProcessBuilder(command)
                .redirectOutput(stdout.toFile())
                .redirectError(stderr.toFile());
        builder.environment().putAll(environment);
        int exitCode = waitForExit(builder.start(), command);
        return new Result(command, exitCode, Files.readString(stdout), Files.readString(stderr));
      } finally {
        Files.delete(stdout);
        Files.delete(stderr);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static int waitForExit(Process process, List<String> command) throws IOException {
    try {
      process.getOutputStream().close();
      if (!process.waitFor(TIMEOUT)) {
        throw new AssertionError("command=%s exceeded timeout=%s".formatted(command, TIMEOUT));
      }
      return process.exitValue();
    } catch (InterruptedException exception) {
      throw Waits.convertInterruption(exception);
    } finally {
      process.destroyForcibly();
    }
  }
}
