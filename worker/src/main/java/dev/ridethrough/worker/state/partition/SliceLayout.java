package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;

/**
 * The boundaries of the slices that hold an operator's rows. Each window end is one. But the
 * windows of a cumulative period have one start, so an end inside it separates rows only while its
 * own window is needed. Removing such boundaries keeps the memory independent of the step count.
 */
final class SliceLayout {
  private final WindowSpec window;
  private TimeRanges removedEnds = TimeRanges.EMPTY;

  SliceLayout(WindowSpec window) {
    this.window = window;
  }

  /** Removes the boundaries at {@code ends}, and returns those that it had not removed before. */
  TimeRanges removeBoundaries(TimeRanges ends) {
    if (!window.isCumulative()) {
      return TimeRanges.EMPTY;
    }
    TimeRanges newEnds = ends.subtractRanges(removedEnds);
    removedEnds = removedEnds.addRanges(newEnds);
    return newEnds;
  }

  /** Restores the boundaries at {@code ends}. No slice with rows may span one of them. */
  void restoreBoundaries(TimeRanges ends) {
    removedEnds = removedEnds.subtractRanges(ends);
  }

  /** Returns the cumulative windows that end between the panes from {@code startMillis} on. */
  TimeRanges findInnerEnds(long startMillis, TimeRanges panes) {
    List<TimeRange> ranges = panes.subtractRanges(TimeRanges.of(0, startMillis)).ranges();
    return ranges.isEmpty() || !window.isCumulative()
        ? TimeRanges.EMPTY
        : WindowEnds.findContainedEnds(
            window,
            TimeRanges.of(ranges.getFirst().startMillis() + 1, ranges.getLast().endMillis()));
  }

  /** Extends {@code panes} to whole slices. */
  TimeRanges alignRanges(TimeRanges panes) {
    return TimeRanges.computeUnion(
        panes.ranges().stream()
            .map(
                range ->
                    TimeRanges.of(findStart(range.startMillis()), findEnd(range.endMillis() - 1))));
  }

  /** Returns the start of the slice that contains {@code timeMillis}. */
  long findStart(long timeMillis) {
    long startMillis = window.getSliceStart(timeMillis);
    for (TimeRange removed : removedEnds.ranges()) {
      if (removed.startMillis() <= startMillis && startMillis < removed.endMillis()) {
        return Math.max(
            window.getFirstPaneStart(window.getFirstEnd(timeMillis)),
            window.getSliceStart(removed.startMillis() - 1));
      }
    }
    return startMillis;
  }

  /** Returns the end of the slice that contains {@code timeMillis}. */
  long findEnd(long timeMillis) {
    long endMillis = window.getFirstEnd(timeMillis);
    long keptMillis = removedEnds.findFirstAbsent(endMillis);
    return keptMillis == endMillis
        ? endMillis
        : window.getFirstEnd(Math.min(keptMillis, window.getLastEnd(timeMillis)) - 1);
  }
}
