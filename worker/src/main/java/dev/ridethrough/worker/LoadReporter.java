package dev.ridethrough.worker;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.worker.backup.WorkerSpeed;

/** Publishes a loaded worker's cost for each partition, by which the cluster places standbys. */
final class LoadReporter {
  private static final long INTERVAL_MILLIS = 10_000;

  /** Below this, the worker could more than double its partitions, and reports no load. */
  private static final double MIN_UTILIZATION = 0.35;

  private static final double MIN_RELATIVE_CHANGE = 0.25;

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final WorkerSpeed speed;
  private long intervalIndex;

  LoadReporter(NodeEnvironment environment, ControlClient controlClient, WorkerSpeed speed) {
    this.environment = environment;
    this.controlClient = controlClient;
    this.speed = speed;
  }

  /** All workers report at the same time, so that a surge does not look like an uneven load. */
  void reportChange() {
    long index = environment.clock().getEpochMillis() / INTERVAL_MILLIS;
    if (index == intervalIndex) {
      return;
    }
    intervalIndex = index;
    ClusterState state = controlClient.getState();
    int partitionCount =
        state.listLayouts().stream()
            .mapToInt(
                job ->
                    JobSuspension.Load.countAssignments(job, environment.identity())
                        .partitionCount())
            .sum();
    // A backfill fills any spare time, and yields it to a takeover.
    if (partitionCount == 0 || !state.listJobs().stream().allMatch(JobState::isLive)) {
      return;
    }
    double utilization = speed.getLiveUtilization();
    int loadPpm = utilization < MIN_UTILIZATION ? 0 : (int) (1e6 * utilization / partitionCount);
    int reportedPpm = state.getPartitionLoadPpm(environment.identity());
    if (Math.abs(loadPpm - reportedPpm) > MIN_RELATIVE_CHANGE * reportedPpm) {
      controlClient.appendRecord(
          new ControlRecord.NodeLoad(environment.identity(), loadPpm), Callback.ignoreOutcome());
    }
  }
}
