package dev.ridethrough.core.control;

import dev.ridethrough.core.node.NodeIdentity;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Objects;

/** What one worker holds while one job is being placed. */
final class WorkerLoad {
  final NodeIdentity identity;
  final int ringIndex;
  final int rackIndex;
  final boolean draining;
  final int partitionLoadPpm;
  final StallThresholds.Speed speed;

  /** Whether the worker is suspected, or another worker of its rack has just failed. */
  final boolean atRisk;

  /** The job's partitions that the worker owns once the planned moves have completed. */
  final IntList partitions = new IntArrayList();

  final IntList standbyPartitions = new IntArrayList();
  int otherJobPartitionCount;

  /** By rack index, the number of partitions that the worker takes over if that rack fails. */
  final Int2IntOpenHashMap takeoverCounts = new Int2IntOpenHashMap(1);

  /** The mergers of all jobs, of which it is the primary or the standby. */
  int mergerCount;

  WorkerLoad(
      NodeState node,
      int ringIndex,
      int rackIndex,
      boolean rackFailing,
      StallThresholds.Speed speed) {
    this.speed = speed;
    this.ringIndex = ringIndex;
    this.identity = node.identity();
    this.rackIndex = rackIndex;
    this.partitionLoadPpm = Objects.requireNonNullElse(node.partitionLoadPpm(), 0);
    this.draining = node.status() == NodeState.Status.DRAINING;
    this.atRisk = rackFailing || !node.reporters().isEmpty();
  }

  boolean isSlow() {
    return speed == StallThresholds.Speed.SLOW;
  }

  int getTotalPartitionCount() {
    return partitions.size() + otherJobPartitionCount;
  }
}
