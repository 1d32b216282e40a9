package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.Objects;
import java.util.function.Supplier;

/** Describes the slices of one {@link WindowOperator} for backups. */
record SliceDescriber(
    WindowSpec window,
    SliceTree tree,
    LateSlices lateSlices,
    PendingSlice pending,
    Supplier<TimeRanges> knownPanes) {

  /** Returns false if it lacks the rows of a {@link PendingSlice}. */
  boolean isRestorable(SliceContent slice) {
    return !slice.panes().containsAny(pending.getPanes());
  }

  SliceContent describeSlice(long startMillis, TimeRanges backupPanes) {
    SliceLayout layout = tree.getLayout();
    Slice slice = Objects.requireNonNull(tree.getSlices().get(startMillis));
    Long previousMillis = tree.getSlices().lowerKey(startMillis);
    long gapStartMillis = previousMillis == null ? 0 : layout.findEnd(previousMillis);
    TimeRanges panes =
        knownPanes
            .get()
            .intersectRanges(TimeRanges.of(startMillis, layout.findEnd(startMillis)))
            .addRanges(backupPanes.intersectRanges(TimeRanges.of(gapStartMillis, startMillis)));
    return new SliceContent(
        startMillis,
        panes,
        slice.listValueSegments(),
        slice.getLossCount(),
        lateSlices.getOpenWindowRows().streamRows(panes).toList());
  }
}
