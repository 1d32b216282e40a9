package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;

/**
 * Merges the cached steps of a cumulative window that are not final, so that a revision needs
 * memory for its keys and not for each step. A merged step that becomes outdated is read again.
 */
final class StepMerger {
  private final WindowSpec window;
  private final SliceTree cache;

  /** The windows that are not final, and that the cache cannot compute any more. */
  private TimeRanges mergedEnds = TimeRanges.EMPTY;

  StepMerger(WindowSpec window, SliceTree cache) {
    this.window = window;
    this.cache = cache;
  }

  /** Merges the oldest two slices between which none of {@code pendingEnds} lies, if any. */
  boolean mergeOldestSlices(TimeRanges pendingEnds) {
    if (!window.isCumulative()) {
      return false;
    }
    long previousMillis = -1;
    for (long startMillis : cache.getSlices().keySet()) {
      if (previousMillis >= 0 && startMillis < window.getLastEnd(previousMillis)) {
        TimeRanges ends = TimeRanges.of(previousMillis + 1, startMillis + 1);
        if (!pendingEnds.containsAny(ends)) {
          mergedEnds = mergedEnds.addRanges(ends);
          cache.mergeSlices(ends);
          return true;
        }
      }
      previousMillis = startMillis;
    }
    return false;
  }

  /** Returns the panes of the merged slices inside which one of {@code pendingEnds} lies. */
  TimeRanges findOutdatedPanes(TimeRanges pendingEnds) {
    TimeRanges ends = mergedEnds.intersectRanges(pendingEnds);
    return cache.getLayout().alignRanges(ends.hasAny() ? WindowEnds.getPanes(window, ends) : ends);
  }

  /** Separates the steps of {@code panes} again, whose slices must have been removed. */
  void separateSteps(TimeRanges panes) {
    TimeRanges ends =
        TimeRanges.computeUnion(
            panes.ranges().stream()
                .map(range -> TimeRanges.of(range.startMillis() + 1, range.endMillis() + 1)));
    cache.getLayout().restoreBoundaries(ends);
    mergedEnds = mergedEnds.subtractRanges(ends);
  }

  /** Merges the slices around {@code finalEnds} for good. */
  void mergeFinalSteps(TimeRanges finalEnds) {
    mergedEnds = mergedEnds.subtractRanges(finalEnds);
    cache.mergeSlices(finalEnds);
  }
}
