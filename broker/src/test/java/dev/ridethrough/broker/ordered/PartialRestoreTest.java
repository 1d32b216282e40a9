package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import dev.ridethrough.broker.ordered.OrderedCluster.Machine;
import dev.ridethrough.broker.raft.PeerReport.DiskState;
import dev.ridethrough.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore misses brokers, which start on their discarded disks. */
class PartialRestoreTest extends RestoreScenario {
  @ParameterizedTest
  @CsvSource({"1,3,false", "2,3,true", "3,5,false", "4,5,true"})
  void discardedDiskThatStartsWithTheOthersDoesNotUndoTheRestore(
      long seed, int voterCount, boolean reboots) {
    backUpCluster(seed, voterCount);
    createTopic("discarded");
    Machine missed = getMachine(0);
    stopBrokers();
    if (reboots) {
      cluster.cutPower(missed);
    }
    restoreOthers(missed);
    cluster.startBroker(missed);
    assertRestoreWaitsFor(missed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void voterThatJoinedAfterTheBackupDoesNotUndoTheRestore(long seed) {
    backUpCluster(seed, 3);
    Machine added = replaceFirstVoter();
    cluster.cutPower(added);
    cluster.startBroker(added);
    restartOnDisk(getMachine(1), backups.get(1));
    cluster.scheduler.runFor(1_000);
    restartOnDisk(getMachine(0), backups.get(0));
    restartOnDisk(getMachine(2), backups.get(2));
    assertRestoreWaitsFor(added);
  }

  @ParameterizedTest
  @CsvSource({"1,0,false", "2,300,false", "3,0,true", "4,300,true"})
  void discardedDiskReachesNoClientOfTheRestoredCluster(
      long seed, int discardedRecordCount, boolean keepsRunning) {
    backUpCluster(seed, 5);
    IntStream.range(0, 20).forEach(index -> createTopic("discarded" + index));
    for (int index = 0; index < discardedRecordCount; index++) {
      cluster.<Long>awaitCall(
          callback -> getClient().appendRecord("discarded0", 0, new byte[1], callback));
    }
    Machine missed = getMachine(0);
    Runnable heal = cluster.isolateBroker(missed);
    writer.cutPower();
    if (!keepsRunning) {
      missed.process.killProcess();
    }
    restoreOthers(missed);
    cluster.scheduler.runFor(8_000);
    startWriter();
    IntStream.range(0, 100).forEach(_ -> appendRecord());

    heal.run();
    cluster.startBroker(missed);
    for (int index = 0; index < 10; index++) {
      OrderedClient client = cluster.startClient("started" + index, history).getAgent().client;
      cluster.scheduler.runFor(500);
      assertThat(client.getMetadata().topics()).extracting(Topic::name).containsExactly("ledger");
      appendRecord();
    }
    assertThat(missed.getStatus().isReady()).isFalse();
    if (!keepsRunning) {
      assertThat(missed.process.getAgent().getConfirmedClusterId())
          .as("the ID that starts its store")
          .isZero();
    }
  }

  /** Slow disks prolong the time between the restored voters' admission and their first commit. */
  @ParameterizedTest
  @ValueSource(longs = {50, 250, 450, 650, 850})
  void discardedDiskThatAppearsBeforeTheFirstCommitChangesNothing(long delayMillis) {
    backUpCluster(delayMillis, 3);
    Machine added = replaceFirstVoter();
    Runnable heal = cluster.isolateBroker(added);
    cluster.startBroker(added);
    backups.forEach(disk -> disk.setExtraLatencyMillis(200));
    restoreOthers(added);
    cluster.waitUntil(
        "the admissions",
        () ->
            cluster.machines.subList(0, 3).stream()
                .allMatch(
                    machine -> machine.process.getAgent().getDiskState() == DiskState.CURRENT));
    cluster.scheduler.runFor(delayMillis);
    heal.run();

    assertThat(
            cluster.scheduler.runUntil(
                () -> added.process.getAgent().getConfirmedClusterId() != 0, 10_000))
        .as("the discarded disk serves clients")
        .isFalse();
    startWriter();
    assertThat(cluster.<List<String>>awaitCall(getClient()::listTopics)).containsExactly("ledger");
  }

  @ParameterizedTest
  @CsvSource({"1,3", "2,3", "3,3", "4,5", "5,5"})
  void resumesFromCopiesThatWereTakenOneAfterAnother(long seed, int voterCount) {
    startCluster(new OrderedCluster(seed, voterCount, voterCount, voterCount / 2));
    writer.cutPower();
    // The leader's restart begins a term that only the last copy has.
    List<Machine> order = new ArrayList<>(cluster.listFollowers());
    order.add(order.size() - 1, cluster.getLeader());
    Map<Machine, SimulatedDisk> copies = copyDisksInTurn(order);
    cluster.machines.forEach(cluster::cutPower);
    copies.forEach(this::restoreMarkedCopy);
    cluster.waitUntilHealthy();
    cluster.readHistory(history);
  }

  @Test
  void discardedDiskWithoutItsWitnessFileDoesNotUndoARestoreFromSuccessiveCopies() {
    Map<Machine, SimulatedDisk> copies = copyDisksInTurnAndContinue();
    Map<Machine, SimulatedDisk> disks = new LinkedHashMap<>(copies);
    disks.put(getMachine(2), getMachine(2).disk);
    disks.forEach(this::restartOnDisk);
    assertRestoreWaitsUntil(() -> copies.forEach(this::restoreMarkedCopy));
  }

  /** The restart of a follower begins no term, and no restart follows the last copy. */
  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "1,false", "1,true", "2,false", "2,true"})
  void discardedDiskInTheTermOfTheLastCopyDoesNotUndoARestore(
      int missedIndex, boolean marksCopies) {
    startCluster(1, 3);
    List<Machine> order = new ArrayList<>(List.of(cluster.getLeader()));
    order.addAll(cluster.listFollowers());
    Map<Machine, SimulatedDisk> copies = copyDisksInTurn(order);
    createTopic("discarded");
    stopBrokers();
    Machine missed = order.get(missedIndex);
    order.stream()
        .filter(machine -> machine != missed)
        .forEach(
            machine ->
                restartOnDisk(
                    machine, marksCopies ? markCopy(copies.get(machine)) : copies.get(machine)));
    restartOnDisk(missed, missed.disk);
    assertRestoreWaitsUntil(() -> copies.forEach(this::restoreMarkedCopy));
  }

