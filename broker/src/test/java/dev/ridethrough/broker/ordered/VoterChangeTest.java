package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.OrderedCluster.Machine;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One fault during a change of the brokers neither stops the log nor undoes the change. */
class VoterChangeTest extends OrderedScenario {
  private Machine findStayingFollower() {
    return cluster.getLeader() == getMachine(1) ? getMachine(2) : getMachine(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void survivesOneFailureAtAnyMomentOfADrain(int victimIndex) {
    for (int delayMillis = 0; delayMillis < 2_000; delayMillis += 70) {
      OrderedScenario scenario = new OrderedScenario() {};
      scenario.startCluster(delayMillis, 4);
      scenario.setState(scenario.getMachine(0), BrokerState.DRAINING);
      scenario.cluster.scheduler.runFor(delayMillis);
      scenario.cluster.cutPower(scenario.getMachine(victimIndex));
      scenario.cluster.scheduler.runFor(2_500);
      assertThat(scenario.tryAppend()).as("delayMillis=%d", delayMillis).isTrue();
    }
  }

  @Test
  void drainsBesideAVoterWithAFullDiskWhichIsNotReady() {
    startCluster(1, 4);
    Machine full = findStayingFollower();
    full.disk.setCapacityBytes(0);
    cluster.scheduler.runFor(31_000);
    setState(getMachine(0), BrokerState.DRAINING);
    cluster.scheduler.runFor(5_000);
    appendRecord();
    assertThat(full.getStatus().isReady()).isFalse();
  }

  @Test
  void fourVotersCommitOnlyOnThree() {
    startCluster(2, 4);
    Machine draining = cluster.listFollowers().getFirst();
    setState(draining, BrokerState.DRAINING);
    cluster.waitUntil("a promotion", () -> getMachine(3).getStatus().isVoter());
    assertThat(draining.getStatus().isVoter()).isTrue();
    cluster.listFollowers().stream()
        .filter(follower -> follower != draining)
        .forEach(cluster::cutPower);
    assertThat(tryAppend()).isFalse();
  }

  @Test
  void drainFinishesWhileBlobsKeepArriving() {
    startCluster(1, 4);
    writer.getAgent().startAppends(10, 100_000);
    getMachine(3).disk.setExtraLatencyMillis(2);

    setState(getMachine(0), BrokerState.DRAINING);

    assertThat(
            cluster.scheduler.runUntil(
                () -> getClient().getMetadata().isDrained("broker0"), 10_000))
        .isTrue();
  }

  @Test
  void absentFirstBrokerIsNotDrainedWhileItHasTheOnlyCopyOfABlob() {
    startCluster(1, 1);
    cluster.prepareGrowth(4);
    for (int index = 0; index < 100; index++) {
      writer.getAgent().appendValue(100_000);
      appendRecord();
    }
    for (int index = 0; index < 3; index++) {
      cluster.addBroker().disk.setExtraLatencyMillis(50);
    }
    cluster.waitUntil(
        "three voters",
        () -> getClient().getMetadata().brokers().stream().filter(Broker::isVoter).count() == 3);
    Machine first = getMachine(0);
    first.process.killProcess();
    cluster.scheduler.runFor(130_000);
    assertThat(getMachine(1).getStatus().missingBlobCount()).isPositive();
    setState(first, BrokerState.DRAINING);
    cluster.scheduler.runFor(5_000);
    assertThat(getClient().getMetadata().isDrained(first.id)).isFalse();

    cluster.startBroker(first);
    cluster.waitUntil("a drained broker", () -> getClient().getMetadata().isDrained(first.id));
    cluster.cutPower(first);
    cluster.setBootstrapCount(4);
    cluster.readHistory(history);
  }

  @Test
  void brokerAtANewAddressVotesOnceItIsReady() {
    startCluster(3, 3);
    for (Machine machine : cluster.machines) {
      cluster.changeAddress(machine);
      restartOnDisk(machine, machine.disk);
      cluster.waitUntilHealthy();
      assertThat(machine.getStatus().isVoter()).isTrue();
      appendRecord();
    }
  }

  @Test
  void brokerThatLostItsVoteDuringAPauseVotesOnceItIsReady() {
    startCluster(13, 3);
    Machine paused = cluster.listFollowers().getFirst();
    Machine other = cluster.listFollowers().getLast();
    paused.process.pauseProcess(130_000);
    // Its peers close their stalled connections, so it receives nothing at first.
    Runnable reconnect = cluster.isolateBroker(paused);
    cluster.scheduler.runFor(130_050);
    assertThat(paused.getStatus().isReady()).isFalse();
    reconnect.run();
    cluster.waitUntilHealthy();
    cluster.cutPower(other);
    appendRecord();
  }

  @Test
  void electsALeaderBesideAFormerOneWithAFullDisk() {
    startCluster(4, 3);
    List<Machine> followers = cluster.listFollowers();
    cluster.getLeader().disk.setCapacityBytes(0);
    cluster.scheduler.runFor(31_000);
    appendRecord();
    followers.forEach(cluster::cutPower);
    assertThat(tryAppend()).isFalse();
    followers.forEach(cluster::startBroker);
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void votersResumeAfterAPowerLossWithoutTheLearner() {
    startCluster(5, 4);
    writer.getAgent().appendValue(100_000);
    getMachine(3).disk.setExtraLatencyMillis(2_000);
    appendRecord();
    setState(getMachine(0), BrokerState.DRAINING);
    cluster.scheduler.runFor(1_000);
    cluster.machines.forEach(cluster::cutPower);
    cluster.machines.subList(0, 3).forEach(cluster::startBroker);
    cluster.scheduler.runFor(6_000);
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void electionDoesNotRestartTheAbsenceTimer() {
    startCluster(6, 3);
    cluster.cutPower(getMachine(2));
    cluster.scheduler.runFor(100_000);
    int term = cluster.getLeader().getStatus().term();
    cluster.getLeader().process.killProcess();
    cluster.machines.subList(0, 2).forEach(cluster::startBroker);
    cluster.scheduler.runFor(30_000);
    assertThat(cluster.getLeader().getStatus().term()).isGreaterThan(term);
    restartOnDisk(getMachine(1), getMachine(1).disk);
    appendRecord();
  }

  @Test
  void removedBrokerBecomesActiveOnlyOnANewDisk() {
    startCluster(7, 4);
    Machine machine = getMachine(3);
    setState(machine, BrokerState.REMOVED);
    cluster.scheduler.runFor(2_000);
    restartOnDisk(machine, machine.disk);
    cluster.waitUntilHealthy();
    assertThat(readState(machine)).isEqualTo(BrokerState.REMOVED);
    restartOnDisk(machine, new SimulatedDisk(cluster.scheduler));
    cluster.waitUntilHealthy();
    assertThat(readState(machine)).isEqualTo(BrokerState.ACTIVE);
  }

  @Test
  void refusesOneOfTwoConcurrentDrainsOfARack() {
    startCluster(8, 6);
    List<Machine> rack = List.of(getMachine(0), getMachine(3));
    rack.forEach(machine -> getClient().drainBroker(machine.id, Callback.ignoreOutcome()));
    cluster.scheduler.runFor(1_000);
    assertThat(rack.stream().map(this::readState))
        .containsExactlyInAnyOrder(BrokerState.ACTIVE, BrokerState.DRAINING);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void pausedVoterDoesNotRepeatADrain(long seed) {
    startCluster(seed, 4);
    cluster.listFollowers().getFirst().process.pauseProcess(100_000);
    // A late reply makes the client send its request to all voters.
    cluster.getLeader().disk.setExtraLatencyMillis(200);
    cluster.scheduler.runFor(1_000);
    appendRecord();
    setState(getMachine(3), BrokerState.DRAINING);
    writer.cutPower();
    startWriter();
    setState(getMachine(3), BrokerState.ACTIVE);
    cluster.scheduler.runFor(105_000);
    assertThat(readState(getMachine(3))).isEqualTo(BrokerState.ACTIVE);
  }

  @Test
  void servesAClientThatWasPausedForSeveralEpochs() {
    startCluster(10, 3);
    writer.pauseProcess(200_000);
    cluster.scheduler.runFor(200_000);
    appendRecord();
  }

  @Test
  @ExpectedToFail(
      value = "a voter that was absent for 2 minutes has lost its vote",
      withExceptions = AssertionError.class)
  void resumesWhenTheLongerAbsentOfTwoCrashedVotersReturns() {
    startCluster(11, 3);
    getMachine(2).process.killProcess();
    cluster.scheduler.runFor(150_000);
    getMachine(1).process.killProcess();
    cluster.startBroker(getMachine(2));
    cluster.scheduler.runFor(20_000);
    appendRecord();
  }

  @Test
  @ExpectedToFail(
      value = "a rebooted voter cannot rule out that its disk is old",
      withExceptions = AssertionError.class)
  void resumesWithTwoVotersAfterReboots() {
    startCluster(12, 3);
    cluster.machines.forEach(cluster::cutPower);
    cluster.machines.subList(0, 2).forEach(cluster::startBroker);
    cluster.scheduler.runFor(20_000);
    appendRecord();
  }

  @Test
  @ExpectedToFail(
      value = "a vote belongs to an address, not to a broker's ID",
      withExceptions = AssertionError.class)
  void resumesAfterTwoVotersMoveAtOnce() {
    startCluster(13, 3);
    List<Machine> moving = cluster.machines.subList(0, 2);
    moving.forEach(machine -> machine.process.killProcess());
    moving.forEach(cluster::changeAddress);
    moving.forEach(cluster::startBroker);
    cluster.scheduler.runFor(20_000);
    appendRecord();
  }

  @Test
  @ExpectedToFail(
      value = "the disk may be a copy, and no other voter can commit the change",
      withExceptions = AssertionError.class)
  void resumesAfterTheOnlyVoterMoves() {
    startCluster(13, 1);
    writer.cutPower();
    getMachine(0).process.killProcess();
    cluster.changeAddress(getMachine(0));
    cluster.startBroker(getMachine(0));

    assertThat(cluster.scheduler.runUntil(() -> cluster.findLeader().isPresent(), 20_000)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"14,3,false", "15,3,true", "16,5,false", "17,5,true"})
  void spareBrokerReplacesAVoterWhoseDiskHasFailed(long seed, int voterCount, boolean isLeader) {
    startCluster(new OrderedCluster(seed, voterCount + 1, voterCount + 1, voterCount / 2));
    Machine spare =
        cluster.machines.stream()
            .filter(machine -> !machine.getStatus().isVoter())
            .findFirst()
            .orElseThrow();
    Machine failed = isLeader ? cluster.getLeader() : cluster.listFollowers().getFirst();
    cluster.<Integer>awaitCall(
        callback ->
            getClient()
                .createTopics(List.of(Topics.createInputSpec(new UUID(0, 1), 12)), callback));
    failed.disk.setErrorProbability(1);
    cluster.scheduler.runFor(150_000);
    assertThat(spare.getStatus().isVoter()).isTrue();
    assertThat(failed.getStatus().isVoter()).isFalse();
    assertThat(failed.getStatus().isReady()).isFalse();

    Machine stopped = cluster.getLeader();
    stopped.process.killProcess();
    appendRecord();
    cluster.scheduler.runFor(3_000);
    assertThat(getClient().getMetadata().topics())
        .flatMap(BrokerMetadata.Topic::partitions)
        .isNotEmpty()
        .noneMatch(stores -> stores.currentStores().contains(failed.id));
    cluster.startBroker(stopped);
    failed.disk.setErrorProbability(0);
    cluster.waitUntilHealthy();
    cluster.readHistory(history);
  }

  @Test
  void voterWhoseDiskHasFailedKeepsItsVoteWithoutASpareBroker() {
    startCluster(18, 3);
    getMachine(0).disk.setErrorProbability(1);
    cluster.scheduler.runFor(150_000);
    getMachine(1).process.killProcess();
    getMachine(0).disk.setErrorProbability(0);
    appendRecord();
  }
}
