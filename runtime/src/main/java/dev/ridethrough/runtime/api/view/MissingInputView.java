package dev.ridethrough.runtime.api.view;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * Event times {@code [from, to)} in which acknowledged blocks of {@code partitions} are on no
 * replica.
 */
record MissingInputView(Instant from, Instant to, List<Integer> partitions) {
  static List<MissingInputView> listRanges(JobState job) {
    return job.findLostPanes().ranges().stream().map(range -> describeRange(job, range)).toList();
  }

  private static MissingInputView describeRange(JobState job, TimeRange range) {
    TimeRanges panes = TimeRanges.of(range.startMillis(), range.endMillis());
    return new MissingInputView(
        Instant.ofEpochMilli(range.startMillis()),
        Instant.ofEpochMilli(range.endMillis()),
        job.getLostPanesByPartition().entrySet().stream()
            .filter(entry -> entry.getValue().intersectRanges(panes).hasAny())
            .map(Map.Entry::getKey)
            .toList());
  }
}
