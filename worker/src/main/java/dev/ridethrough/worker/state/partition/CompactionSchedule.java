package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.plan.WindowSpec;
import java.util.Comparator;

/**
 * Decides when one aggregation drops the keys of finished windows: when its longest window is full
 * and not yet released, so that the keys of that window count as alive.
 */
final class CompactionSchedule {
  private static final long MIN_PERIOD_MILLIS = 60_000;

  private final WindowSpec window;
  private final long periodSliceCount;

  /** The key count after the previous compaction, or at the first period's end in replay. */
  private int baselineKeyCount;

  CompactionSchedule(JobPlan plan, int aggregationIndex) {
    window =
        plan.listCurrentQueryIndexes().stream()
            .map(plan.queries()::get)
            .filter(query -> query.readsAggregation(aggregationIndex))
            .map(QueryPlan::window)
            .max(Comparator.comparingLong(WindowSpec::sizeMillis))
            .orElseGet(() -> new SlidingWindow(MIN_PERIOD_MILLIS, MIN_PERIOD_MILLIS));
    periodSliceCount =
        Math.ceilDiv(MIN_PERIOD_MILLIS, window.sizeMillis()) * window.getSliceCount();
  }

  /**
   * Returns whether to compact at a seal from {@code fromMillis} to {@code toMillis}. Replay waits
   * until the dictionary has doubled, as the restored keys of a takeover are not alive at first.
   */
  boolean isDue(long fromMillis, long toMillis, boolean isLive, int keyCount) {
    if (window.getSliceIndex(fromMillis) / periodSliceCount
        == window.getSliceIndex(toMillis) / periodSliceCount) {
      return false;
    }
    baselineKeyCount = baselineKeyCount == 0 ? keyCount : baselineKeyCount;
    return isLive || keyCount / 2 > baselineKeyCount;
  }

  void recordCompaction(int keyCount) {
    baselineKeyCount = keyCount;
  }
}
