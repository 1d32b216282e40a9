package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.merge.FinishedWindows;
import dev.ridethrough.worker.merge.OperatorPlan;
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
      JobState job, FinishedWindows finished, OptionalLong backedTimeMillis, long nowEpochMillis) {
    long paneMillis = job.getPlan().estimatePaneMillis(job.getClosedTimeMillis());
    long closedMillis = job.getClosedTimeMillis();
    long startMillis =
        backedTimeMillis.orElse(job.isLive() ? closedMillis : findBackfillStartMillis(job));
    if (job.isLive() && startMillis < closedMillis - paneMillis - RECOVERY_DEADLINE_MILLIS) {
      startMillis = closedMillis;
    }
    long recentMillis =
        Math.max(1, (job.isLive() ? nowEpochMillis : startMillis) - RECOVERY_DEADLINE_MILLIS);
    for (OperatorPlan operator : finished.operators()) {
      WindowSpec window = operator.window();
      TimeRanges finishedEnds = finished.getEnds(operator.index());
      long endMillis = window.getFirstEnd(finishedEnds.findFirstAbsent(recentMillis) - 1);
      startMillis = Math.min(startMillis, job.getPlan().getPaneStart(endMillis - 1));
    }
    return Math.max(findEarliestStartMillis(job), startMillis);
  }

  /** Returns the start that leaves no unfinished window to replay. */
  static long findEarliestStartMillis(JobState job) {
    return Math.max(job.findUnfinishedStartMillis(), job.findInputFloorMillis());
  }

  /**
   * With a replay limit, returns the end of the last finished window, because earlier panes have
   * been read before. Without one, a single live scan of all panes is fastest.
   */
  private static long findBackfillStartMillis(JobState job) {
    long startMillis = 0;
    if (job.getPlan().recovery().maxReplayRowsPerSecond() != null) {
      for (int index = 0; index < job.getPlan().queries().size(); index++) {
        // The windows before an added query's start count as finished, but nobody has read them.
        TimeRanges ends =
            job.getFinishedEnds(index).intersectRanges(job.getPlan().getActiveEnds(index));
        if (ends.hasAny()) {
          startMillis = Math.max(startMillis, ends.ranges().getFirst().endMillis() - 1);
        }
      }
    }
    return Math.min(startMillis, job.getClosedTimeMillis());
  }
}
