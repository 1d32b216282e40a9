package dev.ridethrough.worker;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.worker.backup.WorkerSpeed;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether a standby runs a slow primary's partitions as duplicates through every close. A
 * hedge that starts at the close is too late to overtake a primary that is only slow. See {@code
 * journal/slow-workers.md}.
 */
final class SlowPrimaryPolicy {
  /** In a smaller cluster, one worker's duplicates are a large share of all work. */
  private static final int MIN_WORKER_COUNT = 24;

  /** A busier standby would delay its own partitions by more than the duplicates gain. */
  private static final double MAX_UTILIZATION_AT_START = 0.15;

  private static final double MAX_UTILIZATION = 0.4;

  /** Each start replays the open windows, so a duplicate outlasts its primary's recovery. */
  private static final long LINGER_MILLIS = 60_000;

  /** With shorter panes, a close may always be near. */
  private static final long MIN_DEFERRING_PANE_MILLIS = 3_000;

  private final NodeEnvironment environment;
  private final ClusterState state;
  private final WorkerSpeed speed;
  private final Map<NodeIdentity, Long> endMillisByPrimary = new HashMap<>();

  SlowPrimaryPolicy(NodeEnvironment environment, ClusterState state, WorkerSpeed speed) {
    this.environment = environment;
    this.state = state;
    this.speed = speed;
  }

  /**
   * No duplicate starts while {@code isNearClose}, because its catch-up would delay that close, nor
   * before a pending rebalance, which may replace this standby.
   */
  boolean duplicatesPrimary(JobState job, NodeIdentity primary, boolean isNearClose) {
    if (state.getWorkerCount() < MIN_WORKER_COUNT
        || job.getPlan().recovery().maxReplayRowsPerSecond() != null
        || speed.getLiveUtilization() > MAX_UTILIZATION) {
      endMillisByPrimary.clear();
      return false;
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    endMillisByPrimary.values().removeIf(endMillis -> nowMillis >= endMillis);
    boolean mayStart =
        (!isNearClose || job.getPlan().paneMillis() < MIN_DEFERRING_PANE_MILLIS)
            && speed.getLiveUtilization() <= MAX_UTILIZATION_AT_START
            && !state.isRebalancePending()
            && !state.isSlow(environment.identity());
    if (state.isSlow(primary) && (mayStart || endMillisByPrimary.containsKey(primary))) {
      endMillisByPrimary.put(primary, nowMillis + LINGER_MILLIS);
    }
    return endMillisByPrimary.containsKey(primary);
  }
}
