package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

class LedgerMemoryTest {
  @Test
  void reservesLedgerTablesUntilJobIsDeleted() {
    SimulatedCluster cluster = new SimulatedCluster(1);
    Scheduler scheduler = cluster.getScheduler();
    var gateway = cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new);
    JobState job = CountingJob.submitJob(scheduler, gateway.getAgent(), 1);
    for (int second = 0; second < 1_000; second++) {
      CountingJob.postRows(gateway.getAgent(), job, second * 1_000L);
      scheduler.runFor(20);
    }
    scheduler.runFor(2_000);
    assertThat(gateway.getMemoryPool().getReservedBytesByOwner().get("ledgers"))
        .isBetween(200_000L, 400_000L);

    gateway.getAgent().deleteJob("job", Callback.ignoreOutcome());
    scheduler.runFor(3_000);

    assertThat(gateway.getMemoryPool().getReservedBytesByOwner()).doesNotContainKey("ledgers");
  }
}