  /** A negative {@code leadMillis} starts the restored brokers first. */
  @ParameterizedTest
  @CsvSource({
    "1,0,false",
    "2,0,true",
    "3,8000,false",
    "4,-8000,false",
    "5,-8000,true",
    "3,-3,false",
    "11,-3,true",
    "40,0,true",
    "58,-2,true"
  })
  void brokersThatReplacedAllVotersDoNotUndoTheRestore(
      long seed, long leadMillis, boolean reboots) {
    assertReplacementsDoNotUndoRestore(seed, leadMillis, reboots, this::restoreMarkedCopy);
  }

  @ParameterizedTest
  @CsvSource({"1,0,false", "2,0,true", "3,8000,false", "4,-8000,true", "5,300,true", "3,-3,false"})
  void brokersThatReplacedAllVotersDoNotUndoAnUnmarkedRestore(
      long seed, long leadMillis, boolean reboots) {
    assertReplacementsDoNotUndoRestore(seed, leadMillis, reboots, this::restartOnDisk);
  }

  /** The copy of the remaining voter starts first, and catches up like any old disk. */
  @Test
  void brokersThatReplacedTwoVotersStopBesideAnUnmarkedRestore() {
    backUpCluster(1, 3);
    List<Machine> added = List.of(replaceVoter(getMachine(0)), replaceVoter(getMachine(1)));
    stopBrokers();
    added.forEach(cluster::startBroker);
    for (int index = 2; index >= 0; index--) {
      restartOnDisk(getMachine(index), backups.get(index));
      cluster.scheduler.runFor(8_000);
    }

    assertThat(cluster.scheduler.runUntil(() -> cluster.findLeader().isPresent(), 15_000))
        .isFalse();
  }

