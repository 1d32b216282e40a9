package dev.ridethrough.worker;

import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.worker.backup.StandbyStore;
import java.util.List;

/**
 * Reports the partitions of one job that have caught up on this worker or whose standby it can
 * replace, and the successors that cannot: flow control pauses them until the oldest window
 * finishes, which may need a worker that has suspended the job until they take over.
 */
final class ReadinessReporter {
  private static final long STALL_TIMEOUT_MILLIS = 10_000;

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final PartitionHost host;
  private final StandbyStore standbyStore;
  private long lastPauseTimeMillis = Long.MAX_VALUE;
  private long pausedSinceMillis;
  private boolean isReportInFlight;

  ReadinessReporter(
      NodeEnvironment environment,
      ControlClient controlClient,
      PartitionHost host,
      StandbyStore standbyStore) {
    this.standbyStore = standbyStore;
    this.environment = environment;
    this.controlClient = controlClient;
    this.host = host;
  }

  /** Takes the event times at which replay and live reading pause, or Long.MAX_VALUE. */
  void reportPartitions(JobState job, long backlogPauseMillis, long livePauseMillis) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (backlogPauseMillis != lastPauseTimeMillis
        || backlogPauseMillis > job.getClosedTimeMillis()) {
      lastPauseTimeMillis = backlogPauseMillis;
      pausedSinceMillis = nowMillis;
    }
    if (!isReportInFlight) {
      appendReport(job, host.listNewlyReadyPartitions(job), false);
    }
    if (!isReportInFlight) {
      appendReport(job, standbyStore.listReplaceablePartitions(job), false);
    }
    if (!isReportInFlight && nowMillis - pausedSinceMillis >= STALL_TIMEOUT_MILLIS) {
      appendReport(job, host.listPausedSuccessors(job, backlogPauseMillis, livePauseMillis), true);
    }
  }

  private void appendReport(JobState job, List<Integer> partitions, boolean isStalled) {
    if (!partitions.isEmpty()) {
      isReportInFlight = true;
      controlClient.appendRecord(
          new ControlRecord.PartitionsReady(
              job.getLayoutId(), partitions, environment.identity(), isStalled ? true : null),
          Callback.of(_ -> isReportInFlight = false, _ -> isReportInFlight = false));
    }
  }
}
