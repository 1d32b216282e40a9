package dev.ridethrough.core.merge;

import dev.ridethrough.core.operator.PartialMerger;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.NavigableMap;

/**
 * Windows of one operator that every input of a merger has answered.
 *
 * @param windows the windows in {@code ends} that have rows, by their end
 */
record MergedBatch(TimeRanges ends, boolean exact, NavigableMap<Long, Window> windows) {
  /** A merger for each of the operator's reductions. */
  record Window(long closedAtMillis, List<PartialMerger> reductions) {}
}
