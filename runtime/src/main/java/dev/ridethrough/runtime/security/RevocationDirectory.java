package dev.ridethrough.runtime.security;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hashes of revoked tokens, as the names of empty files in a directory. The restore of a backup
 * discards later revocations from the log, but not from here. Thread-safe.
 */
public final class RevocationDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationDirectory.class);

  private final Path directory;
  private final Set<String> secretHashes = ConcurrentHashMap.newKeySet();

  /** Whether the latest write failed, so that its retries are not logged. */
  private boolean hasFailed;

  public RevocationDirectory(Path directory) {
    this.directory = directory;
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

  /** Returns why a revocation could not be stored now, or null. */
  public @Nullable String findWriteFailure() {
    try {
      Files.delete(Files.createTempFile(Files.createDirectories(directory), "probe", ""));
      return null;
    } catch (IOException e) {
      return describeFailure(e);
    }
  }

  /** Returns why the hash was not added, or null once it is durable. */
  public synchronized @Nullable String addHash(String secretHash) {
    try {
      Files.write(Files.createDirectories(directory).resolve(secretHash), new byte[0]);
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
      secretHashes.add(secretHash);
      hasFailed = false;
      return null;
    } catch (IOException e) {
      if (!hasFailed) {
        LOGGER.warn("A revocation was not recorded: {}", describeFailure(e));
      }
      hasFailed = true;
      return describeFailure(e);
    }
  }

  private String describeFailure(IOException cause) {
    return ("this gateway cannot write revocations to directory=%s, so the restore of a backup"
            + " would undo them; start the gateways with a writable, persistent"
            + " --revocations-dir: %s")
        .formatted(directory, cause);
  }
}
