package dev.ridethrough.core.worker.backup;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.PartitionLayout;
import java.util.HashMap;
import java.util.Map;

/** Derives one job's {@link RecoveryConditions} from placement and this worker's measurements. */
final class RecoveryEstimator {
  /** The share of a saturated worker that the replay scheduler still gives to replay. */
  private static final double MIN_SPARE_FRACTION = 0.1;

  private static final double PRIOR_BYTES_PER_ROW = 16;
  private static final long EVENT_SPEED_SAMPLE_MILLIS = 1_000;

  private final NodeEnvironment environment;
  private final WorkerSpeed speed;
  private double partitionsPerStandby = 1;
  private long placementVersion;
  private double eventSpeed = 1;
  private long sampleTimeMillis;
  private long sampleClosedTimeMillis;

  RecoveryEstimator(NodeEnvironment environment, WorkerSpeed speed) {
    this.environment = environment;
    this.speed = speed;
  }

  private int countPartitionsPerStandby(JobState job) {
    Map<NodeIdentity, Integer> countByStandby = new HashMap<>();
    for (int partition = 0; partition < job.getPlan().layout().partitionCount(); partition++) {
      Assignment assignment = job.getAssignment(partition);
      if (assignment.primary() != null
          && assignment.standby() != null
          && assignment.primary().rack().equals(environment.identity().rack())) {
        countByStandby.merge(assignment.standby(), 1, Integer::sum);
      }
    }
    return countByStandby.values().stream().mapToInt(count -> count).max().orElse(1);
  }

  void handleJobChange(JobState job) {
    if (placementVersion != job.getPlacementVersion()) {
      placementVersion = job.getPlacementVersion();
      partitionsPerStandby = countPartitionsPerStandby(job);
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    long advanceMillis = job.getClosedTimeMillis() - sampleClosedTimeMillis;
    if (advanceMillis > 0
        && (sampleClosedTimeMillis == 0
            || nowMillis - sampleTimeMillis >= EVENT_SPEED_SAMPLE_MILLIS)) {
      eventSpeed =
          sampleClosedTimeMillis == 0 ? 1 : (double) advanceMillis / (nowMillis - sampleTimeMillis);
      sampleTimeMillis = nowMillis;
      sampleClosedTimeMillis = job.getClosedTimeMillis();
    }
  }

  /** Assumes that the busiest standby is as fast and as loaded as this worker. */
  RecoveryConditions estimateConditions(
      JobState job, int ownedCount, InputTotals input, double jobBytesPerSecond) {
    PartitionLayout layout = job.getPlan().layout();
    double utilization =
        speed.getLiveUtilization() * (1 + partitionsPerStandby / Math.max(1, ownedCount));
    double foldSeconds =
        partitionsPerStandby
            * speed.getSecondsPerRow()
            / Math.max(MIN_SPARE_FRACTION, 1 - utilization);
    double bytesPerRow = (input.byteCount() + PRIOR_BYTES_PER_ROW) / (input.rowCount() + 1);
    // A standby fetches a whole log partition to read any of its partitions.
    double fetchedPartitions =
        Math.max(
            partitionsPerStandby, (double) layout.partitionCount() / layout.logPartitionCount());
    double catchUpRowsPerSecond =
        1 / Math.max(foldSeconds, fetchedPartitions * bytesPerRow * speed.getFetchSecondsPerByte());
    Long replayLimit = job.getPlan().recovery().maxReplayRowsPerSecond();
    return new RecoveryConditions(
        catchUpRowsPerSecond,
        replayLimit == null
            ? catchUpRowsPerSecond
            : Math.min(catchUpRowsPerSecond, Math.max(1, replayLimit) / partitionsPerStandby),
        job.isLive() ? 1 : eventSpeed,
        jobBytesPerSecond / layout.partitionCount(),
        job.getMergeTree().getRoot().level() + 1,
        layout.partitionCount(),
        job.isLive());
  }
}
