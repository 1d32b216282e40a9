package dev.ridethrough.simulator;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Fetches one replica's records with one timestamp, and returns them in a random order. */
final class SimulatedTimestampCursor implements LogCursor {
  private static final long RETRY_DELAY_MILLIS = 100;

  private final Scheduler scheduler;
  private final SimulatedBroker broker;
  private final SimulatedProcess<?> process;
  private final LogPartition partition;
  private final int replicaIndex;
  private final long timestampMillis;
  private final List<LogRecord> fetchedRecords = new ArrayList<>();
  private boolean hasFetched;
  private boolean isClosed;

  SimulatedTimestampCursor(
      Scheduler scheduler,
      SimulatedBroker broker,
      SimulatedProcess<?> process,
      LogPartition partition,
      int replicaIndex,
      long timestampMillis) {
    this.scheduler = scheduler;
    this.broker = broker;
    this.process = process;
    this.partition = partition;
    this.replicaIndex = replicaIndex;
    this.timestampMillis = timestampMillis;
    scheduler.scheduleMicros(broker.getConditions().drawLatencyMicros(scheduler), this::runFetch);
  }

  @Override
  public boolean mayHaveRecord() {
    return !fetchedRecords.isEmpty();
  }

  @Override
  public @Nullable LogRecord pollRecord() {
    return fetchedRecords.isEmpty()
        ? null
        : fetchedRecords.remove(scheduler.getRandom().nextInt(fetchedRecords.size()));
  }

  @Override
  public boolean hasReachedEnd() {
    return hasFetched && fetchedRecords.isEmpty();
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void runFetch() {
    if (isClosed || !process.isAlive()) {
      return;
    }

    StoredPartition stored = broker.findPartition(partition);
    if (stored == null
        || process.getLog().isReadBlocked(partition, Log.ReadClass.REPLAY)
        || !broker.isAvailable(partition)) {
      scheduler.scheduleMillis(RETRY_DELAY_MILLIS, this::runFetch);
      return;
    }

    Log.OffsetRange range = stored.getOffsetRange();
    for (long offset = range.startOffset(); offset < range.endOffset(); offset++) {
      LogRecord record = stored.getRecord(offset);
      if (record.timestampMillis() == timestampMillis
          && timestampMillis >= stored.getTrimTimeMillis()) {
        addRecord(record, stored.findDefect(replicaIndex, offset));
      }
    }
    hasFetched = true;
    process.requestStep(0);
  }

  private void addRecord(LogRecord record, @Nullable RecordDefect defect) {
    RandomGenerator random = scheduler.getRandom();
    byte[] value = record.value().clone();
    switch (defect) {
      case null -> {}
      case REORDERED -> {}
      case REPEATED -> fetchedRecords.add(record);
      case CORRUPT -> value[random.nextInt(value.length)] ^= (byte) random.nextInt(1, 256);
      case TRUNCATED -> value = Arrays.copyOf(value, random.nextInt(value.length));
      case SKIPPED -> {
        return;
      }
    }
    fetchedRecords.add(new LogRecord(record.offset(), timestampMillis, value));
  }
}
