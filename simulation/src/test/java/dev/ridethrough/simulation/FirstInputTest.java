package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.gateway.GatewayNode;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.worker.WorkerNode;
import dev.ridethrough.simulation.environment.Scheduler;
import dev.ridethrough.simulation.environment.SimulatedCluster;
import dev.ridethrough.simulation.environment.SimulatedProcess;
import org.junit.jupiter.api.Test;

class FirstInputTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new).getAgent();
  private final SimulatedProcess<WorkerNode> worker =
      cluster.startProcess("worker", Role.WORKER, "rack-1", WorkerNode::new);

  @Test
  void toleratesCollectionPauseOnlyShortlyAfterFirstInput() {
    cluster.startProcess("other", Role.WORKER, "rack-2", WorkerNode::new);
    JobState job = CountingJob.submitJob(scheduler, gateway, 2);
    scheduler.runFor(30_000);
    CountingJob.postRows(gateway, job, scheduler.getEpochMillis());
    scheduler.runFor(1_000);
    assertThat(isEvictedAfterPause()).isFalse();

    scheduler.runFor(45_000);
    assertThat(isEvictedAfterPause()).isTrue();
  }

  private boolean isEvictedAfterPause() {
    worker.pauseProcess(750);
    return scheduler.runUntil(
        () -> !gateway.getMember().getControlClient().getState().isMember(worker.getIdentity()),
        1_500);
  }
}
