package dev.ridethrough.worker.state.partition;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Drops the keys of finished windows from one partition's dictionaries, under one plan version. */
final class KeyCompactor {
  /** A shortage of memory would otherwise suspend the job, so a smaller gain is worth the pass. */
  private static final double MAX_KEPT_SHARE_AT_SHORTAGE = 0.75;

  private final List<AggregationState> aggregations;
  private final List<TimeRanges> aggregatedTimes;
  private final List<CompactionSchedule> schedules;

  KeyCompactor(JobPlan plan, List<AggregationState> aggregations) {
    this.aggregations = aggregations;
    aggregatedTimes =
        IntStream.range(0, aggregations.size()).mapToObj(plan::findAggregatedTimes).toList();
    schedules =
        IntStream.range(0, aggregations.size())
            .mapToObj(index -> new CompactionSchedule(plan, index))
            .toList();
  }

  /** Returns, for each aggregation, the panes that any of its queries needs. */
  List<TimeRanges> listAggregatedTimes() {
    return aggregatedTimes;
  }

  /**
   * Compacts the dictionaries that are due at a seal, and returns whether any key ID has changed.
   *
   * @param segmentsByAggregation every segment that will be used again
   */
  boolean compactKeys(
      long fromMillis,
      long sealedTimeMillis,
      boolean isLive,
      IntFunction<Stream<Segment>> segmentsByAggregation) {
    boolean hasRenumbered = false;
    for (int index = 0; index < aggregations.size(); index++) {
      AggregationState aggregation = aggregations.get(index);
      CompactionSchedule schedule = schedules.get(index);
      if (!schedule.isDue(
          fromMillis, sealedTimeMillis, isLive, aggregation.getAggregatedKeyCount())) {
        continue;
      }
      List<Segment> segments = segmentsByAggregation.apply(index).toList();
      if (!aggregatedTimes.get(index).containsTime(sealedTimeMillis)) {
        aggregation.resetWorkingSet();
      }
      hasRenumbered |= aggregation.compactKeys(segments);
      schedule.recordCompaction(aggregation.getAggregatedKeyCount());
    }
    return hasRenumbered;
  }

  /** As {@link #compactKeys}, for all dictionaries, when memory is short. */
  boolean compactAllKeys(IntFunction<Stream<Segment>> segmentsByAggregation) {
    boolean hasRenumbered = false;
    for (int index = 0; index < aggregations.size(); index++) {
      hasRenumbered |=
          aggregations
              .get(index)
              .compactKeys(segmentsByAggregation.apply(index).toList(), MAX_KEPT_SHARE_AT_SHORTAGE);
    }
    return hasRenumbered;
  }
}
