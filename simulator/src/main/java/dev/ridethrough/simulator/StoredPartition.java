package dev.ridethrough.simulator;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log.OffsetRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The durable records of one log partition, and the defects of each replica's copies. Trimmed
 * records stay, for stale leaders and checks.
 */
public final class StoredPartition {
  public static final int REPLICA_COUNT = 3;

  /** The replica that a cursor reads on its first attempt. */
  public static final int LEADER_INDEX = 0;

  private record Copy(int replicaIndex, long offset) {}

  private final Map<Copy, RecordDefect> defects = new HashMap<>();
  private final boolean usesAppendTime;
  private final List<LogRecord> records = new ArrayList<>();
  private List<Runnable> appendWaiters = new ArrayList<>();
  private long startOffset;
  private long retainedBytes;
  private long trimTimeMillis;
  private boolean wasTruncated;

  StoredPartition(boolean usesAppendTime) {
    this.usesAppendTime = usesAppendTime;
  }

  public OffsetRange getOffsetRange() {
    return new OffsetRange(startOffset, records.size());
  }

  /** Returns the time before which a block store has deleted all records, in any position. */
  public long getTrimTimeMillis() {
    return trimTimeMillis;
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

  public void setDefect(int replicaIndex, long offset, RecordDefect defect) {
    defects.put(new Copy(replicaIndex, offset), defect);
  }

  /** Removes the defects of one replica. Cursors that have passed a record do not receive it. */
  public void repairReplica(int replicaIndex) {
    defects.keySet().removeIf(copy -> copy.replicaIndex() == replicaIndex);
  }

  public long countIntactCopies(long offset) {
    return IntStream.range(0, REPLICA_COUNT)
        .filter(replicaIndex -> findDefect(replicaIndex, offset) == null)
        .count();
  }

  /** Deletes the records from {@code offset} on from all replicas. Appends reuse their offsets. */
  public void truncateTail(long offset) {
    wasTruncated = true;
    while (records.size() > offset) {
      LogRecord record = records.removeLast();
      retainedBytes -= record.offset() < startOffset ? 0 : record.byteCount();
    }
    startOffset = Math.min(startOffset, offset);
  }

  /** Returns whether {@code offset} is beyond the end because of a truncation. */
  boolean isTruncatedBefore(long offset) {
    return wasTruncated && offset > records.size();
  }

  @Nullable RecordDefect findDefect(int replicaIndex, long offset) {
    return defects.get(new Copy(replicaIndex, offset));
  }

  public long getRetainedBytes() {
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

  /**
   * Trims the records that precede the first one with a timestamp of at least {@code timeMillis}.
   */
  long trimBeforeTime(long timeMillis) {
    trimTimeMillis = Math.max(trimTimeMillis, timeMillis);
    while (startOffset < records.size() && getRecord(startOffset).timestampMillis() < timeMillis) {
      trimBefore(startOffset + 1);
    }
    return trimTimeMillis;
  }

  public long trimBefore(long offset) {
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
