package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Reads all partitions of a topic, and checks every value that a {@link RecordWriter} wrote. */
final class RecordReader {
  private static final long INTERVAL_MILLIS = 2;

  private final Scheduler scheduler;
  private final SimulatedProcess<BlockClient> client;
  private final List<LogCursor> cursors = new ArrayList<>();
  private final Set<Long> recordIds = new HashSet<>();
  private long maxDelayMillis;
  private long valueBytes;
  private long nextOffset;
  private boolean isPaused;

  RecordReader(StoreCluster cluster, String rack) {
    this(cluster, rack, new InputPosition(0, 0), 0);
  }

  RecordReader(StoreCluster cluster, String rack, InputPosition start, int attempt) {
    this(
        cluster.scheduler,
        cluster.startClient(rack),
        StoreCluster.TOPIC,
        start,
        ReadClass.LIVE,
        attempt);
  }

  RecordReader(
      Scheduler scheduler,
      SimulatedProcess<BlockClient> client,
      String topic,
      InputPosition start,
      ReadClass readClass,
      int attempt) {
    this.scheduler = scheduler;
    this.client = client;
    for (int index = 0; index < StoreCluster.PARTITION_COUNT; index++) {
      cursors.add(
          client.getAgent().openCursor(new LogPartition(topic, index), start, readClass, attempt));
    }
    client.submitTask(this::pollRecords);
  }

  Set<Long> getRecordIds() {
    return recordIds;
  }

  /** Returns the longest time from the start of an append to the first read of its record. */
  long getMaxDelayMillis() {
    return maxDelayMillis;
  }

  long getValueBytes() {
    return valueBytes;
  }

  long getNextOffset() {
    return nextOffset;
  }

  void setDelayTolerant(boolean isTolerant) {
    client.submitTask(() -> cursors.forEach(cursor -> cursor.setDelayTolerant(isTolerant)));
  }

  void setPaused(boolean paused) {
    isPaused = paused;
  }

  boolean isAwaitingQuorum() {
    return cursors.stream().anyMatch(LogCursor::isAwaitingQuorum);
  }

  boolean hasReachedEnd() {
    return cursors.stream().allMatch(LogCursor::hasReachedEnd);
  }

  void awaitRecords(Set<Long> expectedIds, long timeoutMillis) {
    scheduler.runUntil(() -> recordIds.containsAll(expectedIds), timeoutMillis);
    assertThat(expectedIds).isNotEmpty();
    assertThat(expectedIds.stream().filter(id -> !recordIds.contains(id)).count())
        .as("unread records of %d", expectedIds.size())
        .isZero();
  }

  private void pollRecords() {
    for (LogCursor cursor : isPaused ? List.<LogCursor>of() : cursors) {
      for (LogRecord record = cursor.pollRecord(); record != null; record = cursor.pollRecord()) {
        byte[] value = record.value();
        long recordId = ByteBuffer.wrap(value).getLong();
        assertThat(Arrays.equals(value, RecordWriter.createValue(recordId, value.length))).isTrue();
        nextOffset = record.offset() + 1;
        valueBytes += value.length;
        if (recordIds.add(recordId)) {
          maxDelayMillis =
              Math.max(maxDelayMillis, scheduler.getElapsedMillis() - record.timestampMillis());
        }
      }
    }
    scheduler.scheduleMillis(INTERVAL_MILLIS, () -> client.submitTask(this::pollRecords));
  }
}
