package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.HistoryPosition;
import dev.ridethrough.core.node.Callback;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Appends a {@link RaftPositionMarker} every second in which the store has taken entries. */
final class RaftPositionMarkerWriter {
  private static final long INTERVAL_MILLIS = 1_000;

  private final SegmentTable segments;
  private final SegmentWriter writer;
  private final StoreCoordinator coordinator;
  private @Nullable StoredEntry coveredEntry;
  private long nextStartMillis = Long.MIN_VALUE;
  private boolean isInProgress;

  RaftPositionMarkerWriter(
      SegmentTable segments, SegmentWriter writer, StoreCoordinator coordinator) {
    this.segments = segments;
    this.writer = writer;
    this.coordinator = coordinator;
  }

  void doWork(long nowMillis) {
    StoredEntry lastEntry = writer.findLastEntry();
    if (isInProgress
        || nowMillis < nextStartMillis
        || lastEntry == null
        || lastEntry.equals(coveredEntry)) {
      return;
    }
    isInProgress = true;
    nextStartMillis = nowMillis + INTERVAL_MILLIS;
    coordinator.readPosition(
        Callback.of(
            position -> appendPositionMarker(position, lastEntry), _ -> isInProgress = false));
  }

  /** Returns whether a synced marker covers {@code entry}, which this run has written. */
  boolean isCovered(StoredEntry entry) {
    return coveredEntry != null
        && Comparator.comparingLong((StoredEntry each) -> each.segment().file.number())
                .thenComparingInt(StoredEntry::position)
                .compare(coveredEntry, entry)
            >= 0;
  }

  private void appendPositionMarker(HistoryPosition position, StoredEntry lastEntry) {
    writer.appendPositionMarker(
        new RaftPositionMarker(
            position,
            segments.getFirstOwnNumber(),
            lastEntry.segment().file.number(),
            lastEntry.position() + lastEntry.header().byteCount()),
        isSynced -> {
          isInProgress = false;
          coveredEntry = isSynced ? lastEntry : coveredEntry;
        });
  }
}
