package dev.ridethrough.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker whose disk, and so whose own metadata, is from before the input's topic. */
final class OldBrokerDiskTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void brokerIsReadyOnlyAfterItsRefill(long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed);
    Scheduler scheduler = cluster.getScheduler();
    BrokerFleet fleet = new BrokerFleet(cluster, 3);
    assertThat(scheduler.runUntil(() -> fleet.findIncompleteBroker() == null, 30_000)).isTrue();
    scheduler.runFor(40_000);
    BrokerMachine broker = fleet.listMachines().getFirst();
    BrokerMachine.Disks oldDisks = broker.getDisks().copyDisks();
    var _ = InputWriter.appendRecord(cluster, 100_000);
    scheduler.runFor(5_000);

    broker.replaceDisks(oldDisks);
    broker.restartIfDead();
    Runnable healing =
        cluster
            .getNetwork()
            .addPartition((from, to) -> from.rack().equals("rack-0") != to.rack().equals("rack-0"));
    scheduler.scheduleMillis(500, healing);

    assertThat(scheduler.runUntil(() -> broker.describeIncompleteState() == null, 30_000)).isTrue();
    assertThat(oldDisks.blocks().getUsedBytes()).isGreaterThan(100_000);
  }
}
