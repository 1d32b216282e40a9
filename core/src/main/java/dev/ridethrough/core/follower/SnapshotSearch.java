package dev.ridethrough.core.follower;

import dev.ridethrough.core.follower.SnapshotAssembler.Snapshot;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest complete snapshot whose base is at least {@code minBaseOffset}. The log is read
 * forwards only, so the search reads a suffix, and quadruples it until it holds such a snapshot or
 * is the whole log.
 */
final class SnapshotSearch {
  private static final long FIRST_SUFFIX_RECORDS = 64;

  private final Log log;
  private final LogPartition partition;
  private final StateMachine<?> machine;
  private final SnapshotAssembler assembler;
  private Log.OffsetRange range = new Log.OffsetRange(0, 0);
  private long suffixRecords = FIRST_SUFFIX_RECORDS;
  private @Nullable LogCursor cursor;
  private @Nullable Snapshot snapshot;
  private boolean done;

  SnapshotSearch(Log log, LogPartition partition, StateMachine<?> machine, long minBaseOffset) {
    this.log = log;
    this.partition = partition;
    this.machine = machine;
    assembler = new SnapshotAssembler(minBaseOffset);
    log.getOffsetRange(partition, Callback.of(this::handleRange, _ -> done = true));
  }

  boolean isDone() {
    return done;
  }

  @Nullable Snapshot findSnapshot() {
    return snapshot;
  }

  /** Reads one record, and returns whether there was one. */
  boolean readRecord() {
    LogRecord record = cursor == null ? null : cursor.pollRecord();
    if (record == null) {
      return false;
    }
    SnapshotFragment fragment = machine.decodeFragment(record);
    if (fragment != null && fragment.baseOffset() >= range.startOffset()) {
      Snapshot completed = assembler.addFragment(fragment);
      snapshot = completed == null ? snapshot : completed;
    }
    if (record.offset() + 1 >= range.endOffset()) {
      close();
      if (snapshot == null && range.endOffset() - suffixRecords > range.startOffset()) {
        suffixRecords *= 4;
        done = false;
        openSuffix();
      }
    }
    return true;
  }

  void close() {
    done = true;
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }

  private void handleRange(Log.OffsetRange offsetRange) {
    range = offsetRange;
    done |= range.startOffset() >= range.endOffset();
    if (!done) {
      openSuffix();
    }
  }

  private void openSuffix() {
    long offset = Math.max(range.startOffset(), range.endOffset() - suffixRecords);
    cursor = log.openCursor(partition, offset, Log.ReadClass.REPLAY);
  }
}
