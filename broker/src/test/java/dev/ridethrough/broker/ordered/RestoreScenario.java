package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.OrderedCluster.Machine;
import dev.ridethrough.simulator.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The base of tests that back up and restore the brokers' disks. */
abstract class RestoreScenario extends OrderedScenario {
  static final String MARKER_FILE_NAME = "backup-marker";

  List<SimulatedDisk> backups;

  long readRestoreId() {
    cluster.<List<String>>awaitCall(getClient()::listTopics);
    return getClient().getMetadata().restoreId();
  }

  /** Leaves all brokers stopped. */
  Map<Machine, SimulatedDisk> copyDisksInTurnAndContinue() {
    startCluster(1, 3);
    Map<Machine, SimulatedDisk> copies = copyDisksInTurn(cluster.machines);
    createTopic("discarded");
    stopBrokers();
    cluster.machines.forEach(cluster::startBroker);
    cluster.waitUntilHealthy();
    stopBrokers();
    return copies;
  }

  Map<Machine, SimulatedDisk> copyDisksInTurn(List<Machine> order) {
    Map<Machine, SimulatedDisk> copies = new LinkedHashMap<>();
    for (Machine machine : order) {
      machine.process.killProcess();
      copies.put(machine, machine.disk.copyDisk());
      cluster.scheduler.runFor(1_000);
      cluster.startBroker(machine);
      cluster.waitUntilHealthy();
      cluster.scheduler.runFor(1_000);
    }
    return copies;
  }

  void restoreMarkedCopy(Machine machine, SimulatedDisk copy) {
    cluster.cutPower(machine);
    restartOnDisk(machine, markCopy(copy));
  }

  static SimulatedDisk markCopy(SimulatedDisk copy) {
    try {
      copy.writeAndSync(MARKER_FILE_NAME, 0, List.of(ByteBuffer.allocate(0)));
      return copy;
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }

  void backUpCluster(long seed, int voterCount) {
    backUpCluster(seed, voterCount, voterCount);
  }

  void backUpCluster(long seed, int voterCount, int rackCount) {
    startCluster(new OrderedCluster(seed, voterCount, rackCount, Math.max(1, voterCount / 2)));
    stopBrokers();
    backups = cluster.machines.stream().map(machine -> machine.disk.copyDisk()).toList();
    cluster.machines.forEach(cluster::startBroker);
    cluster.waitUntilHealthy();
    startWriter();
  }

  void stopBrokers() {
    writer.cutPower();
    cluster.scheduler.runFor(1_000);
    cluster.machines.forEach(machine -> machine.process.killProcess());
  }

  void assertRestoreWaitsUntil(Runnable repair) {
    assertThat(cluster.scheduler.runUntil(() -> cluster.findLeader().isPresent(), 15_000))
        .isFalse();
    repair.run();
    cluster.getLeader();
    startWriter();
    assertThat(cluster.<List<String>>awaitCall(getClient()::listTopics)).containsExactly("ledger");
    cluster.readHistory(history);
  }
}
