package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.commit.UnreleasedInput;
import java.util.List;
import java.util.stream.IntStream;

/** Counts, from above, the windows of a job's input that its index does not know as finished. */
final class UnfinishedWindows {
  private final JobPlan plan;
  private final long blockCount;
  private final List<TimeRanges> endsByQuery;

  UnfinishedWindows(JobResults job, UnreleasedInput input) {
    plan = job.getPlan();
    blockCount = input.blockCount();
    endsByQuery =
        IntStream.range(0, plan.queries().size())
            .mapToObj(queryIndex -> findEnds(job, queryIndex, input))
            .toList();
  }

  static TimeRanges findEnds(JobResults job, int queryIndex, UnreleasedInput input) {
    WindowSpec window = job.getPlan().queries().get(queryIndex).window();
    return WindowEnds.findOverlappingEnds(window, input.panes())
        .subtractRanges(job.getQuery(queryIndex).getFinishedEnds())
        .intersectRanges(job.getPlan().getActiveEnds(queryIndex));
  }

  long countWindows(int queryIndex) {
    return countEnds(queryIndex, endsByQuery.get(queryIndex));
  }

  /** Counts the windows with {@code afterMillis < end <= untilMillis}. */
  long countWindows(int queryIndex, long afterMillis, long untilMillis) {
    TimeRanges times = TimeRanges.of(afterMillis + 1, untilMillis + 1);
    return countEnds(queryIndex, endsByQuery.get(queryIndex).intersectRanges(times));
  }

  /**
   * Returns the index size of all queries' windows with {@code afterMillis < end <= untilMillis}.
   */
  long computeIndexBytes(long afterMillis, long untilMillis) {
    return JobResults.WINDOW_INDEX_BYTES
        * IntStream.range(0, endsByQuery.size())
            .mapToLong(queryIndex -> countWindows(queryIndex, afterMillis, untilMillis))
            .sum();
  }

  /** The panes of a sparse batch are only known by their span, so its blocks bound them too. */
  private long countEnds(int queryIndex, TimeRanges ends) {
    WindowSpec window = plan.queries().get(queryIndex).window();
    return Math.min(blockCount * window.getSliceCount(), WindowEnds.countWindows(window, ends));
  }
}
