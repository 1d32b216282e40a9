package dev.ridethrough.simulation.environment;

import dev.ridethrough.core.log.Log.OffsetRange;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Fetches a random number of records at a time, and fetches again once they are consumed. */
final class SimulatedCursor implements LogCursor {
  private static final int MAX_FETCH_RECORD_COUNT = 64;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long MAX_STALE_LEADER_MILLIS = 1_500;

  private final Scheduler scheduler;
  private final SimulatedBroker broker;
  private final SimulatedProcess<?> process;
  private final LogPartition partition;
  private final BooleanSupplier isBlocked;
  private final Queue<LogRecord> fetchedRecords = new ArrayDeque<>();
  private long nextOffset;
  private boolean closed;

  SimulatedCursor(
      Scheduler scheduler,
      SimulatedBroker broker,
      SimulatedProcess<?> process,
      LogPartition partition,
      long offset,
      BooleanSupplier isBlocked) {
    this.scheduler = scheduler;
    this.broker = broker;
    this.process = process;
    this.partition = partition;
    this.isBlocked = isBlocked;
    nextOffset = offset;
    scheduleFetch();
  }

  @Override
  public @Nullable LogRecord pollRecord() {
    LogRecord record = fetchedRecords.poll();
    if (record != null && fetchedRecords.isEmpty()) {
      scheduleFetch();
    }
    return record;
  }

  @Override
  public void close() {
    closed = true;
    fetchedRecords.clear();
  }

  private void scheduleFetch() {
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
    nextOffset = Math.max(nextOffset, range.startOffset());
    if (nextOffset >= range.endOffset()) {
      stored.awaitAppend(this::scheduleFetch);
      return;
    }
    long recordCount = 1 + scheduler.getRandom().nextInt(MAX_FETCH_RECORD_COUNT);
    long endOffset = Math.min(range.endOffset(), nextOffset + recordCount);
    for (; nextOffset < endOffset; nextOffset++) {
      fetchedRecords.add(stored.getRecord(nextOffset));
    }
    process.requestStep(0);
  }
}
