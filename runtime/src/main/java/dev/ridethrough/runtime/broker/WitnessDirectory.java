package dev.ridethrough.runtime.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.config.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Names a broker's directory in volatile memory. A voter records its latest write there, which
 * proves after a process crash that the disk is current. A reboot, or a new file, leaves it without
 * proof.
 */
record WitnessDirectory(@Nullable String directory) {
  /** Version 1 has no directory. */
  private static final int FORMAT_VERSION = 2;

  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final Path NETWORK_NAMESPACE = Path.of("/proc/self/ns/net");

  /**
   * Returns the directory that {@code file} names, or a new one. Returns null without shared
   * memory.
   */
  static @Nullable Path openDirectory(Path file, String address) throws IOException {
    if (!Files.isWritable(SHARED_MEMORY)) {
      return null;
    }
    WitnessDirectory stored = readFile(file);
    String prefix = formatPrefix(address);
    if (stored.directory != null
        && stored.directory.startsWith(SHARED_MEMORY.resolve(prefix).toString())) {
      Path directory = Path.of(stored.directory);
      // After a reboot, another user may have taken the name.
      if (Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)
          && Files.getOwner(directory).equals(Files.getOwner(file))) {
        return directory;
      }
    }
    Path directory = Files.createTempDirectory(SHARED_MEMORY, prefix);
    // An earlier directory would vouch for its disk, if that replaced this one later.
    try (var directories = Files.newDirectoryStream(SHARED_MEMORY, prefix + "*")) {
      for (Path earlier : directories) {
        if (!earlier.equals(directory)
            && Files.getOwner(earlier, LinkOption.NOFOLLOW_LINKS)
                .equals(Files.getOwner(directory))) {
          Utils.delete(earlier.toFile());
        }
      }
    }
    JsonFiles.writeFile(file, FORMAT_VERSION, new WitnessDirectory(directory.toString()));
    return directory;
  }

  /** Each network namespace has loopback addresses of its own. */
  private static String formatPrefix(String address) throws IOException {
    boolean isScoped =
        Endpoint.parseEndpoint(address).isLoopback() && Files.isSymbolicLink(NETWORK_NAMESPACE);
    String key = isScoped ? address + Files.readSymbolicLink(NETWORK_NAMESPACE) : address;
    return "ridethrough-witness-" + UUID.nameUUIDFromBytes(key.getBytes(UTF_8)) + "-";
  }

  /** A corrupt file costs only the proof. */
  static WitnessDirectory readFile(Path file) {
    WitnessDirectory absent = new WitnessDirectory(null);
    try {
      return JsonFiles.readFile(file, FORMAT_VERSION, WitnessDirectory.class).orElse(absent);
    } catch (ConfigurationException _) {
      return absent;
    }
  }
}
