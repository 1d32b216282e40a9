package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.plan.WindowEnds;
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

  /**
   * Returns false if {@link WindowOperator#restoreSlice} would refuse it until further windows are
   * finished, or if it lacks the rows of a {@link PendingSlice}.
   */
  boolean isRestorable(SliceContent slice, TimeRanges finishedEnds) {
    if (slice.panes().containsAny(pending.getPanes())) {
      return false;
    }
    return !window.isCumulative()
        || slice.panes().ranges().stream()
            .allMatch(
                range ->
                    finishedEnds.containsAll(
                        WindowEnds.findContainedEnds(
                            window, TimeRanges.of(slice.startMillis() + 1, range.endMillis()))));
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
