package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Appends a record every few milliseconds, with the elapsed time as its timestamp. A record's value
 * follows from its random ID.
 */
final class RecordWriter {
  private static final long INTERVAL_MILLIS = 10;

  private final Scheduler scheduler;
  private final SimulatedProcess<BlockClient> client;
  private final String topic;
  private final int maxValueBytes;
  private final Map<Long, Long> acknowledgedTimestamps = new HashMap<>();
  private long maxLatencyMillis;
  private int pendingCount;
  private int failureCount;
  private boolean isStopped;

  RecordWriter(StoreCluster cluster, String rack) {
    this(cluster, rack, StoreCluster.TOPIC, 400);
  }

  RecordWriter(StoreCluster cluster, String rack, String topic, int maxValueBytes) {
    this.topic = topic;
    this.maxValueBytes = maxValueBytes;
    scheduler = cluster.scheduler;
    client = cluster.startClient(rack);
    appendRecords();
  }

  static byte[] createValue(long recordId, int byteCount) {
    byte[] value = new byte[byteCount];
    new SplittableRandom(recordId + byteCount).nextBytes(value);
    return ByteBuffer.wrap(value).putLong(recordId).array();
  }

  /** Stops, waits for every outcome, and returns the IDs of the acknowledged records. */
  Set<Long> finishAppends() {
    isStopped = true;
    assertThat(scheduler.runUntil(() -> pendingCount == 0, 11_000)).isTrue();
    return getAcknowledgedIds(0);
  }

  Set<Long> getAcknowledgedIds(long startMillis) {
    Set<Long> ids = new HashSet<>();
    acknowledgedTimestamps.forEach(
        (id, timestampMillis) -> {
          if (timestampMillis >= startMillis) {
            ids.add(id);
          }
        });
    return ids;
  }

  long getMaxLatencyMillis() {
    return maxLatencyMillis;
  }

  int getFailureCount() {
    return failureCount;
  }

  private void appendRecords() {
    if (!isStopped) {
      do {
        appendRecord();
      } while (scheduler.drawBoolean(0.3));
      scheduler.scheduleMillis(INTERVAL_MILLIS, this::appendRecords);
    }
  }

  private void appendRecord() {
    RandomGenerator random = scheduler.getRandom();
    long recordId = random.nextLong();
    long timestampMillis = scheduler.getElapsedMillis();
    LogPartition partition = new LogPartition(topic, random.nextInt(StoreCluster.PARTITION_COUNT));
    byte[] value =
        createValue(
            recordId, Math.min(maxValueBytes, random.nextInt(Long.BYTES, 2 * maxValueBytes)));
    Callback<Long> callback =
        Callback.of(
            _ -> {
              pendingCount--;
              assertThat(acknowledgedTimestamps.put(recordId, timestampMillis)).isNull();
              maxLatencyMillis =
                  Math.max(maxLatencyMillis, scheduler.getElapsedMillis() - timestampMillis);
            },
            _ -> {
              pendingCount--;
              failureCount++;
            });
    pendingCount++;
    client.submitTask(
        () -> client.getAgent().appendRecord(partition, timestampMillis, value, callback));
  }
}
