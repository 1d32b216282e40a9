package dev.ridethrough.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Finds in a starting broker's log what it is waiting for. */
final class BrokerWaitReader {
  private static final String WAIT_PREFIX = "Waiting: ";

  private final String brokerId;
  private final Path logFile;
  private long position;

  /** Skips the lines of earlier processes. */
  BrokerWaitReader(String brokerId, Path logFile) {
    this.brokerId = brokerId;
    this.logFile = logFile;
    position = logFile.toFile().length();
  }

  /** Returns a message for each wait that has been logged since the previous call. */
  List<String> readNewWaits() {
    String text;
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(position);
      text = new String(input.readAllBytes(), UTF_8);
    } catch (IOException _) {
      // The file does not exist yet, or has been rotated.
      position = 0;
      return List.of();
    }
    String lines = text.substring(0, text.lastIndexOf('\n') + 1);
    position += lines.getBytes(UTF_8).length;
    return lines
        .lines()
        .filter(line -> line.contains(WAIT_PREFIX))
        .map(
            line ->
                brokerId
                    + " is waiting: "
                    + line.substring(line.indexOf(WAIT_PREFIX) + WAIT_PREFIX.length()))
        .toList();
  }
}
