package dev.ridethrough.runtime.broker;

import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Names a broker's directory in volatile memory. A voter records its latest write there, which
 * proves after a process crash that the disk is current. A reboot, or a new file, leaves it without
 * proof.
 *
 * @param address the broker's address, so that a copy of the file never shares the original's
 *     directory
 */
record WitnessDirectory(@Nullable String address, @Nullable String directory) {
  /** Version 1 has neither field. */
  private static final int FORMAT_VERSION = 2;

  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  /**
   * Returns the directory that {@code file} names, or a new one. Returns null without shared
   * memory.
   */
  static @Nullable Path openDirectory(Path file, String address) throws IOException {
    if (!Files.isWritable(SHARED_MEMORY)) {
      return null;
    }
    WitnessDirectory stored = readFile(file);
    if (address.equals(stored.address) && stored.directory != null) {
      Path directory = Path.of(stored.directory);
      // After a reboot, another user may have taken the name.
      if (Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)
          && Files.getOwner(directory).equals(Files.getOwner(file))) {
        return directory;
      }
    }
    Path directory = Files.createTempDirectory(SHARED_MEMORY, "ridethrough-witness-");
    JsonFiles.writeFile(file, FORMAT_VERSION, new WitnessDirectory(address, directory.toString()));
    return directory;
  }

  /** A corrupt file costs only the proof. */
  private static WitnessDirectory readFile(Path file) {
    WitnessDirectory absent = new WitnessDirectory(null, null);
    try {
      return JsonFiles.readFile(file, FORMAT_VERSION, WitnessDirectory.class).orElse(absent);
    } catch (ConfigurationException _) {
      return absent;
    }
  }
}
