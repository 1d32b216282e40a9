package dev.ridethrough.simulator;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log.OffsetRange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Fetches a random number of records from one replica, and more once they are consumed. */
final class SimulatedCursor implements LogCursor {
  private static final int MAX_FETCH_RECORD_COUNT = 64;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long MAX_STALE_LEADER_MILLIS = 1_500;
  private static final long MAX_REORDER_DELAY_MILLIS = 800;
  private static final int HEADER_BYTES = 4;

  private final Scheduler scheduler;
  private final SimulatedBroker broker;
  private final SimulatedProcess<?> process;
  private final LogPartition partition;
  private final int replicaIndex;
  private final BooleanSupplier isBlocked;
  private final Queue<LogRecord> fetchedRecords = new ArrayDeque<>();
  private long nextOffset;
  private boolean fetchInFlight;
  private boolean closed;

  SimulatedCursor(
      Scheduler scheduler,
      SimulatedBroker broker,
      SimulatedProcess<?> process,
      LogPartition partition,
      int replicaIndex,
      long offset,
      BooleanSupplier isBlocked) {
    this.scheduler = scheduler;
    this.broker = broker;
    this.process = process;
    this.partition = partition;
    this.replicaIndex = replicaIndex;
    this.isBlocked = isBlocked;
    nextOffset = offset;
    scheduleFetch();
  }

  @Override
  public boolean mayHaveRecord() {
    return !fetchedRecords.isEmpty();
  }

  @Override
  public @Nullable LogRecord pollRecord() {
    LogRecord record = fetchedRecords.poll();
    if (record != null && fetchedRecords.isEmpty() && !fetchInFlight) {
      scheduleFetch();
    }
    if (record != null) {
      process.chargeRecord(partition, record);
    }
    return record;
  }

  @Override
  public void close() {
    closed = true;
    fetchedRecords.clear();
  }

  private void scheduleFetch() {
    fetchInFlight = true;
    scheduler.scheduleMicros(broker.getConditions().drawLatencyMicros(scheduler), this::runFetch);
  }

  private void runFetch() {
    if (closed || !process.isAlive()) {
      return;
    }
    StoredPartition stored = broker.findPartition(partition);
    if (stored == null || isBlocked.getAsBoolean() || !broker.isAvailable(partition)) {
      scheduler.scheduleMillis(RETRY_DELAY_MILLIS, this::runFetch);
    } else if (broker.drawStaleRead()) {
      // A deposed leader has no new records, and reports no error.
      scheduler.scheduleMillis(
          scheduler.getRandom().nextLong(MAX_STALE_LEADER_MILLIS), this::runFetch);
    } else {
      readRecords(stored);
    }
  }

  private void readRecords(StoredPartition stored) {
    OffsetRange range = stored.getOffsetRange();
    nextOffset =
        stored.isTruncatedBefore(nextOffset)
            ? range.startOffset()
            : Math.max(nextOffset, range.startOffset());
    if (nextOffset >= range.endOffset()) {
      stored.awaitAppend(this::scheduleFetch);
      return;
    }
    long recordCount = 1 + scheduler.getRandom().nextInt(MAX_FETCH_RECORD_COUNT);
    long endOffset = Math.min(range.endOffset(), nextOffset + recordCount);
    while (nextOffset < endOffset) {
      LogRecord record = stored.getRecord(nextOffset++);
      switch (stored.findDefect(replicaIndex, record.offset())) {
        case null -> fetchedRecords.add(record);
        case SKIPPED -> {}
        case REPEATED -> {
          fetchedRecords.add(record);
          deliverAfterDelay(record);
        }
        case REORDERED -> deliverAfterDelay(record);
        case CORRUPT -> fetchedRecords.add(corruptValue(record));
        case TRUNCATED -> fetchedRecords.add(truncateValue(record));
      }
    }
    if (fetchedRecords.isEmpty()) {
      scheduleFetch();
    } else {
      fetchInFlight = false;
      process.requestStep(0);
    }
  }

  private void deliverAfterDelay(LogRecord record) {
    scheduler.scheduleMillis(
        scheduler.getRandom().nextLong(MAX_REORDER_DELAY_MILLIS),
        () -> {
          if (!closed && process.isAlive()) {
            fetchedRecords.add(record);
            process.requestStep(0);
          }
        });
  }

  /** Prefers small changes to the header, which can turn one valid version or tag into another. */
  private LogRecord corruptValue(LogRecord record) {
    RandomGenerator random = scheduler.getRandom();
    byte[] value = record.value().clone();
    if (random.nextInt(4) == 0) {
      value[random.nextInt(HEADER_BYTES)] ^= (byte) random.nextInt(1, 4);
    } else {
      value[random.nextInt(value.length)] ^= (byte) random.nextInt(1, 256);
    }
    return new LogRecord(record.offset(), record.timestampMillis(), value);
  }

  private LogRecord truncateValue(LogRecord record) {
    byte[] value = Arrays.copyOf(record.value(), scheduler.getRandom().nextInt(record.byteCount()));
    return new LogRecord(record.offset(), record.timestampMillis(), value);
  }
}
