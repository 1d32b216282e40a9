package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.approximation.SelfContainedBackup;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.KeySlots;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A restored {@link SelfContainedBackup} whose {@link KeyPane} has not been sealed. Its slice has
 * an empty approximate part for it, so that replay can already repair its panes. Until the part is
 * filled or repaired, no partial or backup may include it.
 */
final class PendingSlice {
  @SuppressWarnings("ArrayRecordComponent")
  private record Backup(TimeRanges panes, KeyPane keyPane, byte[] bytes, Segment part) {}

  private final AggregationState aggregation;
  private final int aggregationIndex;
  private @Nullable Backup backup;

  PendingSlice(AggregationState aggregation) {
    this.aggregation = aggregation;
    aggregationIndex = aggregation.getSchema().aggregationIndex();
  }

  /** Returns the panes that count as known although their part is still empty. */
  TimeRanges getPanes() {
    return backup == null || backup.part.isReleased() ? TimeRanges.EMPTY : backup.panes;
  }

  /**
   * Returns {@link #getPanes} if the key pane is among {@code knownPanes}, and so cannot follow.
   */
  TimeRanges findUnusablePanes(TimeRanges knownPanes) {
    return backup != null && knownPanes.containsTime(backup.keyPane.startMillis())
        ? getPanes()
        : TimeRanges.EMPTY;
  }

  Segment createPart() {
    return new Segment(
        aggregation, new KeySlots(aggregation.getSchema().measureKinds()), false, true);
  }

  void setBackup(TimeRanges panes, KeyPane keyPane, byte[] bytes, Segment part) {
    backup = new Backup(panes, keyPane, bytes, part);
  }

  /** Returns the backup's rows in a new segment, or null unless {@code pane} has their keys. */
  @Nullable Segment decodeRows(Pane pane) {
    return backup != null
            && !backup.part.isReleased()
            && pane.getStartMillis() == backup.keyPane.startMillis()
            && pane.getRowCount() >= backup.keyPane.minRowCount()
        ? SelfContainedBackup.decodeBackup(
            aggregation, backup.bytes, pane.getSegment(aggregationIndex))
        : null;
  }

  /** Fills the part, which is in {@code tree}, if its key pane is among {@code sealedPanes}. */
  void fillPart(List<Pane> sealedPanes, SliceTree tree) {
    for (Pane pane : sealedPanes) {
      if (decodeRows(pane) instanceof Segment rows) {
        tree.openSlice(pane.getStartMillis());
        Objects.requireNonNull(backup).part.moveSegment(rows);
        backup = null;
      }
    }
  }

  long getRetainedBytes() {
    return backup == null ? 0 : backup.bytes.length;
  }
}
