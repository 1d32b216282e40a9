package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.HistoryPosition;
import dev.ridethrough.core.node.Callback;
import org.jspecify.annotations.Nullable;

/** Appends a {@link Checkpoint} every second in which the store has taken entries. */
final class CheckpointWriter {
  private static final long INTERVAL_MILLIS = 1_000;

  private final SegmentTable segments;
  private final SegmentWriter writer;
  private final StoreCoordinator coordinator;
  private @Nullable StoredEntry coveredEntry;
  private long nextStartMillis = Long.MIN_VALUE;
  private boolean isInProgress;

  CheckpointWriter(SegmentTable segments, SegmentWriter writer, StoreCoordinator coordinator) {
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
        Callback.of(position -> appendCheckpoint(position, lastEntry), _ -> isInProgress = false));
  }

  private void appendCheckpoint(HistoryPosition position, StoredEntry lastEntry) {
    writer.appendCheckpoint(
        new Checkpoint(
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
