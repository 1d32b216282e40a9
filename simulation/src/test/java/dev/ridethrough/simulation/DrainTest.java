package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.worker.WorkerNode;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DrainTest {
  @Test
  void completesWhenSuccessorHasNotSeenThatItStoppedBeingPrimary() {
    SimulatedCluster cluster = new SimulatedCluster(1);
    Scheduler scheduler = cluster.getScheduler();
    GatewayNode gateway =
        cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new).getAgent();
    var first = cluster.startProcess("first", Role.WORKER, "rack-0", WorkerNode::new);
    JobState job = CountingJob.submitJob(scheduler, gateway, 2);

    first.getLog().setBlockedReads(Set.of(ReadClass.CONTROL));
    var second = cluster.startProcess("second", Role.WORKER, "rack-1", WorkerNode::new);
    assertThat(
            scheduler.runUntil(
                () -> second.getIdentity().equals(job.getAssignment(1).primary()), 3_000))
        .isTrue();
    second.getAgent().getMember().startDrain();
    assertThat(
            scheduler.runUntil(
                () -> first.getIdentity().equals(job.getAssignment(1).successor()), 1_500))
        .isTrue();
    first.getLog().setBlockedReads(Set.of());

    assertThat(scheduler.runUntil(second.getAgent().getMember()::isDrained, 5_000)).isTrue();
  }
}
