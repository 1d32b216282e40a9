package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.merge.PartialBatch;
import org.jspecify.annotations.Nullable;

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
      RevisionRound oldest = findOldestBuildableRound(job, operator);
      return answersFirstWindow(batch, operator, finished.firstUnblockedRound())
              || answersFirstWindow(batch, operator, oldest)
          ? OLDEST
          : BACKLOG;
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

  /** Returns the oldest round with a window of {@code operator}, without its oversized windows. */
  static @Nullable RevisionRound findOldestBuildableRound(JobState job, OperatorPlan operator) {
    for (RevisionRound round : job.getRevisions().listRounds()) {
      RevisionRound buildable = job.getOversizedWindows().selectBuildableWindows(round);
      if (operator.findFirstPendingEnd(buildable) != Long.MAX_VALUE) {
        return buildable;
      }
    }
    return null;
  }

  private static boolean answersFirstWindow(
      PartialBatch batch, OperatorPlan operator, @Nullable RevisionRound round) {
    return round != null
        && round.number() == batch.round()
        && batch.ends().containsTime(operator.findFirstPendingEnd(round));
  }
}
