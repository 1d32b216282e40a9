package dev.ridethrough.cli.broker;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.checkpoint.CleanShutdownFileHandler;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;
import org.jspecify.annotations.Nullable;

/**
 * Checks and recovers the logs of a stopped broker. See {@code journal/broker-disk-rollback.md}.
 */
final class CrashRecovery {
  private static final String RECOVERY_POINT_FILE = LogManager.RECOVERY_POINT_CHECKPOINT_FILE;
  private static final String START_OFFSET_FILE = LogManager.LOG_START_OFFSET_CHECKPOINT_FILE;

  /** Matches no registration, so the controller assumes that writes were lost. */
  private static final long UNCLEAN_BROKER_EPOCH = -1;

  private final Path logDirectory;
  private @Nullable Map<TopicPartition, Long> checkedRecoveryPoints;

  CrashRecovery(Path logDirectory) {
    this.logDirectory = logDirectory;
  }

  /** Describes a log that has lost synced records, which no crash or power loss can cause. */
  Optional<String> findCorruption() throws IOException {
    Map<TopicPartition, Long> recoveryPoints = getRecoveryPoints();
    for (var entry : SyncedRangeFile.readRanges(logDirectory).entrySet()) {
      long recoveryPoint = recoveryPoints.getOrDefault(parsePartition(entry.getKey()), 0L);
      Optional<String> corruption =
          CorruptionScan.findCorruption(
              logDirectory.resolve(entry.getKey()), entry.getValue(), recoveryPoint);
      if (corruption.isPresent()) {
        return corruption;
      }
    }
    return Optional.empty();
  }

  /** Without all ranges some logs were not checked, so the broker must catch up before it leads. */
  long chooseBrokerEpoch(long storedEpoch) throws IOException {
    return SyncedRangeFile.isComplete(logDirectory) ? storedEpoch : UNCLEAN_BROKER_EPOCH;
  }

  /**
   * Runs Kafka's crash recovery and then shuts the log down cleanly, as {@code brokerEpoch}.
   *
   * <p>The controller assumes that a crashed broker lost writes, and takes away its eligibility to
   * lead. After a crash of all brokers it would thus elect each partition's last leader, even one
   * with an empty disk. A current disk has lost nothing, because every append is synced.
   */
  void recoverLog(KafkaConfig config, long brokerEpoch) throws Exception {
    // With this file, Kafka would take the end offsets from indexes that nothing has checked.
    new CleanShutdownFileHandler(logDirectory.toString()).delete();
    rewriteCheckpoints(SyncedRangeFile.readRanges(logDirectory));
    SyncedRangeTracker.startTracking(logDirectory);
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
            "crash recovery of directory=%s failed with an I/O error; free or repair the disk and restart the broker"
                .formatted(logDirectory));
      }
      logManager.shutdown(brokerEpoch);
    }
  }

  /**
   * Kafka's checkpoint of the start offsets has no checksum, and can be 60 s old. A malformed one
   * of the recovery points would fail the recovery.
   */
  private void rewriteCheckpoints(Map<String, SyncedRange> ranges) throws IOException {
    Map<TopicPartition, Long> startOffsets = new HashMap<>(readCheckpoint(START_OFFSET_FILE));
    ranges.forEach(
        (logName, range) -> startOffsets.put(parsePartition(logName), range.startOffset()));
    openCheckpoint(START_OFFSET_FILE).write(startOffsets);
    openCheckpoint(RECOVERY_POINT_FILE).write(getRecoveryPoints());
  }

  private Map<TopicPartition, Long> getRecoveryPoints() throws IOException {
    if (checkedRecoveryPoints == null) {
      Map<TopicPartition, Long> recoveryPoints = new HashMap<>(readCheckpoint(RECOVERY_POINT_FILE));
      for (var entry : recoveryPoints.entrySet()) {
        Path directory = logDirectory.resolve(entry.getKey().toString());
        entry.setValue(IndexScan.lowerRecoveryPoint(directory, entry.getValue()));
      }
      checkedRecoveryPoints = recoveryPoints;
    }
    return checkedRecoveryPoints;
  }

  private TopicPartition parsePartition(String logName) {
    return UnifiedLog.parseTopicPartitionName(logDirectory.resolve(logName).toFile());
  }

  /** Like Kafka, treats a malformed checkpoint as empty. */
  private Map<TopicPartition, Long> readCheckpoint(String fileName) throws IOException {
    try {
      return openCheckpoint(fileName).read();
    } catch (KafkaStorageException | IllegalArgumentException _) {
      return Map.of();
    }
  }

  private OffsetCheckpointFile openCheckpoint(String fileName) throws IOException {
    return new OffsetCheckpointFile(
        logDirectory.resolve(fileName).toFile(), new LogDirFailureChannel(1));
  }
}
