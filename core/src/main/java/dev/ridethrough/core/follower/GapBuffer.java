package dev.ridethrough.core.follower;

import dev.ridethrough.core.follower.SnapshotAssembler.Snapshot;
import dev.ridethrough.core.log.LogRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Retains the records after a gap until they contain a snapshot to which they can be applied. A
 * second cursor would instead wait for the fetch that is in flight.
 */
final class GapBuffer {
  private final Deque<LogRecord> records = new ArrayDeque<>();
  private SnapshotAssembler assembler = new SnapshotAssembler(0);

  /** Returns the snapshot that {@code record} completes, and drops the records before its base. */
  @Nullable Snapshot addRecord(LogRecord record, @Nullable SnapshotFragment fragment) {
    if (records.isEmpty() || record.offset() != records.getLast().offset() + 1) {
      records.clear();
      assembler = new SnapshotAssembler(record.offset());
    }
    records.add(record);
    Snapshot snapshot = fragment == null ? null : assembler.addFragment(fragment);
    if (snapshot != null) {
      records.removeIf(retained -> retained.offset() < snapshot.baseOffset());
    }
    return snapshot;
  }

  @Nullable LogRecord pollRecord() {
    return records.poll();
  }
}