  /** Each former voter's disk ends at another configuration, so they are no restored majority. */
  @Test
  void rebootedFormerVotersDoNotStopTheirReplacements() {
    startCluster(1, 3);
    List<Machine> formerVoters = List.copyOf(cluster.machines);
    for (Machine voter : formerVoters) {
      Machine added = cluster.addBroker();
      cluster.waitUntil("the added broker", () -> added.getStatus().isReady());
      cluster.setBootstrapCount(cluster.machines.size());
      cluster.cutPower(voter);
      cluster.scheduler.runFor(130_000);
    }

    for (Machine voter : formerVoters) {
      cluster.startBroker(voter);
      cluster.scheduler.runFor(8_000);
      appendRecord();
    }
    cluster.waitUntilHealthy();
  }

  private void assertReplacementsDoNotUndoRestore(
      long seed, long leadMillis, boolean reboots, BiConsumer<Machine, SimulatedDisk> restorer) {
    backUpCluster(seed, 3);
    List<Machine> restored = List.copyOf(cluster.machines);
    List<Machine> added = restored.stream().map(this::replaceVoter).toList();
    createTopic("discarded");
    stopBrokers();
    if (reboots) {
      added.forEach(cluster::cutPower);
    }
    cluster.setBootstrapCount(6);
    if (leadMillis >= 0) {
      added.forEach(cluster::startBroker);
      cluster.scheduler.runFor(leadMillis);
    }
    for (int index = 0; index < restored.size(); index++) {
      restorer.accept(restored.get(index), backups.get(index));
      cluster.scheduler.runFor(Math.abs(leadMillis));
    }
    added.forEach(cluster::startBroker);
    cluster.scheduler.runFor(1_000);

    assertThat(
            cluster.scheduler.runUntil(
                () -> added.stream().anyMatch(machine -> machine.getStatus().isLeader()), 15_000))
        .as("the discarded log has a leader")
        .isFalse();
    added.forEach(cluster::cutPower);
    restored.forEach(cluster::cutPower);
    restored.forEach(cluster::startBroker);
    cluster.getLeader();
    startWriter();
    assertThat(cluster.<List<String>>awaitCall(getClient()::listTopics)).containsExactly("ledger");
    cluster.readHistory(history);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void markedCopyReplacesOneLostDisk(int voterCount) throws IOException {
    backUpCluster(1, voterCount);
    createTopic("later");
    restoreMarkedCopy(getMachine(0), backups.getFirst());
    cluster.waitUntilHealthy();
    cluster.scheduler.runFor(1_000);
    assertThat(getMachine(0).disk.listFiles()).doesNotContain(MARKER_FILE_NAME);
    assertThat(readRestoreId()).isZero();
    assertThat(cluster.<List<String>>awaitCall(getClient()::listTopics)).contains("later");
  }

  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "1,false", "1,true", "2,false", "2,true"})
  void discardedDiskDoesNotUndoARestoreFromSuccessiveCopies(int missedIndex, boolean reboots) {
    Map<Machine, SimulatedDisk> copies = copyDisksInTurnAndContinue();
    Machine missed = getMachine(missedIndex);
    cluster.machines.stream()
        .filter(machine -> machine != missed)
        .forEach(machine -> restartOnDisk(machine, copies.get(machine)));
    if (reboots) {
      cluster.cutPower(missed);
    }
    cluster.startBroker(missed);
    assertRestoreWaitsUntil(() -> copies.forEach(this::restoreMarkedCopy));
  }

  enum Change {
    REPLACED_VOTER,
    RAISED_FAULT_TOLERANCE,
    GROWTH_FROM_ONE_BROKER
  }

  @ParameterizedTest
  @EnumSource
  void markedCopiesFromBeforeAChangeOfVotersReplaceLostDisks(Change change) {
    backUpCluster(1, change == Change.GROWTH_FROM_ONE_BROKER ? 1 : 3, 5);
    switch (change) {
      case REPLACED_VOTER -> {
        replaceVoter(getMachine(2));
        cluster.machines.remove(2).process.killProcess();
      }
      case RAISED_FAULT_TOLERANCE -> {
        cluster.faultTolerance = 2;
        addBrokers(5);
      }
      case GROWTH_FROM_ONE_BROKER -> {
        cluster.prepareGrowth(3);
        addBrokers(3);
      }
    }
    createTopic("later");

    for (int index = 0; index < cluster.faultTolerance; index++) {
      restoreMarkedCopy(getMachine(index), backups.get(index));
    }

    for (int count = 0; count < 5; count++) {
      cluster.scheduler.runFor(1_000);
      appendRecord();
    }
    cluster.waitUntilHealthy();
    assertThat(cluster.<List<String>>awaitCall(getClient()::listTopics)).contains("later");
  }

  @Test
  @ExpectedToFail(
      value = "the copy equals one that replaces a lost disk, which must not stop the log",
      withExceptions = AssertionError.class)
  void brokersThatJoinedAClusterOfOneDoNotUndoItsRestore() {
    backUpCluster(1, 1, 3);
    cluster.prepareGrowth(3);
    addBrokers(3);
    createTopic("discarded");
    stopBrokers();
    restoreMarkedCopy(getMachine(0), backups.getFirst());
    cluster.machines.forEach(cluster::startBroker);

    assertThat(cluster.scheduler.runUntil(() -> cluster.findLeader().isPresent(), 15_000))
        .isFalse();
  }

  @Test
  void trustedDisksResumeBesideAMarkedCopyAndAnEmptyDisk() {
    backUpCluster(1, 3);
    createTopic("later");
    stopBrokers();
    cluster.machines.forEach(machine -> machine.trustsDisk = true);
    cluster.startBroker(getMachine(2));
    restoreMarkedCopy(getMachine(0), backups.getFirst());
    restartOnDisk(getMachine(1), new SimulatedDisk(cluster.scheduler));

    cluster.waitUntilHealthy();
    startWriter();
    assertThat(cluster.<List<String>>awaitCall(getClient()::listTopics)).contains("later");
  }

  /** They equal two such copies beside a missed directory. */
  @Test
  void unmarkedSuccessiveCopiesWaitUntilTheyAreMarked() {
    Map<Machine, SimulatedDisk> copies = copyDisksInTurnAndContinue();
    copies.forEach(this::restartOnDisk);
    assertRestoreWaitsUntil(() -> copies.forEach(this::restoreMarkedCopy));
  }

  private void addBrokers(int brokerCount) {
    cluster.setBootstrapCount(brokerCount);
    while (cluster.machines.size() < brokerCount) {
      cluster.addBroker();
    }
    cluster.waitUntilHealthy();
    cluster.waitUntil("all voters", () -> cluster.listFollowers().size() == brokerCount - 1);
    cluster.scheduler.runFor(2_000);
  }

  /** Returns the new voter, and leaves all brokers stopped. */
  private Machine replaceFirstVoter() {
    Machine added = replaceVoter(getMachine(0));
    createTopic("discarded");
    stopBrokers();
    return added;
  }

  private Machine replaceVoter(Machine voter) {
    Machine added = cluster.addBroker();
    cluster.waitUntilHealthy();
    setState(voter, BrokerState.DRAINING);
    cluster.waitUntil("a drain", () -> getClient().getMetadata().isDrained(voter.id));
    return added;
  }

  private void restoreOthers(Machine missed) {
    IntStream.range(0, backups.size())
        .filter(index -> getMachine(index) != missed)
        .forEach(index -> restartOnDisk(getMachine(index), backups.get(index)));
  }

  private void assertRestoreWaitsFor(Machine missed) {
    assertRestoreWaitsUntil(() -> restartOnDisk(missed, new SimulatedDisk(cluster.scheduler)));
  }
}
