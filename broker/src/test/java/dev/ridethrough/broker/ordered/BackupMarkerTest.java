package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.OrderedCluster.Machine;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** The markers of a backup's copies last until the restored log has grown, and no longer. */
class BackupMarkerTest extends RestoreScenario {
  /** The other disks are slower by {@code latencyMillis}, so their first writes end later. */
  @CartesianTest
  void resumesAfterACrashAtTheStartOfARestore(
      @Values(longs = {0, 50}) long latencyMillis,
      @Values(longs = {0, 2, 8, 60, 160, 300, 450}) long delayMillis,
      @Values(booleans = {true, false}) boolean crashesAll) {
    Map<Machine, SimulatedDisk> copies = copyDisksInTurnAndContinue();
    Machine last = getMachine(2);
    copies.get(getMachine(0)).setExtraLatencyMillis(4 * latencyMillis);
    copies.get(getMachine(1)).setExtraLatencyMillis(latencyMillis);
    copies.forEach(this::restoreMarkedCopy);
    cluster.waitUntil(
        "the last copy's first write", () -> !last.disk.listFiles().contains(MARKER_FILE_NAME));
    cluster.scheduler.runFor(delayMillis);

    List<Machine> crashed = crashesAll ? cluster.machines : List.of(last);
    crashed.forEach(cluster::cutPower);
    crashed.forEach(cluster::startBroker);

    cluster.waitUntilHealthy();
    startWriter();
    assertThat(cluster.<List<String>>awaitCall(getClient()::listTopics)).containsExactly("ledger");
    assertThat(readRestoreId()).isPositive();
    cluster.readHistory(history);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void eachRestoreHasAnIdThatOutlastsRebootsAndSnapshots(int voterCount) {
    backUpCluster(1, voterCount);
    assertThat(readRestoreId()).isZero();
    Set<Long> restoreIds = new HashSet<>(Set.of(0L));
    for (int count = 0; count < 2; count++) {
      stopBrokers();
      for (int index = 0; index < voterCount; index++) {
        restoreMarkedCopy(getMachine(index), backups.get(index).copyDisk());
      }
      cluster.waitUntilHealthy();
      startWriter();
      long restoreId = readRestoreId();
      assertThat(restoreIds.add(restoreId)).as("restoreId=%d is new", restoreId).isTrue();

      // The second round passes a snapshot.
      IntStream.range(0, count * 1_100).forEach(_ -> readRestoreId());
      stopBrokers();
      cluster.machines.forEach(machine -> restartOnDisk(machine, machine.disk));
      cluster.waitUntilHealthy();
      startWriter();
      assertThat(readRestoreId()).isEqualTo(restoreId);
    }
  }

  @Test
  void markersThatASnapshotHasLeftInCurrentDisksAreNoRestore() {
    startCluster(1, 3);
    stopBrokers();
    cluster.machines.forEach(machine -> markCopy(machine.disk));
    cluster.machines.forEach(cluster::startBroker);
    cluster.waitUntilHealthy();
    startWriter();

    assertThat(readRestoreId()).isZero();
  }

  @Test
  void diskOfACompletedRestoreDoesNotUndoTheNextRestore() {
    Map<Machine, SimulatedDisk> copies = copyDisksInTurnAndContinue();
    copies.forEach((machine, copy) -> restoreMarkedCopy(machine, copy.copyDisk()));
    cluster.waitUntilHealthy();
    startWriter();
    createTopic("discarded");
    stopBrokers();

    cluster.machines.subList(0, 2).forEach(each -> restoreMarkedCopy(each, copies.get(each)));
    restartOnDisk(getMachine(2), getMachine(2).disk);

    assertRestoreWaitsUntil(() -> copies.forEach(this::restoreMarkedCopy));
  }
}
