package dev.ridethrough.worker.merge;

import dev.ridethrough.core.merge.WindowPartial;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.partial.PartialMerger;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Function;

/**
 * Windows of one operator that every input of a merger has answered.
 *
 * @param windows the windows in {@code ends} that have rows, by their end
 */
record MergedBatch(TimeRanges ends, boolean exact, NavigableMap<Long, Window> windows) {
  private static final long REDUCTION_OVERHEAD_BYTES = 1_024;

  /** A merger for each of the operator's reductions. */
  record Window(long closedAtMillis, List<PartialMerger> reductions, long byteCount) {
    Window(long closedAtMillis, List<PartialMerger> reductions) {
      this(closedAtMillis, reductions, countBytes(reductions));
    }
  }

  List<WindowPartial> encodePartials() {
    return encodePartials(PartialMerger::encodePartial);
  }

  List<WindowPartial> encodePartials(Function<PartialMerger, byte[]> encoder) {
    List<WindowPartial> partials = new ArrayList<>();
    windows.forEach(
        (endMillis, window) ->
            partials.add(
                new WindowPartial(
                    endMillis,
                    window.closedAtMillis(),
                    window.reductions().stream().map(encoder).toList())));
    return partials;
  }

  static long countBytes(List<PartialMerger> reductions) {
    return reductions.stream()
        .mapToLong(reduction -> REDUCTION_OVERHEAD_BYTES + reduction.getRetainedBytes())
        .sum();
  }
}
