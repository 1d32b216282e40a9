package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.MergerId;
import java.util.HashMap;
import java.util.Map;

/** Counts the bytes of a {@link PartialOutbox} by the classes that flow control limits. */
final class OutboxUsage {
  private final Map<Integer, Long> excessBytesByPartition = new HashMap<>();
  private final Map<MergerId, Long> bytesByMerger = new HashMap<>();
  private long retainedBytes;
  private long mergedBytes;
  private long revisionBytes;

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the part of the retained bytes that this worker's mergers have added. */
  long getMergedBytes() {
    return mergedBytes;
  }

  /** Returns the part of the retained bytes that {@code merger} has added. */
  long getMergedBytes(MergerId merger) {
    return bytesByMerger.getOrDefault(merger, 0L);
  }

  /** Returns the part of the retained bytes that belongs to revisions. */
  long getRevisionBytes() {
    return revisionBytes;
  }

  long getExcessRevisionBytes(int partition) {
    return excessBytesByPartition.getOrDefault(partition, 0L);
  }

  void addEntry(OutboxEntry entry) {
    addBytes(entry, entry.byteCount);
  }

  void removeEntry(OutboxEntry entry) {
    addBytes(entry, -entry.byteCount);
  }

  private void addBytes(OutboxEntry entry, long byteCount) {
    retainedBytes += byteCount;
    revisionBytes += entry.batch.round() == 0 ? 0 : byteCount;
    if (entry.source != null) {
      mergedBytes += byteCount;
      bytesByMerger.merge(entry.source, byteCount, Long::sum);
    }
    if (entry.exceedsRevisionLimit) {
      excessBytesByPartition.merge(entry.batch.getFirstInput(), byteCount, Long::sum);
    }
  }
}
