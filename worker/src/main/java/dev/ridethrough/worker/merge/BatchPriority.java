package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.merge.PartialBatch;

/**
 * The flow control class of a batch, which senders and mergers both derive from the control topic.
 * See {@code journal/merge-flow-control.md}.
 */
enum BatchPriority {
  /**
   * It answers its operator's oldest unfinished window, or its oldest revision. No limit applies,
   * so that window always finishes, and its memory is then released throughout the tree.
   */
  OLDEST,

  /** It answers a window of a live job that is, or recently was, its operator's newest. */
  CURRENT,

  BACKLOG;

  private static final long CURRENT_PERIOD_MILLIS = 12_000;

  static BatchPriority classifyBatch(PartialBatch batch, JobState job, FinishedWindows finished) {
    OperatorPlan operator = finished.operators().get(batch.operatorIndex());
    if (batch.round() > 0) {
      RevisionRound unblocked = finished.firstUnblockedRound();
      if (unblocked != null
          && unblocked.number() == batch.round()
          && batch.ends().containsTime(operator.findFirstPendingEnd(unblocked))) {
        return OLDEST;
      }
      for (RevisionRound round : job.getRevisions().listRounds()) {
        long endMillis =
            operator.findFirstPendingEnd(job.getOversizedWindows().selectBuildableWindows(round));
        if (endMillis != Long.MAX_VALUE) {
          return round.number() == batch.round() && batch.ends().containsTime(endMillis)
              ? OLDEST
              : BACKLOG;
        }
      }
      return BACKLOG;
    }
    if (batch.ends().containsTime(finished.findFirstUnfinishedEnd(operator))) {
      return OLDEST;
    }
    return isCurrent(batch, job, finished) ? CURRENT : BACKLOG;
  }

  /**
   * Returns whether the batch meets the condition of {@link #CURRENT}, even if it is the oldest.
   */
  static boolean isCurrent(PartialBatch batch, JobState job, FinishedWindows finished) {
    OperatorPlan operator = finished.operators().get(batch.operatorIndex());
    long nextEndMillis = operator.window().getFirstEnd(batch.getLastEndMillis());
    return batch.round() == 0
        && job.isLive()
        && nextEndMillis >= job.getClosedTimeMillis() - CURRENT_PERIOD_MILLIS;
  }
}
