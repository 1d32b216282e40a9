package dev.ridethrough.broker.store;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The state of one segment file. Only {@link #file} may be used off the event loop. */
final class StoreSegment {
  final SegmentFile file;

  /** The entries that are not synced yet, by position. */
  final Map<Integer, Entry> unsyncedEntries = new TreeMap<>();

  /** The dead segment whose file the first write takes over. */
  @Nullable SegmentFile reusedFile;

  /**
   * The last entry that a compaction of this segment has written, if it has moved a manifest or
   * notice.
   */
  @Nullable StoredEntry lastMovedEntry;

  int syncedBytes;

  /** Manifests and notices from this position on may follow from discarded ledger entries. */
  int confirmedBytes = Integer.MAX_VALUE;

  /** The size of the entries that the index locates here. */
  long liveBytes;

  /** Whether no write is in progress or will follow. */
  boolean isSealed;

  /** Intact entries may then follow the synced bytes, and a later scan may adopt them. */
  boolean hasFailedWrite;

  /** Whether it may hold intact entries that the index lacks, so that it must not be deleted. */
  boolean needsScan;

  /** Whether it is from an earlier run, and this process has yet to scan it. */
  boolean needsVerification;

  /** The bytes that the latest scan found to belong to no intact entry. */
  int damagedBytes;

  long scrubTimeMillis = Long.MIN_VALUE;
  long scrubIntervalMillis;
  long compactionTimeMillis = Long.MAX_VALUE;

  StoreSegment(SegmentFile file) {
    this.file = file;
  }
}
