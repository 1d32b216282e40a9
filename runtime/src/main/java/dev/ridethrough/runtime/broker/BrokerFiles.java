package dev.ridethrough.runtime.broker;

import dev.ridethrough.broker.disk.PrivateDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Where a broker keeps its state.
 *
 * @param witnessFile names the {@link WitnessDirectory}
 * @param trustsDisk whether the broker votes without proof that {@code dataDirectory} is current
 */
public record BrokerFiles(Path dataDirectory, Path witnessFile, boolean trustsDisk) {
  static Path getOrderedDirectory(Path dataDirectory) {
    return dataDirectory.resolve("ordered");
  }

  /**
   * Returns whether a broker has used {@code dataDirectory}, or {@link #createLog} has prepared it.
   */
  public static boolean hasLog(Path dataDirectory) {
    // Release 0.1.0 used the second directory.
    return Files.isDirectory(getOrderedDirectory(dataDirectory))
        || Files.isDirectory(dataDirectory.resolve("log"));
  }

  /** Lets a broker found a cluster of one on {@code dataDirectory}. It changes no existing log. */
  public static void createLog(Path dataDirectory) throws IOException {
    if (!hasLog(dataDirectory)) {
      PrivateDirectories.createDurableDirectory(dataDirectory);
      PrivateDirectories.createDirectory(getOrderedDirectory(dataDirectory));
    }
  }
}
