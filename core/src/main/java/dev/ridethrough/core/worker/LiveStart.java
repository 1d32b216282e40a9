package dev.ridethrough.core.worker;

import dev.ridethrough.core.cluster.JobState;
import dev.ridethrough.core.merge.OperatorPlan;
import dev.ridethrough.core.merge.WindowEnds;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import java.util.List;
import java.util.OptionalLong;

/** Chooses the event time at which live processing of a partition starts. Replay does the rest. */
final class LiveStart {
  /** A window that ended longer ago than this will miss its deadline, and is left to replay. */
  private static final long RECOVERY_DEADLINE_MILLIS = 12_000;

  private LiveStart() {}

  /**
   * Returns a pane boundary. Any choice gives the same results; a good one gives them sooner.
   *
   * @param backedTimeMillis the previous primary's position, if this worker holds its backups
   */
  static long chooseStartMillis(
      JobState job,
      List<OperatorPlan> operators,
      OptionalLong backedTimeMillis,
      long nowEpochMillis) {
    long paneMillis = job.getPlan().paneMillis();
    long closedMillis = job.getClosedTimeMillis();
    long startMillis = backedTimeMillis.orElse(job.isLive() ? closedMillis : 0);
    if (job.isLive() && startMillis < closedMillis - paneMillis - RECOVERY_DEADLINE_MILLIS) {
      startMillis = closedMillis;
    }
    long recentMillis =
        Math.max(1, (job.isLive() ? nowEpochMillis : startMillis) - RECOVERY_DEADLINE_MILLIS);
    long floorMillis = Long.MAX_VALUE;
    for (OperatorPlan operator : operators) {
      WindowSpec window = operator.window();
      TimeRanges finishedEnds = operator.getFinishedEnds(job);
      floorMillis =
          Math.min(
              floorMillis,
              WindowEnds.findFirstAbsentEnd(window, finishedEnds) - window.sizeMillis());
      long endMillis = window.getFirstEnd(finishedEnds.findFirstAbsent(recentMillis) - 1);
      startMillis = Math.min(startMillis, endMillis - paneMillis);
    }
    return Math.max(Math.max(0, floorMillis), startMillis);
  }
}
