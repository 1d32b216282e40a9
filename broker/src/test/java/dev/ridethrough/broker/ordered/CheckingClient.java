package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.simulator.Scheduler;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Follows a topic, appends to it on request, and checks everything against the history. */
final class CheckingClient implements Agent {
  final OrderedClient client;
  private final Scheduler scheduler;
  private final TopicHistory history;
  final LogCursor cursor;
  private final Map<Long, Long> unreadStartMillis = new HashMap<>();
  private long appendIntervalMillis;
  private long appendMillis = Long.MAX_VALUE;
  private int maxValueBytes;
  private int pendingCount;
  long nextOffset;
  long lastTimestampMillis;
  int failureCount;

  /** The longest time from an append until it was acknowledged and read back. */
  long maxLatencyMillis;

  CheckingClient(Scheduler scheduler, OrderedClient client, TopicHistory history) {
    this.scheduler = scheduler;
    this.client = client;
    this.history = history;
    cursor = client.openCursor(history.topic, 0);
  }

  void startAppends(long intervalMillis, int maxBytes) {
    appendIntervalMillis = intervalMillis;
    maxValueBytes = maxBytes;
    appendMillis = scheduler.getElapsedMillis();
  }

  void stopAppends() {
    appendMillis = Long.MAX_VALUE;
  }

  boolean isIdle() {
    return pendingCount == 0 && nextOffset >= history.getEndOffset();
  }

  void appendValue(int byteCount) {
    byte[] value = history.createValue(byteCount);
    long startMillis = scheduler.getElapsedMillis();
    unreadStartMillis.put(ByteBuffer.wrap(value).getLong(), startMillis);
    pendingCount++;
    client.appendRecord(
        history.topic,
        0,
        value,
        Callback.of(
            offset -> {
              pendingCount--;
              history.checkOffset(offset, value);
              recordLatency(startMillis);
            },
            _ -> {
              pendingCount--;
              failureCount++;
            }));
  }

  private void recordLatency(long startMillis) {
    maxLatencyMillis = Math.max(maxLatencyMillis, scheduler.getElapsedMillis() - startMillis);
  }

  @Override
  public int doWork() {
    while (scheduler.getElapsedMillis() >= appendMillis) {
      appendMillis += appendIntervalMillis;
      appendValue(scheduler.getRandom().nextInt(Long.BYTES, maxValueBytes));
    }
    pollRecords();
    return client.doWork();
  }

  void pollRecords() {
    for (LogRecord record = cursor.pollRecord(); record != null; record = cursor.pollRecord()) {
      history.checkRecord(record, nextOffset);
      nextOffset = record.offset() + 1;
      lastTimestampMillis = record.timestampMillis();
      Optional.ofNullable(unreadStartMillis.remove(ByteBuffer.wrap(record.value()).getLong()))
          .ifPresent(this::recordLatency);
    }
  }
}
