package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.gateway.entry.ConditionQueue;
import dev.ridethrough.gateway.ledger.LedgerState;
import java.util.function.Consumer;

/**
 * Copies the ledger's version of a job to the control topic. Every gateway does, so the update of a
 * gateway that has failed still completes.
 */
final class UpdatePublisher {
  private static final long RETRY_DELAY_MILLIS = 250;

  private final Clock clock;
  private final ControlClient controlClient;
  private final JobState job;
  private final ConditionQueue conditions;
  private long nextAttemptMillis = Long.MIN_VALUE;

  UpdatePublisher(
      Clock clock, ControlClient controlClient, JobState job, ConditionQueue conditions) {
    this.clock = clock;
    this.controlClient = controlClient;
    this.job = job;
    this.conditions = conditions;
  }

  void publishIfDue(LedgerState state) {
    ControlRecord.JobUpdated update = state.getPlanState().findLatestUpdate();
    if (update != null
        && update.plan().getVersion() > job.getPlan().getVersion()
        && clock.getMonotonicMillis() >= nextAttemptMillis) {
      nextAttemptMillis = Long.MAX_VALUE;
      controlClient.appendRecord(
          update,
          Callback.of(
              _ -> {
                nextAttemptMillis = Long.MIN_VALUE;
                conditions.markChanged();
              },
              _ -> nextAttemptMillis = clock.getMonotonicMillis() + RETRY_DELAY_MILLIS));
    }
  }

  /** Runs {@code continuation} once the control topic has {@code version}. */
  void awaitVersion(int version, Runnable continuation, Consumer<Exception> failureHandler) {
    conditions.awaitCondition(
        "the control topic",
        () -> job.getPlan().getVersion() >= version,
        continuation,
        failureHandler);
  }
}
