package dev.ridethrough.core.gateway;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import java.util.List;
import java.util.UUID;

/** Deletes a warm-up job that two consecutive sweeps find, because its submitter has failed. */
final class WarmUpSweeper {
  /** Exceeds the timeout of a warm-up. */
  private static final long SWEEP_INTERVAL_MILLIS = 45_000;

  private final Clock clock;
  private final ControlClient controlClient;
  private List<UUID> previousJobIds = List.of();
  private long nextSweepMillis = Long.MIN_VALUE;

  WarmUpSweeper(Clock clock, ControlClient controlClient) {
    this.clock = clock;
    this.controlClient = controlClient;
  }

  void sweepIfDue() {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis < nextSweepMillis) {
      return;
    }
    nextSweepMillis = nowMillis + SWEEP_INTERVAL_MILLIS;
    List<UUID> jobIds =
        controlClient.getState().listJobs().stream()
            .filter(job -> job.getPlan().isWarmUp())
            .map(JobState::getId)
            .toList();
    for (UUID jobId : jobIds) {
      if (previousJobIds.contains(jobId)) {
        controlClient.appendRecord(new ControlRecord.JobDeleted(jobId), Callback.ignoreOutcome());
      }
    }
    previousJobIds = jobIds;
  }
}
