package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.node.Disk;
import dev.ridethrough.simulator.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts of voters whose disks may be empty, old or corrupt. */
class VoterRecoveryTest {
  private final TopicHistory history = new TopicHistory("ledger");
  private OrderedCluster cluster;
  private CheckingClient client;

  private void startCluster(long seed, int brokerCount) {
    cluster = new OrderedCluster(seed, brokerCount);
    client = cluster.startClients(history).getFirst();
    appendRecord();
  }

  private void appendRecord() {
    client.appendValue(100);
    cluster.waitUntil("an append", client::isIdle);
    assertThat(client.failureCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void waitsForTheOnlyVoterThatStillHoldsARecord(boolean isEmpty, boolean keepsWitness) {
    startCluster(1, 3);
    OrderedCluster.Machine holder = cluster.getLeader();
    OrderedCluster.Machine lagging = cluster.listFollowers().getFirst();
    OrderedCluster.Machine damaged = cluster.listFollowers().getLast();
    Runnable healLagging = cluster.isolateBroker(lagging);
    SimulatedDisk oldDisk =
        isEmpty ? new SimulatedDisk(cluster.scheduler) : damaged.disk.copyDisk();
    appendRecord();
    Runnable healHolder = cluster.isolateBroker(holder);
    damaged.process.killProcess();
    if (!keepsWitness) {
      cluster.cutPower(damaged);
    }
    damaged.disk = oldDisk;
    cluster.startBroker(damaged);
    healLagging.run();
    cluster.scheduler.runFor(10_000);
    assertThat(cluster.findLeader()).isEmpty();
    healHolder.run();
    cluster.waitUntilHealthy();
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void electsLongestLogAlthoughItsTermIsBehind() {
    OrderedCluster voters = new OrderedCluster(1, 3);
    List<CheckingClient> writers = voters.startClients(new TopicHistory("ledger"));
    OrderedCluster.Machine leader = voters.getLeader();
    List<OrderedCluster.Machine> followers = voters.listFollowers();
    Comparator<OrderedCluster.Machine> byTerm =
        Comparator.comparing(machine -> machine.getStatus().term());
    IntSupplier latestTerm = () -> Collections.max(followers, byTerm).getStatus().term();
    int firstTerm = latestTerm.getAsInt();
    followers.forEach(follower -> follower.disk.setExtraLatencyMillis(100));
    Runnable reconnectLeader =
        voters
            .simulation
            .getNetwork()
            .addPartition(
                (from, to) ->
                    from.id().startsWith("broker")
                        && to.id().startsWith("broker")
                        && List.of(from.id(), to.id()).contains(leader.id));
    writers.forEach(writer -> writer.startAppends(10, 100));
    // Each election loses its vote requests, so that the term grows without a new entry.
    while (latestTerm.getAsInt() < firstTerm + 2) {
      int term = latestTerm.getAsInt();
      voters.waitUntil("an election", () -> latestTerm.getAsInt() > term);
      List<Runnable> repairs = followers.stream().map(voters::isolateBroker).toList();
      voters.scheduler.runFor(2_000);
      repairs.forEach(Runnable::run);
    }
    OrderedCluster.Machine emptied = Collections.min(followers, byTerm);
    voters.cutPower(emptied);
    emptied.disk = new SimulatedDisk(voters.scheduler);
    voters.startBroker(emptied);
    reconnectLeader.run();

    assertThat(voters.getLeader()).isSameAs(leader);
  }

  @Test
  void votesForNoCandidateBehindAnotherVotersReport() {
    startCluster(2, 3);
    OrderedCluster.Machine holder = cluster.getLeader();
    OrderedCluster.Machine damaged = cluster.listFollowers().getLast();
    Runnable heal = cluster.isolateBroker(cluster.listFollowers().getFirst());
    SimulatedDisk oldDisk = damaged.disk.copyDisk();
    appendRecord();
    cluster.machines.forEach(cluster::cutPower);
    damaged.disk = oldDisk;
    // The holder reports, but cannot write a term, and so cannot be a candidate.
    holder.disk.setCapacityBytes(0);
    heal.run();
    cluster.machines.forEach(cluster::startBroker);
    cluster.scheduler.runFor(10_000);
    assertThat(cluster.findLeader()).isEmpty();
    holder.disk.setCapacityBytes(1L << 30);
    cluster.waitUntilHealthy();
    appendRecord();
    cluster.readHistory(history);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgesNothingThatOnlyOneVoterHasSynced(boolean isLeaderFast) {
    startCluster(9, 3);
    OrderedCluster.Machine fast =
        isLeaderFast ? cluster.getLeader() : cluster.listFollowers().getFirst();
    cluster.machines.forEach(
        machine -> machine.disk.setExtraLatencyMillis(machine == fast ? 0 : 200));
    client.startAppends(10, 100);
    cluster.scheduler.runFor(1_500);
    cluster.machines.forEach(cluster::cutPower);
    fast.disk = new SimulatedDisk(cluster.scheduler);
    cluster.machines.forEach(cluster::startBroker);
    client.stopAppends();
    cluster.waitUntil("all appends", client::isIdle);
    assertThat(history.getEndOffset()).isGreaterThan(50);
    cluster.readHistory(history);
  }

  @Test
  void resumesWithTwoVotersAfterProcessCrashes() {
    startCluster(3, 3);
    cluster.machines.forEach(machine -> machine.process.killProcess());
    cluster.machines.subList(0, 2).forEach(cluster::startBroker);
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void survivesPowerLossWhileAThirdVoterIsAbsentAndRestoresThatVoter() {
    startCluster(4, 3);
    OrderedCluster.Machine absent = cluster.machines.getLast();
    cluster.cutPower(absent);
    cluster.scheduler.runFor(130_000);
    cluster.machines.forEach(cluster::cutPower);
    cluster.machines.subList(0, 2).forEach(cluster::startBroker);
    appendRecord();
    cluster.startBroker(absent);
    cluster.scheduler.runFor(2_000);
    cluster.cutPower(cluster.machines.getFirst());
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void continuesAfterTwoLostDisksOnlyIfTheOperatorAccepts() {
    startCluster(5, 3);
    List<OrderedCluster.Machine> emptied = cluster.listFollowers();
    emptied.forEach(cluster::cutPower);
    emptied.forEach(machine -> machine.disk = new SimulatedDisk(cluster.scheduler));
    emptied.forEach(cluster::startBroker);
    cluster.scheduler.runFor(20_000);
    assertThat(cluster.findLeader()).isEmpty();
    emptied.forEach(cluster::cutPower);
    emptied.forEach(machine -> machine.trustsDisk = true);
    emptied.forEach(cluster::startBroker);
    cluster.waitUntilHealthy();
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void trustedEmptyDisksWaitForTheIntactOne() {
    startCluster(5, 3);
    OrderedCluster.Machine intact = cluster.findLeader().orElseThrow();
    List<OrderedCluster.Machine> emptied = cluster.listFollowers();
    cluster.machines.forEach(cluster::cutPower);
    emptied.forEach(this::startOnTrustedEmptyDisk);
    cluster.scheduler.runFor(20_000);
    assertThat(cluster.findLeader()).isEmpty();
    intact.trustsDisk = true;
    cluster.startBroker(intact);
    cluster.waitUntilHealthy();
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void trustedEmptyDisksFoundAClusterOnceAllBrokersRun() {
    startCluster(5, 3);
    cluster.machines.forEach(cluster::cutPower);
    cluster.machines.forEach(this::startOnTrustedEmptyDisk);
    assertThat(cluster.scheduler.runUntil(() -> cluster.findLeader().isPresent(), 20_000)).isTrue();
  }

  private void startOnTrustedEmptyDisk(OrderedCluster.Machine machine) {
    machine.disk = new SimulatedDisk(cluster.scheduler);
    machine.trustsDisk = true;
    cluster.startBroker(machine);
  }

  @Test
  void holdsEveryBlobOnceReadyOnAnEmptyDisk() {
    startCluster(7, 3);
    int blobCount = 20;
    for (int index = 0; index < blobCount; index++) {
      client.appendValue(100_000);
      cluster.waitUntil("an append", client::isIdle);
    }
    for (OrderedCluster.Machine machine : cluster.machines) {
      cluster.cutPower(machine);
      machine.disk = new SimulatedDisk(cluster.scheduler);
      cluster.startBroker(machine);
      cluster.waitUntilHealthy();
      assertThat(machine.disk.listFiles())
          .filteredOn(name -> name.startsWith("blob-"))
          .hasSize(blobCount);
    }
    cluster.readHistory(history);
  }

  @Test
  void ignoresTheDiskOfAnotherCluster() {
    OrderedCluster other = new OrderedCluster(60, 3);
    for (int termCount = 0; termCount < 5; termCount++) {
      other.getLeader().process.pauseProcess(1_000);
      other.scheduler.runFor(3_000);
    }
    startCluster(6, 3);
    OrderedCluster.Machine machine = cluster.machines.getFirst();
    cluster.cutPower(machine);
    machine.disk = new SimulatedDisk(cluster.scheduler);
    SimulatedDisk foreignDisk = other.machines.getFirst().disk;
    foreignDisk.listFiles().forEach(name -> copyFile(foreignDisk, machine.disk, name, _ -> {}));
    cluster.startBroker(machine);
    cluster.scheduler.runFor(10_000);
    assertThat(machine.getStatus().isReady()).isFalse();
    appendRecord();
    cluster.readHistory(history);
  }

  private static void copyFile(Disk source, Disk target, String name, Consumer<byte[]> editor) {
    try {
      byte[] content = new byte[(int) source.getFileSize(name)];
      source.readBytes(name, 0, ByteBuffer.wrap(content));
      editor.accept(content);
      target.writeBytes(name, 0, ByteBuffer.wrap(content));
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsRecordsOfSmallClustersThroughPowerLoss(int brokerCount) {
    startCluster(7, brokerCount);
    client.startAppends(20, 40_000);
    for (int lossCount = 0; lossCount < 10; lossCount++) {
      cluster.scheduler.runFor(cluster.scheduler.getRandom().nextInt(1_000));
      cluster.machines.forEach(cluster::cutPower);
      cluster.machines.forEach(cluster::startBroker);
    }
    client.stopAppends();
    cluster.waitUntil("all appends", client::isIdle);
    assertThat(history.getEndOffset()).isGreaterThan(100);
    cluster.readHistory(history);
  }

  @Test
  void refusesToStartTheOnlyVoterOnACorruptJournal() {
    startCluster(8, 1);
    OrderedCluster.Machine machine = cluster.getLeader();
    cluster.cutPower(machine);
    copyFile(
        machine.disk,
        machine.disk,
        machine.disk.listFiles().getLast(),
        content -> content[150] ^= 1);
    cluster.startBroker(machine);
    assertThatThrownBy(() -> cluster.scheduler.runFor(1_000))
        .hasMessageContaining("empty, old or corrupt");
  }
}
