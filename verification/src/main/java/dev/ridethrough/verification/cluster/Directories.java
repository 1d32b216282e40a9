package dev.ridethrough.verification.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Creates and deletes directory trees. */
public final class Directories {
  private Directories() {}

  public static Path createTemporaryDirectory(Path parentDirectory) {
    try {
      return Files.createTempDirectory(Files.createDirectories(parentDirectory), "ridethrough-")
          .toAbsolutePath();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Deletes {@code directory} with its contents, if it exists. */
  public static void deleteTree(Path directory) {
    if (!Files.exists(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Copies the files named {@code *.log} and {@code *.out}, other than Kafka's log segments. */
  static void copyProcessLogs(Path source, Path target) {
    try (Stream<Path> paths = Files.walk(source, 3)) {
      for (Path path : paths.filter(Directories::isProcessLog).toList()) {
        Path copy = target.resolve(source.relativize(path));
        Files.createDirectories(copy.getParent());
        Files.copy(path, copy);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Searches the process logs directly in {@code directory}. */
  static List<String> findLogLines(Path directory, String text) {
    List<String> matches = new ArrayList<>();
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.filter(Directories::isProcessLog).toList()) {
        new String(Files.readAllBytes(path), StandardCharsets.UTF_8)
            .lines()
            .filter(line -> line.contains(text))
            .forEach(matches::add);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return matches;
  }

  private static boolean isProcessLog(Path path) {
    return Files.isRegularFile(path) && path.getFileName().toString().matches("\\D.*\\.(log|out)");
  }
}
