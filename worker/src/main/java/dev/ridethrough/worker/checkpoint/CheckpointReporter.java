package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.ControlRecord.CheckpointVerified;
import dev.ridethrough.core.control.ControlRecord.CheckpointWritten;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Appends one worker's reports of one job's checkpoints in batches, and retries them. Every node
 * applies every control record, so the interval grows with the cluster.
 */
final class CheckpointReporter {
  /** Limits all workers of a job to 50 records a second. */
  private static final long INTERVAL_MILLIS_PER_WORKER = 20;

  /** Keeps a record far below the log's limit. */
  private static final int MAX_REPORT_COUNT = 256;

  private final Clock clock;
  private final ControlClient controlClient;
  private final UUID layoutId;
  private final List<CheckpointWritten> written = new ArrayList<>();
  private final List<Runnable> writtenListeners = new ArrayList<>();
  private final List<CheckpointVerified> verified = new ArrayList<>();
  private long nextAppendMillis = Long.MIN_VALUE;

  CheckpointReporter(CheckpointContext context, UUID layoutId) {
    clock = context.environment().clock();
    controlClient = context.controlClient();
    this.layoutId = layoutId;
  }

  /** {@code listener} runs once this worker has applied the report. */
  void addReport(CheckpointWritten report, Runnable listener) {
    written.add(report);
    writtenListeners.add(listener);
  }

  void addReport(CheckpointVerified report) {
    verified.add(report);
  }

  boolean hasReports() {
    return !written.isEmpty() || !verified.isEmpty();
  }

  long getIntervalMillis() {
    return INTERVAL_MILLIS_PER_WORKER * controlClient.getState().getWorkerCount();
  }

  void appendIfDue() {
    if (!hasReports() || clock.getMonotonicMillis() < nextAppendMillis) {
      return;
    }
    nextAppendMillis = Long.MAX_VALUE;
    int writtenCount = Math.min(written.size(), MAX_REPORT_COUNT);
    int verifiedCount = Math.min(verified.size(), MAX_REPORT_COUNT);
    controlClient.appendRecord(
        new ControlRecord.CheckpointsReported(
            layoutId,
            List.copyOf(written.subList(0, writtenCount)),
            List.copyOf(verified.subList(0, verifiedCount))),
        Callback.of(
            _ -> {
              written.subList(0, writtenCount).clear();
              verified.subList(0, verifiedCount).clear();
              writtenListeners.subList(0, writtenCount).forEach(Runnable::run);
              writtenListeners.subList(0, writtenCount).clear();
              startInterval();
            },
            _ -> startInterval()));
  }

  private void startInterval() {
    nextAppendMillis = clock.getMonotonicMillis() + getIntervalMillis();
  }
}
