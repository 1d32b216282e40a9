package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.OrderedCluster.Machine;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A disk that a restore discarded returns, and its committed entries show no difference. */
class DiscardedDiskTest extends OrderedScenario {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void uncommittedEntryOfAHigherTermOverwritesNothing(long seed) {
    startCluster(seed, 3);
    List<SimulatedDisk> backups = stopAndBackUpBrokers();
    // The power must be cut before a follower syncs the term's first entry.
    cluster.machines.forEach(machine -> machine.disk.setExtraLatencyMillis(20));
    Machine leader = null;
    Set<Long> commitIndexes = new HashSet<>();
    for (int count = 0; count < 5; count++) {
      cluster.machines.forEach(cluster::startBroker);
      cluster.waitUntil("an election", () -> cluster.machines.stream().anyMatch(this::isElected));
      leader = cluster.machines.stream().filter(this::isElected).findFirst().orElseThrow();
      cluster.machines.stream().filter(machine -> !isElected(machine)).forEach(cluster::cutPower);
      cluster.scheduler.runFor(100);
      commitIndexes.add(leader.getStatus().commitIndex());
      cluster.cutPower(leader);
    }
    assertThat(commitIndexes).as("the commit indexes of the discarded terms").hasSize(1);
    SimulatedDisk discardedDisk = leader.disk;
    discardedDisk.setExtraLatencyMillis(0);
    restoreAndAppend(backups);

    rebootAllWithDisk(leader, discardedDisk);

    cluster.waitUntilHealthy();
    cluster.readFromEachVoter(history);
  }

  private boolean isElected(Machine machine) {
    return machine.process.isAlive()
        && machine
            .process
            .getAgent()
            .findLeaderAddress()
            .filter(machine.process.getIdentity().address()::equals)
            .isPresent();
  }

  @Test
  void diskWithOverAThousandLaterTermsOverwritesNothing() {
    startCluster(4, 3);
    List<SimulatedDisk> backups = stopAndBackUpBrokers();
    cluster.machines.forEach(cluster::startBroker);
    for (int count = 0; count < 1_100; count++) {
      Machine leader = cluster.getLeader();
      leader.process.killProcess();
      cluster.startBroker(leader);
    }
    cluster.waitUntilHealthy();
    cluster.machines.forEach(cluster::cutPower);
    SimulatedDisk discardedDisk = getMachine(0).disk;
    restoreAndAppend(backups);

    rebootAllWithDisk(getMachine(0), discardedDisk);

    assertThat(cluster.findLeader()).isEmpty();
    restartOnDisk(getMachine(0), new SimulatedDisk(cluster.scheduler));
    cluster.waitUntilHealthy();
    cluster.readHistory(history);
  }

  @Test
  @ExpectedToFail(
      value = "the others ignore the discarded disk's reports, which their admission requires",
      withExceptions = AssertionError.class)
  void resumesAfterRebootsBesideADiscardedDisk() {
    startCluster(5, 3);
    List<SimulatedDisk> backups = stopAndBackUpBrokers();
    cluster.machines.forEach(cluster::startBroker);
    cluster.waitUntilHealthy();
    SimulatedDisk discardedDisk = stopAndBackUpBrokers().getFirst();
    restoreAndAppend(backups);

    rebootAllWithDisk(getMachine(0), discardedDisk);

    assertThat(cluster.findLeader()).isPresent();
  }

  private List<SimulatedDisk> stopAndBackUpBrokers() {
    writer.cutPower();
    cluster.scheduler.runFor(1_000);
    cluster.machines.forEach(cluster::cutPower);
    return cluster.machines.stream().map(machine -> machine.disk.copyDisk()).toList();
  }

  private void restoreAndAppend(List<SimulatedDisk> backups) {
    IntStream.range(0, 3).forEach(index -> restartOnDisk(getMachine(index), backups.get(index)));
    cluster.waitUntilHealthy();
    startWriter();
    IntStream.range(0, 10).forEach(_ -> appendRecord());
    writer.cutPower();
  }

  private void rebootAllWithDisk(Machine machine, SimulatedDisk disk) {
    cluster.machines.forEach(cluster::cutPower);
    machine.disk = disk;
    cluster.machines.forEach(cluster::startBroker);
    cluster.scheduler.runFor(10_000);
  }
}
