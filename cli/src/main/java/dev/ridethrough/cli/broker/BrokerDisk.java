package dev.ridethrough.cli.broker;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.storage.Formatter;
import org.apache.kafka.server.util.FileLock;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.checkpoint.LeaderEpochCheckpointFile;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/** A broker's data directory, and the steps that prepare it before Kafka opens it. */
public final class BrokerDisk {
  private static final String LOG_DIRECTORY = "log";
  private static final String HISTORY_FILE = "history.json";
  private static final String META_PROPERTIES_FILE = "meta.properties";

  /** Matches no registration, so the controller assumes that writes were lost. */
  private static final long UNCLEAN_BROKER_EPOCH = -1;

  /** The rate of {@link DeletionPacer}. */
  private static final long FREED_BYTES_PER_MILLISECOND = 320_000;

  private final Path dataDirectory;

  /** Held for the life of the process. */
  private final FileLock lock;

  BrokerDisk(Path dataDirectory) throws IOException {
    this.dataDirectory = Files.createDirectories(dataDirectory);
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
  void deleteStrayLogs() throws IOException, InterruptedException {
    try (var directories =
        Files.newDirectoryStream(getLogDirectory(), "*" + LogFileUtils.STRAY_DIR_SUFFIX)) {
      for (Path directory : directories) {
        truncateSegments(directory);
        Utils.delete(directory.toFile());
      }
    }
  }

  /** Kafka keeps the segments of a stray log open, so deleting them would free no disk space. */
  private static void truncateSegments(Path directory) throws IOException, InterruptedException {
    try (var segments = Files.newDirectoryStream(directory, "*" + LogFileUtils.LOG_FILE_SUFFIX)) {
      for (Path segment : segments) {
        try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
          Thread.sleep(channel.size() / FREED_BYTES_PER_MILLISECOND);
          channel.truncate(0);
        }
      }
    }
  }

  Optional<Path> findCorruptSegment() throws IOException {
    return CorruptionScan.findCorruptSegment(getLogDirectory(), readRecoveryPoints());
  }

  /**
   * Runs Kafka's crash recovery and then shuts the log down cleanly, as {@code brokerEpoch}.
   *
   * <p>The controller assumes that a crashed broker lost writes, and takes away its eligibility to
   * lead. After a crash of all brokers it would thus elect each partition's last leader, even one
   * with an empty disk. A current disk has lost nothing, because every append is synced.
   */
  void recoverLog(KafkaConfig config, long brokerEpoch) throws Exception {
    restoreStartOffsets();
    Map<TopicPartition, Long> recoveryPoints = readRecoveryPoints();
    LogDirFailureChannel failures = new LogDirFailureChannel(1);
    try (BrokerTopicStats statistics = new BrokerTopicStats()) {
      // The scheduler is never started, so no retention runs without the topics' settings.
      LogManager logManager =
          kafka.log.LogManager.apply(
              config,
              Set.of(),
              _ -> new Properties(),
              new KafkaScheduler(1),
              Time.SYSTEM,
              statistics,
              failures);
      logManager.startup(Set.of());
      if (config.logDirs().stream()
          .map(name -> new File(name).getAbsolutePath())
          .anyMatch(failures::hasOfflineLogDir)) {
        // A shutdown would mark the log as clean, and the next start would trust unsynced indexes.
        throw new IOException(
            "crash recovery of data-dir=%s failed with an I/O error; free or repair the disk and restart the broker"
                .formatted(dataDirectory));
      }
      // A log that ends below its recovery point may have lost synced records, and must not lead.
      boolean isComplete =
          logManager.allLogs().stream()
              .allMatch(
                  log ->
                      log.logEndOffset() >= recoveryPoints.getOrDefault(log.topicPartition(), 0L));
      logManager.shutdown(isComplete ? brokerEpoch : UNCLEAN_BROKER_EPOCH);
    }
  }

  /**
   * A trim is stored at once in a partition's leader epochs, but only later in its start offset. A
   * leader that served offsets below its first epoch could not tell a follower where they diverge.
   */
  private void restoreStartOffsets() throws IOException {
    OffsetCheckpointFile checkpoint = openCheckpoint(LogManager.LOG_START_OFFSET_CHECKPOINT_FILE);
    Map<TopicPartition, Long> startOffsets = new HashMap<>(checkpoint.read());
    // The pattern excludes deleted and stray logs, whose names have a further suffix.
    try (var directories = Files.newDirectoryStream(getLogDirectory(), "*[0-9]")) {
      for (Path directory : directories) {
        File epochFile = LeaderEpochCheckpointFile.newFile(directory.toFile());
        if (epochFile.exists()) {
          TopicPartition partition = UnifiedLog.parseTopicPartitionName(directory.toFile());
          new LeaderEpochCheckpointFile(epochFile, new LogDirFailureChannel(1))
              .read().stream()
                  .findFirst()
                  .ifPresent(
                      epoch -> startOffsets.merge(partition, epoch.startOffset(), Math::max));
        }
      }
    }
    checkpoint.write(startOffsets);
  }

  private Map<TopicPartition, Long> readRecoveryPoints() throws IOException {
    return openCheckpoint(LogManager.RECOVERY_POINT_CHECKPOINT_FILE).read();
  }

  private OffsetCheckpointFile openCheckpoint(String fileName) throws IOException {
    return new OffsetCheckpointFile(
        getLogDirectory().resolve(fileName).toFile(), new LogDirFailureChannel(1));
  }

  private Path getOutdatedDirectory() {
    return dataDirectory.resolve("outdated");
  }
}
