package dev.ridethrough.runtime.security;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hashes of revoked tokens, as the names of empty files in the credentials directory. The
 * restore of a backup discards later revocations from the log, but not from here. Thread-safe.
 */
public final class RevocationDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationDirectory.class);

  private final Path directory;
  private final Set<String> secretHashes = ConcurrentHashMap.newKeySet();

  public RevocationDirectory(Path credentialsDirectory) {
    directory = credentialsDirectory.resolve("revoked");
    if (Files.exists(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        files.forEach(file -> secretHashes.add(file.getFileName().toString()));
      } catch (IOException e) {
        throw new ConfigurationException(
            "cannot list the revoked tokens in %s: %s".formatted(directory, e), e);
      }
    }
  }

  public boolean containsHash(String secretHash) {
    return secretHashes.contains(secretHash);
  }

  /** A failure is only logged, because the log has the revocation. */
  public synchronized void addHash(String secretHash) {
    if (!secretHashes.add(secretHash)) {
      return;
    }
    try {
      Files.write(Files.createDirectories(directory).resolve(secretHash), new byte[0]);
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot store a revocation in {}, so repeat it after restoring an older backup: {}",
          directory,
          e.toString());
    }
  }
}
