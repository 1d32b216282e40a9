package dev.ridethrough.worker.merge;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.merge.MergeRelay;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;

/**
 * Sends a copy of an outbox's batch to its merger's alternate when {@link MergeHedger} asks for it.
 */
final class AlternateSender {
  private static final long SCAN_INTERVAL_MILLIS = 10;

  private final NodeEnvironment environment;
  private final MergeHedger hedger;
  private final OutboxIndex index;
  private long nextScanMillis = Long.MIN_VALUE;

  AlternateSender(NodeEnvironment environment, MergeHedger hedger, OutboxIndex index) {
    this.environment = environment;
    this.hedger = hedger;
    this.index = index;
  }

  /** Maps an entry's sequence to that of its copy and back, to tell their responses apart. */
  static long toggleSequence(long sequence) {
    return sequence ^ Long.MIN_VALUE;
  }

  /**
   * Returns the number of copies sent. With {@code hasNewAttempts}, it scans before its interval.
   */
  int sendDueCopies(
      JobState job, FinishedWindows finished, boolean hasNewAttempts, long nowMillis) {
    if (!job.isLive() || (!hasNewAttempts && nowMillis < nextScanMillis)) {
      return 0;
    }
    nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
    hedger.prepareForClose(job, nowMillis);
    int sentCount = 0;
    for (OutboxEntry entry : index.getHedgeCandidates()) {
      sentCount +=
          entry.batch.round() == 0 && sendCopyIfDue(job, finished, entry, nowMillis) ? 1 : 0;
    }
    return sentCount;
  }

  /** Hedges only what the primary's flow control has let pass, and only for current windows. */
  private boolean sendCopyIfDue(
      JobState job, FinishedWindows finished, OutboxEntry entry, long nowMillis) {
    Assignment assignment = job.getMergerAssignment(entry.target);
    NodeIdentity primary = assignment.primary();
    if (primary == null
        || !entry.isSent()
        || !BatchPriority.isCurrent(entry.batch, job, finished)) {
      return false;
    }
    boolean isHedged =
        entry.isHedged()
            || hedger.requestHedge(
                entry.batch,
                primary,
                nowMillis - entry.firstSentAtMillis,
                entry.unansweredCount == 0);
    NodeIdentity alternate = isHedged ? hedger.findAlternate(job, entry.target) : null;
    if (alternate == null || !entry.isHedgeDue(alternate, nowMillis)) {
      return false;
    }
    MergeRelay.sendMessage(
        environment,
        new MergeRelay.Route(alternate.address(), null),
        new MergeMessage.Delivery(
            job.getLayoutId(),
            toggleSequence(entry.sequence),
            assignment.epoch(),
            job.getPlan().getVersion(),
            entry.target,
            entry.startHedge(alternate, nowMillis)));
    return true;
  }
}
