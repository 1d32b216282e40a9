package dev.ridethrough.cli.broker;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.storage.Formatter;
import org.apache.kafka.server.util.FileLock;

/** A broker's data directory, and the steps that prepare it before Kafka opens it. */
public final class BrokerDisk {
  private static final String LOG_DIRECTORY = "log";
  private static final String HISTORY_FILE = "history.json";
  private static final String META_PROPERTIES_FILE = "meta.properties";

  private final Path dataDirectory;
  private final DeletionPacer deletionPacer;

  /** Held for the life of the process. */
  private final FileLock lock;

  BrokerDisk(Path dataDirectory) throws IOException {
    // SyncedRangeTracker compares paths with those of Kafka, which makes them absolute.
    this.dataDirectory = Files.createDirectories(dataDirectory).toAbsolutePath();
    deletionPacer = new DeletionPacer(getLogDirectory());
    lock = new FileLock(dataDirectory.resolve(".lock").toFile());
    if (!lock.tryLock()) {
      throw new ConfigurationException("another broker uses data-dir=" + dataDirectory);
    }
  }

  /** Returns whether the disk is empty or old according to {@code witnessFile}. */
  public static boolean isBehindWitness(Path dataDirectory, Path witnessFile) {
    long witnessedGeneration = DiskHistory.readHistory(witnessFile).generation();
    Path historyFile = dataDirectory.resolve(LOG_DIRECTORY, HISTORY_FILE);
    return DiskHistory.readHistory(historyFile).generation() < witnessedGeneration;
  }

  Path getLogDirectory() {
    return dataDirectory.resolve(LOG_DIRECTORY);
  }

  /** The history lies inside the log directory, so that no copy or deletion separates the two. */
  Path getHistoryFile() {
    return getLogDirectory().resolve(HISTORY_FILE);
  }

  boolean isFormatted() {
    return Files.exists(getLogDirectory().resolve(META_PROPERTIES_FILE));
  }

  /** Throws {@link ConfigurationException} if the disk belongs to another broker or cluster. */
  void checkIdentity(BrokerTopology topology, int nodeId) throws IOException {
    if (!isFormatted()) {
      return;
    }
    Properties stored = Utils.loadProps(getLogDirectory().resolve(META_PROPERTIES_FILE).toString());
    if (!topology.getClusterId().equals(stored.get("cluster.id"))
        || !Integer.toString(nodeId).equals(stored.get("node.id"))) {
      throw new ConfigurationException(
          ("data-dir=%s was created for another broker address, or with other first three"
                  + " --bootstrap-servers; those cannot change")
              .formatted(dataDirectory));
    }
  }

  /**
   * @param founder whether the broker is among the first voters. Otherwise it gets a new directory
   *     ID, and Kafka admits it as a voter only once it has caught up.
   */
  void formatLog(BrokerTopology topology, int nodeId, boolean founder) throws Exception {
    Formatter formatter =
        new Formatter()
            .setPrintStream(new PrintStream(OutputStream.nullOutputStream()))
            .setClusterId(topology.getClusterId())
            .setNodeId(nodeId)
            .setControllerListenerName(BrokerSettings.CONTROLLER_LISTENER)
            .setHasDynamicQuorum(true)
            .setWriteBootstrapSnapshot(topology.isController(nodeId))
            .setMetadataLogDirectory(getLogDirectory().toString())
            .addDirectory(getLogDirectory().toString());
    if (founder) {
      formatter.setInitialControllers(topology.getInitialVoters());
    }
    formatter.run();
  }

  /**
   * Keeps an outdated log until the refill is complete, since it may be the last copy of a record.
   */
  void moveLogAside() throws IOException {
    if (Files.exists(getLogDirectory())) {
      Path directory = Files.createDirectories(getOutdatedDirectory());
      Files.move(getLogDirectory(), directory.resolve(Long.toString(System.currentTimeMillis())));
    }
  }

  void deleteOutdatedLogs() throws IOException {
    Utils.delete(getOutdatedDirectory().toFile());
  }

  /**
   * Deletes the logs of partitions that were deleted or reassigned while this broker was down.
   * Kafka only renames them. Call this only while all replicas of this broker are in sync.
   */
  void deleteStrayLogs() throws IOException {
    deletionPacer.deleteStrayLogs();
  }

  DeletionPacer getDeletionPacer() {
    return deletionPacer;
  }

  /** Accepts the logs as they are, even if they have lost synced records. */
  void deleteSyncedRanges() throws IOException {
    Files.deleteIfExists(getLogDirectory().resolve(SyncedRangeFile.FILE_NAME));
  }

  private Path getOutdatedDirectory() {
    return dataDirectory.resolve("outdated");
  }
}
