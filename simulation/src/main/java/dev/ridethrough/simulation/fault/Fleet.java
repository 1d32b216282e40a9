package dev.ridethrough.simulation.fault;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulation.workload.Draws;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.worker.WorkerNode;
import dev.ridethrough.worker.backup.policy.BackupThresholds;
import dev.ridethrough.worker.checkpoint.CheckpointPolicy;
import dev.ridethrough.worker.memory.HeapMonitor;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The production workers and gateways of one simulation, dealt round-robin to the racks. */
public final class Fleet {
  /**
   * A larger fleet has the production policy. Every worker reads each checkpoint's control records,
   * so a checkpoint of every partition in every second would overload the brokers.
   */
  private static final int MAX_DRAWN_POLICY_WORKER_COUNT = 100;

  private final SimulatedCluster cluster;
  private final int rackCount;
  private final CheckpointPolicy checkpointPolicy;
  private final BackupThresholds backupThresholds;
  private final List<Machine<?>> machines = new ArrayList<>();
  private final List<Machine<?>> workers = new ArrayList<>();
  private final List<Machine<GatewayNode>> gateways = new ArrayList<>();

  public Fleet(
      SimulatedCluster cluster,
      int rackCount,
      int gatewayCount,
      int workerCount,
      BackupThresholds backupThresholds,
      boolean favorsCheckpoints) {
    this.cluster = cluster;
    this.backupThresholds = backupThresholds;
    this.rackCount = rackCount;
    CheckpointPolicy drawnPolicy =
        drawCheckpointPolicy(favorsCheckpoints, cluster.getScheduler().getRandom());
    checkpointPolicy =
        workerCount <= MAX_DRAWN_POLICY_WORKER_COUNT ? drawnPolicy : CheckpointPolicy.DEFAULT;
    for (int index = 0; index < gatewayCount; index++) {
      gateways.add(
          new Machine<>(
              cluster,
              Role.GATEWAY,
              "gateway-" + index,
              getRack(index),
              GatewayNode::new,
              GatewayNode::getMember));
    }
    machines.addAll(gateways);
    for (int index = 0; index < workerCount; index++) {
      addWorker();
    }
  }

  public List<Machine<?>> listMachines() {
    return machines;
  }

  public List<Machine<GatewayNode>> listGateways() {
    return gateways;
  }

  /** Returns the first gateway's state of the control topic. */
  public ClusterState getClusterState() {
    return gateways.getFirst().getMember().getControlClient().getState();
  }

  public List<Machine<?>> listWorkers() {
    return workers;
  }

  void addWorker() {
    int index = workers.size();
    workers.add(
        new Machine<>(
            cluster,
            Role.WORKER,
            "worker-" + index,
            getRack(index),
            environment ->
                new WorkerNode(
                    environment, HeapMonitor.DISABLED, checkpointPolicy, backupThresholds),
            WorkerNode::getMember));
    machines.add(workers.getLast());
  }

  /** In half of the seeds, even windows of seconds with a few rows get checkpoints. */
  private static CheckpointPolicy drawCheckpointPolicy(
      boolean favorsCheckpoints, RandomGenerator random) {
    return !favorsCheckpoints && random.nextBoolean()
        ? CheckpointPolicy.DEFAULT
        : new CheckpointPolicy(
            0,
            Draws.drawElement(random, 0, Integer.MAX_VALUE),
            Draws.drawElement(random, 0, 1),
            Draws.drawElement(random, 0, 0, 1_000, 3_000),
            0,
            Draws.drawElement(random, 1, 4_096, 1 << 20));
  }

  private String getRack(int index) {
    return "rack-" + index % rackCount;
  }
}
