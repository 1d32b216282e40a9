package dev.ridethrough.simulation.environment;

import dev.ridethrough.core.log.Log.OffsetRange;
import dev.ridethrough.core.log.LogRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The durable records of one log partition. Trimmed records stay, for stale leaders and checks. */
public final class StoredPartition {
  private final boolean usesAppendTime;
  private final List<LogRecord> records = new ArrayList<>();
  private List<Runnable> appendWaiters = new ArrayList<>();
  private long startOffset;
  private long retainedBytes;

  StoredPartition(boolean usesAppendTime) {
    this.usesAppendTime = usesAppendTime;
  }

  public OffsetRange getOffsetRange() {
    return new OffsetRange(startOffset, records.size());
  }

  public LogRecord getRecord(long offset) {
    return records.get((int) offset);
  }

  /** Stores a record at its own offset, and treats any gap before it as trimmed. */
  public void restoreRecord(LogRecord record) {
    if (record.offset() > records.size()) {
      records.addAll(Collections.nCopies((int) record.offset() - records.size(), record));
      startOffset = record.offset();
    }
    records.add(record);
    retainedBytes += record.value().length;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  LogRecord appendRecord(long timestampMillis, long appendTimeMillis, byte[] value) {
    LogRecord record =
        new LogRecord(records.size(), usesAppendTime ? appendTimeMillis : timestampMillis, value);
    records.add(record);
    retainedBytes += value.length;
    List<Runnable> waiters = appendWaiters;
    appendWaiters = new ArrayList<>();
    waiters.forEach(Runnable::run);
    return record;
  }

  /** Runs {@code action} once, at the next append. */
  void awaitAppend(Runnable action) {
    appendWaiters.add(action);
  }

  long trimBefore(long offset) {
    if (offset > records.size()) {
      throw new IllegalArgumentException(
          "trim offset=%d exceeds endOffset=%d".formatted(offset, records.size()));
    }
    for (; startOffset < offset; startOffset++) {
      retainedBytes -= getRecord(startOffset).value().length;
    }
    return startOffset;
  }
}
