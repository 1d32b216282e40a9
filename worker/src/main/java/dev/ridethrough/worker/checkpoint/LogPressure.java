package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;

/**
 * Measures a job's input log as the gateways do. A partition counts only the blocks that it has
 * aggregated, but those of failed attempts fill the log too, and a full log admits no further input
 * that would make a checkpoint due.
 */
final class LogPressure {
  private static final long MIN_INTERVAL_MILLIS = 10_000;

  /** Every store answers every poll. */
  private static final long INTERVAL_MILLIS_PER_WORKER = 100;

  /** Below the share at which gateways start to refuse requests. */
  private static final double FULL_LOG_SHARE = 0.75;

  private final CheckpointContext context;
  private final JobState job;
  private long nextPollMillis = Long.MIN_VALUE;
  private long fullUntilMillis;

  LogPressure(CheckpointContext context, JobState job) {
    this.context = context;
    this.job = job;
  }

  /** Returns the job's closed time when the log was last found nearly full, or 0. */
  long getFullUntilMillis() {
    return fullUntilMillis;
  }

  void pollIfDue() {
    Clock clock = context.environment().clock();
    if (clock.getMonotonicMillis() < nextPollMillis) {
      return;
    }
    nextPollMillis =
        clock.getMonotonicMillis()
            + Math.max(
                MIN_INTERVAL_MILLIS,
                INTERVAL_MILLIS_PER_WORKER * context.controlClient().getState().getWorkerCount());
    context
        .environment()
        .log()
        .getTopicBytes(
            Topics.getInput(job.getId(), 0).topic(), Callback.of(this::recordLogBytes, _ -> {}));
  }

  private void recordLogBytes(long byteCount) {
    if (byteCount >= FULL_LOG_SHARE * job.getPlan().source().maxLogBytes()) {
      fullUntilMillis = job.getClosedTimeMillis();
    }
  }
}
