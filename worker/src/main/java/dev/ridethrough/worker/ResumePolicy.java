package dev.ridethrough.worker;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MassRecovery;
import dev.ridethrough.core.node.Clock;

/**
 * Leaves a live job's backlog to replay when this worker resumes from a long pause. Live reading
 * waits until the worker has applied the closes of the pause, because a cursor can start only at a
 * known close, and the old input would take the CPU and the brokers from that catch-up. See {@code
 * journal/bugs/resumed-workers-read-backlog-first.md}.
 */
final class ResumePolicy {
  /** No close may come, as when the gateways were paused too and the job has no producer. */
  private static final long MAX_WAIT_MILLIS = 5_000;

  /** The time from a watermark to the worker's applying of its close, on a busy machine. */
  private static final long CLOSE_MARGIN_MILLIS = 2_000;

  private final JobContext context;
  private final MergeComponent merges;
  private final Clock clock;
  private boolean hasResumed;
  private boolean isAwaitingCloses;
  private long deadlineMillis;
  private long resumeWatermarkMillis;

  ResumePolicy(JobContext context, MergeComponent merges) {
    this.context = context;
    this.merges = merges;
    clock = context.environment().clock();
  }

  boolean isAwaitingCloses() {
    return isAwaitingCloses;
  }

  /** Must be called a few times a second, and after each change while it awaits closes. */
  void updateState() {
    JobState job = context.applied().getJob();
    PartitionHost host = context.host();
    boolean isFirstUpdate = !hasResumed;
    hasResumed = MassRecovery.hasNodeResumed(context.peerMonitor());
    if (hasResumed && isFirstUpdate && job.isLive() && !host.getPassPolicy().isSequential()) {
      isAwaitingCloses = true;
      resumeWatermarkMillis = estimateWatermarkMillis(job);
      deadlineMillis = clock.getMonotonicMillis() + MAX_WAIT_MILLIS;
    }
    if (!isAwaitingCloses) {
      return;
    }
    isAwaitingCloses = clock.getMonotonicMillis() < deadlineMillis && lacksClose(job);
    host.listPartitions().forEach(state -> context.live().setPaused(state, isAwaitingCloses));
    if (!isAwaitingCloses && job.isLive() && merges.findLivePauseTimeMillis() == Long.MAX_VALUE) {
      restartLaggingPartitions(job);
    }
  }

  /** Returns whether a large job's workers may all be catching up with the live input. */
  boolean isFleetResuming() {
    return !isAwaitingCloses
        && MassRecovery.mayBeResuming(context.applied().getJob(), context.peerMonitor());
  }

  /** Moves the partitions that lag to the first pane whose close was not due during the pause. */
  private void restartLaggingPartitions(JobState job) {
    long startMillis =
        Math.min(job.getClosedTimeMillis(), job.getPlan().getPaneStart(resumeWatermarkMillis));
    long minSealedMillis = Math.min(startMillis, PartitionHost.computeMinSealedMillis(job));
    context.host().listPartitions().stream()
        .filter(state -> state.getLiveAssembler().getSealedTimeMillis() < minSealedMillis)
        .forEach(state -> context.host().restartLive(state, startMillis));
  }

  private boolean lacksClose(JobState job) {
    return job.getClosedTimeMillis() + job.getPlan().paneMillis() + CLOSE_MARGIN_MILLIS
        < estimateWatermarkMillis(job);
  }

  private long estimateWatermarkMillis(JobState job) {
    return Math.max(0, clock.getEpochMillis() - job.getPlan().source().watermarkDelayMillis());
  }
}
