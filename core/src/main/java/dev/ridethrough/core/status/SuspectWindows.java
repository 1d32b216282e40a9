package dev.ridethrough.core.status;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.OperatorCheckpoints;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;

/** The windows whose exact results may lack acknowledged rows, because of an earlier release. */
public final class SuspectWindows {
  private SuspectWindows() {}

  /** Returns the suspect windows of a query, as a set of {@link WindowEnds}. */
  public static TimeRanges findEnds(JobState job, int queryIndex) {
    JobPlan plan = job.getPlan();
    TimeRanges ends =
        WindowEnds.findOverlappingEnds(
            plan.queries().get(queryIndex).window(),
            Objects.requireNonNullElse(plan.history().suspectTimes(), TimeRanges.EMPTY));
    for (OperatorCheckpoints operator : job.getCheckpoints().listOperators()) {
      if (operator.key().queryIndexes().contains(queryIndex)) {
        ends = ends.addRanges(findEndsWithLateRows(plan, queryIndex, operator.legacyTimeMillis()));
      }
    }
    return ends.intersectRanges(plan.getActiveEnds(queryIndex));
  }

  /** Returns whether {@code checkpoint} may lack rows of an unfinished window of the query. */
  public static boolean mayLackRows(JobState job, int queryIndex, Checkpoint checkpoint) {
    return !checkpoint.storesAllLateRows()
        && !job.getFinishedEnds(queryIndex)
            .containsAll(findEndsWithLateRows(job.getPlan(), queryIndex, checkpoint.timeMillis()));
  }

  /** {@code isReported} takes a query's index and a range of its suspect windows. */
  public static Optional<JobProblem> findProblem(
      JobState job, BiPredicate<Integer, TimeRanges> isReported) {
    List<String> descriptions = new ArrayList<>();
    for (int index = 0; index < job.getPlan().queries().size(); index++) {
      WindowSpec window = job.getPlan().queries().get(index).window();
      for (TimeRange ends : findEnds(job, index).ranges()) {
        if (isReported.test(index, new TimeRanges(List.of(ends)))) {
          descriptions.add(
              "query=%s with window_end from %s to %s"
                  .formatted(
                      job.getPlan().queries().get(index).name(),
                      Instant.ofEpochMilli(window.getFirstEnd(ends.startMillis() - 1)),
                      Instant.ofEpochMilli(ends.endMillis() - 1)));
        }
      }
    }
    return descriptions.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new JobProblem(
                JobProblem.Code.SUSPECT_WINDOWS,
                "an earlier release may have lost acknowledged records, so these exact results may"
                    + " be too low: "
                    + String.join("; ", descriptions),
                "send the records of those windows to a new job; this problem ends when their"
                    + " results expire"));
  }

  /**
   * Returns the windows that may have late rows by {@code timeMillis} without allowed lateness.
   * Those are the first hopping windows of an added query, whose slides end no window.
   */
  private static TimeRanges findEndsWithLateRows(JobPlan plan, int queryIndex, long timeMillis) {
    WindowSpec window = plan.queries().get(queryIndex).window();
    long afterEndMillis = plan.history().lifetimes().get(queryIndex).afterEndMillis();
    boolean hasSplitPanes =
        plan.history().epochs().stream()
            .anyMatch(epoch -> epoch.splitPaneMillis() != null && epoch.fromMillis() < timeMillis);
    if (!window.isHopping() || !hasSplitPanes || afterEndMillis == 0) {
      return TimeRanges.EMPTY;
    }
    long startMillis = window.getStart(window.getFirstEnd(afterEndMillis));
    LatenessPlan lateness = plan.source().lateness();
    return lateness != null && lateness.findEnabledAtMillis() <= startMillis
        ? TimeRanges.EMPTY
        : WindowEnds.findOverlappingEnds(
                window,
                TimeRanges.of(
                    startMillis,
                    Math.min(afterEndMillis, window.getSliceStart(Math.max(0, timeMillis - 1)))))
            .intersectRanges(plan.getActiveEnds(queryIndex));
  }
}
