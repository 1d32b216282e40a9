package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.OrderedCluster.Machine;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** At a fault tolerance of 2, the ordered topics survive any two racks with their disks. */
class FiveVoterTest extends OrderedScenario {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("ordered.seeds", 10));
  }

  private void startFiveVoters(long seed, int brokerCount) {
    startCluster(new OrderedCluster(seed, brokerCount, brokerCount, 2));
    assertThat(cluster.listFollowers()).hasSize(4);
  }

  /** Commits a record and a blob on three voters, and returns those in a random order. */
  private List<Machine> commitOnThreeVoters(int seed, List<SimulatedDisk> oldDisks) {
    List<Machine> followers = cluster.listFollowers();
    List<Machine> holders = new ArrayList<>(followers.subList(0, 2));
    holders.add(cluster.getLeader());
    Collections.shuffle(holders, new Random(seed));
    holders.forEach(holder -> oldDisks.add(holder.disk.copyDisk()));
    List<Runnable> repairs = followers.subList(2, 4).stream().map(cluster::isolateBroker).toList();
    writer.getAgent().appendValue(100_000);
    appendRecord();
    // A running client would detect the loss, which a new one cannot.
    writer.cutPower();
    repairs.forEach(Runnable::run);
    return holders;
  }

  private void rebootWithOneOldDisk(int seed, int downCount) {
    startFiveVoters(seed, 5);
    List<SimulatedDisk> oldDisks = new ArrayList<>();
    List<Machine> holders = commitOnThreeVoters(seed, oldDisks);
    cluster.machines.forEach(cluster::cutPower);
    holders.getLast().disk = oldDisks.getLast();
    cluster.machines.stream()
        .filter(machine -> !holders.subList(0, downCount).contains(machine))
        .forEach(cluster::startBroker);
  }

  private void assertAllRecordsSurvive() {
    startWriter();
    appendRecord();
    cluster.readHistory(history);
  }

  private void waitForToleratedLosses(int rackCount) {
    cluster.waitUntil(
        "toleratedRackLossCount=" + rackCount,
        () -> getClient().getRedundancy().toleratedRackLossCount() == rackCount);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void resumesAfterARebootWithOneVoterDownAndOneOldDisk(int seed) {
    rebootWithOneOldDisk(seed, 1);
    assertThat(cluster.scheduler.runUntil(() -> cluster.findLeader().isPresent(), 7_000)).isTrue();
    assertAllRecordsSurvive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void waitsAfterARebootWithOneVoterDownAndOneEmptyDisk(int seed) {
    startFiveVoters(seed, 5);
    List<SimulatedDisk> oldDisks = new ArrayList<>();
    List<Machine> holders = commitOnThreeVoters(seed, oldDisks);
    cluster.machines.forEach(cluster::cutPower);
    holders.get(1).disk = oldDisks.get(1);
    holders.getLast().disk = new SimulatedDisk(cluster.scheduler);
    cluster.machines.stream()
        .filter(machine -> machine != holders.getFirst())
        .forEach(cluster::startBroker);
    assertThat(cluster.scheduler.runUntil(() -> cluster.findLeader().isPresent(), 20_000))
        .isFalse();
    cluster.startBroker(holders.getFirst());
    assertAllRecordsSurvive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void waitsAfterARebootWithTwoVotersDownAndStillListsTheBrokers(int seed) {
    rebootWithOneOldDisk(seed, 2);
    startWriter();
    cluster.scheduler.runFor(20_000);
    assertThat(cluster.findLeader()).isEmpty();
    assertThat(getClient().listKnownBrokers()).hasSize(5);
    assertThat(getClient().listLiveBrokers()).hasSize(3);
    cluster.machines.forEach(cluster::startBroker);
    cluster.waitUntilHealthy();
    appendRecord();
    cluster.readHistory(history);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsRecordsWhoseOtherTwoHoldersLoseTheirDisks(int seed) {
    startFiveVoters(seed, 5);
    List<Machine> lost = commitOnThreeVoters(seed, new ArrayList<>()).subList(0, 2);
    lost.forEach(cluster::cutPower);
    assertAllRecordsSurvive();
    waitForToleratedLosses(0);

    restartOnDisk(lost.getFirst(), new SimulatedDisk(cluster.scheduler));
    waitForToleratedLosses(1);
    restartOnDisk(lost.getLast(), new SimulatedDisk(cluster.scheduler));
    cluster.waitUntilHealthy();
    cluster.machines.stream()
        .filter(other -> !lost.contains(other))
        .limit(2)
        .forEach(cluster::cutPower);
    appendRecord();
    cluster.readHistory(history);
  }

  /** The former leader counts an acknowledgement that the old disk has lost. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void skippedLeaderCannotCommitWithALostAcknowledgement(int seed) {
    startFiveVoters(seed, 5);
    Machine leader = cluster.getLeader();
    List<Machine> followers = cluster.listFollowers();
    Machine reverted = followers.getFirst();
    int term = leader.getStatus().term();
    SimulatedDisk oldDisk = reverted.disk.copyDisk();
    Set<String> side = Set.of(leader.id, reverted.id, "writer0");
    Runnable heal =
        cluster
            .simulation
            .getNetwork()
            .addPartition((from, to) -> side.contains(from.id()) != side.contains(to.id()));
    // Without an election, the others stay in the leader's term.
    List<Runnable> repairs = followers.subList(1, 4).stream().map(cluster::isolateBroker).toList();
    writer.getAgent().appendValue(100);
    cluster.scheduler.runFor(20);
    leader.process.pauseProcess(8_000);
    restartOnDisk(reverted, oldDisk);
    heal.run();
    repairs.forEach(Runnable::run);
    cluster.scheduler.runFor(7_500);

    // The voters have left every term in which the skipped one can have campaigned.
    assertThat(reverted.getStatus().isReady()).isTrue();
    assertThat(followers).allMatch(follower -> follower.getStatus().term() > term + 2);
    cluster.waitUntilHealthy();
    cluster.waitUntil("the append's outcome", writer.getAgent()::isIdle);
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void resumesIfTheLongestLogFailsAfterItsReport() {
    startFiveVoters(1, 5);
    Machine leader = cluster.getLeader();
    cluster.listFollowers().forEach(cluster::cutPower);
    writer.getAgent().appendValue(100);
    cluster.scheduler.runFor(100);
    writer.cutPower();
    cluster.cutPower(leader);
    // It reports, but cannot write a term, and so cannot be a candidate.
    leader.disk.setCapacityBytes(0);
    cluster.machines.forEach(cluster::startBroker);
    cluster.scheduler.runFor(2_000);
    assertThat(cluster.findLeader()).isEmpty();
    cluster.cutPower(leader);
    cluster.getLeader();
    assertAllRecordsSurvive();
  }

  @Test
  void raisesARunningClusterOnceItHasFiveRacks() {
    startCluster(new OrderedCluster(1, 3, 5, 1));
    writer.getAgent().startAppends(20, 100_000);
    cluster.faultTolerance = 2;
    cluster.setBootstrapCount(5);
    Machine fourth = cluster.addBroker();
    cluster.scheduler.runFor(5_000);
    assertThat(fourth.getStatus().isReady()).isFalse();
    assertThat(getClient().getRedundancy()).isEqualTo(new Redundancy(FaultTolerance.DEFAULT, 1));

    cluster.addBroker();
    cluster.waitUntilHealthy();
    cluster.machines.subList(0, 2).forEach(cluster::cutPower);
    writer.getAgent().stopAppends();
    cluster.waitUntil("all appends", writer.getAgent()::isIdle);
    assertThat(writer.getAgent().failureCount).isZero();
    appendRecord();
    cluster.<List<String>>awaitCall(getClient()::listTopics);
    assertThat(getClient().getRedundancy().faultTolerance()).isEqualTo(new FaultTolerance(2, 2));
    cluster.readHistory(history);
  }

  @Test
  void replacesTwoLostVotersWithSpareBrokers() {
    startFiveVoters(2, 7);
    cluster.listFollowers().subList(0, 2).forEach(cluster::cutPower);
    waitForToleratedLosses(0);
    cluster.scheduler.runFor(120_000);
    waitForToleratedLosses(2);
    cluster.listFollowers().stream()
        .filter(voter -> voter.process.isAlive())
        .limit(2)
        .forEach(cluster::cutPower);
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void keepsAbsentVotersWithoutASuccessor() {
    startFiveVoters(3, 5);
    List<Machine> followers = cluster.listFollowers();
    followers.subList(0, 2).forEach(voter -> voter.process.killProcess());
    cluster.scheduler.runFor(150_000);
    followers.subList(2, 4).forEach(cluster::cutPower);
    followers.subList(0, 2).forEach(cluster::startBroker);
    cluster.getLeader();
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void refusesADrainThatWouldLeaveFourRacks() {
    startFiveVoters(4, 5);
    getClient().drainBroker(getMachine(0).id, Callback.ignoreOutcome());
    cluster.scheduler.runFor(1_000);
    assertThat(readState(getMachine(0))).isEqualTo(BrokerState.ACTIVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void electsTheNextLeaderInOneTerm(int lostFollowerCount) {
    for (int seed = 0; seed < 30; seed++) {
      OrderedScenario scenario = new OrderedScenario() {};
      OrderedCluster voters = new OrderedCluster(seed, 5, 5, 2);
      scenario.startCluster(voters);
      voters.rackDelayMillis = seed % 3;
      voters.scheduler.runFor(10_000 + 7 * seed);
      Machine leader = voters.getLeader();
      int term = leader.getStatus().term();
      voters.listFollowers().subList(0, lostFollowerCount).forEach(voters::cutPower);
      if (seed % 2 == 0) {
        leader.process.killProcess();
      } else {
        voters.cutPower(leader);
      }
      assertThat(voters.scheduler.runUntil(() -> voters.findLeader().isPresent(), 300))
          .as("seed=%d", seed)
          .isTrue();
      assertThat(voters.getLeader().getStatus().term()).as("seed=%d", seed).isEqualTo(term + 1);
    }
  }
}
