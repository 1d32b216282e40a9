package dev.ridethrough.cli.broker;

import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.server.util.Scheduler;
import org.apache.kafka.storage.internals.checkpoint.CleanShutdownFileHandler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogStartOffsetIncrementReason;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/** One of Kafka's logs with the broker's patches, and without a broker. */
final class TrackedLog {
  /** Runs the background writes of the leader epochs at once, and no other task. */
  private static final Scheduler SCHEDULER =
      new KafkaScheduler(1) {
        @Override
        public ScheduledFuture<?> scheduleOnce(String name, Runnable task) {
          if (name.startsWith("leader-epoch")) {
            task.run();
          }
          return super.scheduleOnce(name, task);
        }
      };

  private final Path logDirectory;
  private final String logName;
  private UnifiedLog log;
  private byte[] durableRanges = new byte[0];
  private int syncCount;

  TrackedLog(Path logDirectory, String logName) throws IOException {
    this.logDirectory = logDirectory;
    this.logName = logName;
    log = openLog();
  }

  UnifiedLog getLog() {
    return log;
  }

  int getSyncCount() {
    return syncCount;
  }

  Path getFile(String name) {
    return logDirectory.resolve(logName, name);
  }

  Path getFile(long baseOffset, String suffix) {
    return getFile("%020d.%s".formatted(baseOffset, suffix));
  }

  void appendBatch(long baseOffset, int leaderEpoch, int recordCount) {
    SimpleRecord[] records = new SimpleRecord[recordCount];
    Arrays.fill(records, new SimpleRecord(baseOffset, new byte[5_000]));
    log.appendAsFollower(
        MemoryRecords.withRecords(baseOffset, Compression.NONE, leaderEpoch, records), leaderEpoch);
  }

  void trimLog(long startOffset) throws IOException {
    log.updateHighWatermark(log.logEndOffset());
    log.maybeIncrementLogStartOffset(
        startOffset, LogStartOffsetIncrementReason.ClientRecordDeletion);
  }

  void checkpointRecoveryPoint() throws IOException {
    Files.writeString(
        logDirectory.resolve("recovery-point-offset-checkpoint"),
        "0\n1\n" + log.topicPartition().topic() + " 0 " + log.recoveryPoint() + "\n");
  }

  /** Simulates a power loss that keeps all of Kafka's changes, but no unsynced range. */
  void discardUnsyncedRanges() throws IOException {
    Path file = logDirectory.resolve(SyncedRangeFile.FILE_NAME);
    Files.delete(file);
    Files.write(file, durableRanges);
  }

  Optional<String> findCorruption() throws IOException {
    return new CrashRecovery(logDirectory).findCorruption();
  }

  /** Recovers with broker epoch 1. */
  void recoverLog() throws Exception {
    // Recovery opens no socket.
    Endpoint endpoint = new Endpoint("127.0.0.1", 19_092);
    NodeConfig node =
        new NodeConfig("b", "r", endpoint, endpoint, 0, endpoint.toString(), null, null);
    BrokerTopology topology = new BrokerTopology(List.of(endpoint));
    CrashRecovery recovery = new CrashRecovery(logDirectory);
    recovery.recoverLog(
        BrokerSettings.createKafkaConfig(node, topology, logDirectory),
        recovery.chooseBrokerEpoch(1));
  }

  void recoverAndReopenLog() throws Exception {
    recoverLog();
    getShutdownFile().delete();
    log = openLog();
  }

  CleanShutdownFileHandler getShutdownFile() {
    return new CleanShutdownFileHandler(logDirectory.toString());
  }

  private UnifiedLog openLog() throws IOException {
    SyncedRangeFile ranges =
        new SyncedRangeFile(logDirectory) {
          @Override
          void syncFile() throws IOException {
            super.syncFile();
            durableRanges = Files.readAllBytes(logDirectory.resolve(FILE_NAME));
            syncCount++;
          }
        };
    ranges.syncFile();
    SyncedRangeTracker.startTracking(logDirectory, ranges);
    SyncedRange range = ranges.getRange(logName);
    return UnifiedLog.create(
        logDirectory.resolve(logName).toFile(),
        new LogConfig(Map.of("flush.messages", 1, "retention.ms", -1, "segment.index.bytes", 4096)),
        range == null ? 0 : range.startOffset(),
        0,
        SCHEDULER,
        new BrokerTopicStats(),
        Time.SYSTEM,
        Integer.MAX_VALUE,
        new ProducerStateManagerConfig(Integer.MAX_VALUE, false),
        Integer.MAX_VALUE,
        new LogDirFailureChannel(1),
        true,
        Optional.of(new Uuid(7, 7)));
  }
}
