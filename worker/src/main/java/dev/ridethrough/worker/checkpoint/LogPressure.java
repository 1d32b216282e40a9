package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.checkpoint.OperatorCheckpoints;
import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.LogCapacity;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeIdentity;

/**
 * Measures a job's log against each {@link LogCapacity limit} of the gateways. A full log admits no
 * further input that would make a checkpoint due. A partition's own count of its input does not
 * suffice: failed attempts fill the log too, other jobs the disks, and small panes the manifests.
 */
final class LogPressure {
  private static final long MIN_INTERVAL_MILLIS = 10_000;

  /** Every store answers every poll. */
  private static final long INTERVAL_MILLIS_PER_WORKER = 100;

  /** Below the share at which gateways start to refuse requests. */
  private static final double FULL_LOG_SHARE = 0.75;

  /** Lower, because the estimate omits late rows and the restarts of gateways. */
  private static final double FULL_MANIFEST_SHARE = 0.5;

  /** Bounds the checkpoints that a trickle of input causes on full disks. */
  private static final int MAX_STATE_PER_INPUT_BYTE = 32;

  private final CheckpointContext context;
  private final JobState job;
  private long nextPollMillis = Long.MIN_VALUE;
  private long recoveryEndMillis = Long.MIN_VALUE;
  private long fullUntilMillis;
  private long releasableBytes;
  private boolean hasFullDisks;

  LogPressure(CheckpointContext context, JobState job) {
    this.context = context;
    this.job = job;
  }

  /**
   * Returns whether the log was last found nearly full with input from {@code neededMillis} on, and
   * that input is worth a checkpoint of {@code stateBytes} in every partition. On full disks no
   * further input comes, so less of it suffices if the gateways keep the room for that checkpoint.
   */
  boolean requiresCheckpoint(long neededMillis, long stateBytes, OperatorCheckpoints operator) {
    long minInputBytes = stateBytes * job.getPlan().layout().partitionCount();
    return neededMillis < fullUntilMillis
        && (minInputBytes <= releasableBytes
            || (hasFullDisks
                && minInputBytes / MAX_STATE_PER_INPUT_BYTE <= releasableBytes
                && LogCapacity.computeReservedStateBytes(job, operator) > 0));
  }

  void pollIfDue() {
    Clock clock = context.environment().clock();
    if (clock.getMonotonicMillis() < nextPollMillis) {
      return;
    }
    if (nextPollMillis == Long.MIN_VALUE || LogCapacity.awaitsCheckpoints(job)) {
      recoveryEndMillis = clock.getMonotonicMillis() + LogCapacity.RECOVERY_RESERVE_MILLIS;
    }
    nextPollMillis =
        clock.getMonotonicMillis()
            + Math.max(
                MIN_INTERVAL_MILLIS,
                INTERVAL_MILLIS_PER_WORKER * context.controlClient().getState().getWorkerCount());
    Log log = context.environment().log();
    log.getTopicBytes(
        Topics.getInput(job.getId(), 0).topic(),
        Callback.of(
            inputBytes ->
                log.getUsableBytes(
                    Callback.of(usableBytes -> recordUsage(inputBytes, usableBytes), _ -> {})),
            _ -> {}));
  }

  private void recordUsage(long inputBytes, long usableBytes) {
    ClusterState cluster = context.controlClient().getState();
    long logBytes = inputBytes + LogCapacity.computeClosedWindowBytes(job);
    long freeBytes =
        usableBytes - LogCapacity.DISK_RESERVE_BYTES - LogCapacity.computeReleaseBytes(cluster);
    hasFullDisks = freeBytes <= 0;
    boolean hasFullManifests =
        estimateManifestEntryCount(cluster)
            >= FULL_MANIFEST_SHARE * LogCapacity.MAX_MANIFEST_ENTRY_COUNT;
    if (hasFullManifests
        || logBytes >= FULL_LOG_SHARE * job.getPlan().source().maxLogBytes()
        || inputBytes >= FULL_LOG_SHARE * ((double) inputBytes + freeBytes)
        || usesRecoveryReserve(cluster, inputBytes, freeBytes)) {
      fullUntilMillis = job.getClosedTimeMillis();
      releasableBytes = hasFullManifests ? Long.MAX_VALUE : inputBytes;
    }
  }

  /**
   * Gateways stop the input once only the reserves of all recovering jobs are free. The largest job
   * then exceeds its share of that space, so it writes its checkpoints while the reserve lasts.
   */
  private boolean usesRecoveryReserve(ClusterState cluster, long inputBytes, long freeBytes) {
    return context.environment().clock().getMonotonicMillis() < recoveryEndMillis
        && inputBytes * cluster.listJobs().stream().filter(LogCapacity::reliesOnCheckpoints).count()
            >= freeBytes;
  }

  /** Assumes that every gateway has written every retained pane to every log partition. */
  private double estimateManifestEntryCount(ClusterState cluster) {
    long closedMillis = job.getClosedTimeMillis();
    return (double) (closedMillis - job.findInputFloorMillis())
        / job.getPlan().estimatePaneMillis(closedMillis)
        * job.getPlan().layout().logPartitionCount()
        * cluster.listMembers(NodeIdentity.Role.GATEWAY).size();
  }
}
