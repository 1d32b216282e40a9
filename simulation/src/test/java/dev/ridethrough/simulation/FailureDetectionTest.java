package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ClusterMember;
import dev.ridethrough.core.control.NodeState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.simulator.LinkConditions;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated, so the limits hold on any machine. */
class FailureDetectionTest {
  @ParameterizedTest
  @CsvSource({"2,2,4700", "4,2,4100", "3,3,4100", "12,3,4100", "40,2,4100", "100,5,4100"})
  void evictsFrozenRackWithinLimit(int memberCount, int rackCount, long limitMillis) {
    MemberFleet fleet = new MemberFleet(memberCount, memberCount, rackCount);
    long startMillis = fleet.scheduler.getEpochMillis();
    List<SimulatedProcess<ClusterMember>> rack = fleet.listRack("rack-0");
    rack.forEach(member -> member.pauseProcess(10_000));

    fleet.waitUntil(() -> fleet.countMembers(rack) == 0, limitMillis);

    fleet.waitUntil(() -> fleet.countMembers(rack) == rack.size(), 11_000);
    fleet.scheduler.runFor(2_000);
    assertThat(fleet.countChangedNodes(startMillis)).isEqualTo(rack.size());
  }

  @Test
  void evictsSilentGatewayAfterTwoSeconds() {
    MemberFleet fleet = new MemberFleet(1, 9, 3);
    SimulatedProcess<ClusterMember> gateway =
        fleet.cluster.startProcess(
            "gateway", NodeIdentity.Role.GATEWAY, "rack-0", ClusterMember::new);
    fleet.scheduler.runFor(2_000);
    gateway.cutPower();

    assertThat(fleet.waitUntil(() -> !fleet.state.isMember(gateway.getIdentity()), 2_100))
        .isGreaterThan(1_500);
  }

  @Test
  void keepsBaseTimeoutAfterOneLongFreeze() {
    MemberFleet fleet = new MemberFleet(1, 9, 3);
    List<SimulatedProcess<ClusterMember>> rack = fleet.listRack("rack-0");
    for (int round = 0; round < 3; round++) {
      rack.forEach(member -> member.pauseProcess(8_000));
      fleet.waitUntil(() -> fleet.countMembers(rack) == 0, 4_100);
      fleet.scheduler.runFor(25_000);
    }
  }

  @Test
  void evictsFrozenMemberOnlyAfterItsMinFailureTimeout() {
    MemberFleet fleet = new MemberFleet(1, 9, 3);
    List<SimulatedProcess<ClusterMember>> rack = fleet.listRack("rack-0");
    rack.forEach(member -> member.getAgent().setMinFailureTimeoutMillis(20_000));
    fleet.scheduler.runFor(500);
    rack.forEach(member -> member.pauseProcess(60_000));

    assertThat(fleet.waitUntil(() -> fleet.countMembers(rack) < rack.size(), 22_000))
        .isGreaterThan(19_000);
  }

  @Test
  void ignoresClosedConnectionOfMemberWithVeryLongTimeout() {
    MemberFleet fleet = new MemberFleet(1, 9, 3);
    List<SimulatedProcess<ClusterMember>> rack = fleet.listRack("rack-0");
    rack.forEach(member -> member.getAgent().setMinFailureTimeoutMillis(70_000));
    fleet.scheduler.runFor(500);
    rack.forEach(SimulatedProcess::killProcess);

    assertThat(fleet.waitUntil(() -> fleet.countMembers(rack) < rack.size(), 72_000))
        .isGreaterThan(69_000);
  }

  @Test
  void evictsTwoFrozenRacksOfThree() {
    MemberFleet fleet = new MemberFleet(2, 30, 3);
    List<SimulatedProcess<ClusterMember>> victims = new ArrayList<>(fleet.listRack("rack-0"));
    victims.addAll(fleet.listRack("rack-1"));
    victims.forEach(SimulatedProcess::cutPower);

    fleet.waitUntil(() -> fleet.countMembers(victims) == 0, 4_700);
  }

  @Test
  void toleratesLongStepOfSurvivorDuringTakeover() {
    MemberFleet fleet = new MemberFleet(3, 9, 3);
    List<SimulatedProcess<ClusterMember>> survivors = fleet.listRack("rack-0");
    fleet.listRack("rack-1").forEach(SimulatedProcess::killProcess);
    fleet.waitUntil(() -> fleet.countMembers(fleet.listRack("rack-1")) == 0, 50);
    fleet.scheduler.runFor(50);
    long startMillis = fleet.scheduler.getEpochMillis();

    survivors.forEach(member -> member.pauseProcess(1_200));
    fleet.scheduler.runFor(5_000);

    assertThat(fleet.countChangedNodes(startMillis)).isZero();
  }

  @Test
  void toleratesSlowFirstResponseOfNewMember() {
    MemberFleet fleet = new MemberFleet(3, 9, 3);
    SimulatedProcess<ClusterMember> member = fleet.startMember("worker-9", "rack-0");
    fleet.cluster.getNetwork().addPartition((from, _) -> from.equals(member.getIdentity()));
    fleet.waitUntil(() -> fleet.countMembers(List.of(member)) == 1, 1_000);

    assertThat(fleet.waitUntil(() -> fleet.countMembers(List.of(member)) == 0, 9_000))
        .isGreaterThan(7_000);
  }

  @Test
  void evictsKilledRackWithoutWaitingForTimeout() {
    MemberFleet fleet = new MemberFleet(3, 12, 3);
    fleet.listRack("rack-1").forEach(SimulatedProcess::killProcess);

    fleet.waitUntil(() -> fleet.countMembers(fleet.listRack("rack-1")) == 0, 50);
  }

  @Test
  void evictsNobodyWhenAllMembersPauseTogether() {
    MemberFleet fleet = new MemberFleet(4, 9, 3);
    long startMillis = fleet.scheduler.getEpochMillis();
    fleet.members.forEach(member -> member.pauseProcess(5_000));

    fleet.scheduler.runFor(10_000);

    assertThat(fleet.countChangedNodes(startMillis)).isZero();
  }

  /** The members of a slow machine need seconds to replace the connections that have timed out. */
  @Test
  void evictsNobodyWhileMembersResumeFromLongPause() {
    MemberFleet fleet = new MemberFleet(4, 9, 3);
    long startMillis = fleet.scheduler.getEpochMillis();
    fleet.members.forEach(member -> member.pauseProcess(130_000));
    fleet.listRack("rack-0").forEach(member -> member.pauseProcess(137_000));

    fleet.scheduler.runFor(160_000);

    assertThat(fleet.countChangedNodes(startMillis)).isZero();
  }

  @Test
  void evictsMemberThatDoesNotResumeFromLongPause() {
    MemberFleet fleet = new MemberFleet(4, 9, 3);
    List<SimulatedProcess<ClusterMember>> rack = fleet.listRack("rack-0");
    fleet.members.forEach(member -> member.pauseProcess(130_000));
    fleet.scheduler.runFor(60_000);
    rack.forEach(SimulatedProcess::killProcess);
    fleet.scheduler.runFor(70_000);

    assertThat(fleet.waitUntil(() -> fleet.countMembers(rack) == 0, 8_200)).isGreaterThan(7_000);
  }

  /** No running worker could take over, and the evicted ones would lose their state. */
  @Test
  void gatewaysEvictNobodyWhileAllWorkersOfLargeFleetArePaused() {
    MemberFleet fleet = createLargeFleetWithGateways();
    long startMillis = fleet.scheduler.getEpochMillis();
    fleet.members.forEach(
        member -> member.pauseProcess(30_000 + fleet.scheduler.getRandom().nextLong(3_000)));

    fleet.scheduler.runFor(50_000);

    assertThat(fleet.countChangedNodes(startMillis)).isZero();
  }

  /** The job's status has no eviction from which it could learn of the outage. */
  @Test
  void gatewayKnowsWhileAllWorkersOfLargeFleetArePaused() {
    MemberFleet fleet = createLargeFleetWithGateways();
    ClusterMember gateway =
        fleet
            .cluster
            .startProcess("gateway", NodeIdentity.Role.GATEWAY, "gateway-rack", ClusterMember::new)
            .getAgent();
    assertThat(fleet.scheduler.runUntil(gateway::isWorkerOutage, 5_000)).isFalse();

    fleet.members.forEach(member -> member.pauseProcess(30_000));

    fleet.waitUntil(gateway::isWorkerOutage, 2_500);
    assertThat(gateway.listObservedNodes())
        .allMatch(
            node -> node.hasMembership() == (node.identity().role() == NodeIdentity.Role.GATEWAY));
    assertThat(fleet.scheduler.runUntil(() -> !gateway.isWorkerOutage(), 27_000)).isFalse();
    fleet.waitUntil(() -> !gateway.isWorkerOutage(), 2_000);
    assertThat(gateway.listObservedNodes()).allMatch(NodeState::hasMembership);
  }

  @Test
  void evictsRackOfLargeFleetThatDoesNotResumeFromPause() {
    MemberFleet fleet = createLargeFleetWithGateways();
    List<SimulatedProcess<ClusterMember>> rack = fleet.listRack("rack-0");
    fleet.members.forEach(member -> member.pauseProcess(30_000));
    rack.forEach(SimulatedProcess::cutPower);
    fleet.scheduler.runFor(30_000);

    fleet.waitUntil(() -> fleet.countMembers(rack) == 0, 9_000);
  }

  private static MemberFleet createLargeFleetWithGateways() {
    MemberFleet fleet = new MemberFleet(4, 200, 10);
    for (int index = 0; index < 4; index++) {
      fleet.cluster.startProcess(
          "gateway-" + index, NodeIdentity.Role.GATEWAY, "gateway-rack", ClusterMember::new);
    }
    fleet.scheduler.runFor(2_000);
    return fleet;
  }

  @Test
  void appendsFewTicksAfterLongPause() {
    MemberFleet fleet = new MemberFleet(4, 60, 3);
    var topic = fleet.cluster.getBroker().findPartition(Topics.CONTROL);
    fleet.members.forEach(member -> member.pauseProcess(130_000));
    fleet.scheduler.runFor(129_000);
    long endOffset = topic.getOffsetRange().endOffset();

    fleet.scheduler.runFor(3_500);

    assertThat(topic.getOffsetRange().endOffset() - endOffset).isBetween(1L, 4L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void evictsOnlyIsolatedMembersUntilPartitionHeals(int isolatedCount) {
    MemberFleet fleet = new MemberFleet(5, 12, 3);
    long startMillis = fleet.scheduler.getEpochMillis();
    var isolated = fleet.listRack("rack-2").subList(0, isolatedCount);
    List<NodeIdentity> identities = isolated.stream().map(SimulatedProcess::getIdentity).toList();
    Runnable heal =
        fleet
            .cluster
            .getNetwork()
            .addPartition((from, to) -> !identities.contains(from) && identities.contains(to));

    fleet.waitUntil(() -> fleet.countMembers(isolated) == 0, 4_200);
    assertThat(fleet.scheduler.runUntil(() -> fleet.countMembers(isolated) > 0, 20_000)).isFalse();
    heal.run();

    fleet.waitUntil(() -> fleet.countMembers(isolated) == isolatedCount, 500);
    assertThat(fleet.countChangedNodes(startMillis)).isEqualTo(isolatedCount);
  }

  @Test
  void evictsEachMemberThatCannotReadTheLog() {
    for (int index = 0; index < 3; index++) {
      MemberFleet fleet = new MemberFleet(index, 3, 3);
      SimulatedProcess<ClusterMember> victim = fleet.members.get(index);
      victim.getLog().setRequestsBlocked(true);
      victim.getLog().setBlockedReads(EnumSet.allOf(ReadClass.class));

      fleet.waitUntil(() -> !fleet.state.isMember(victim.getIdentity()), 6_500);

      assertThat(fleet.countMembers(fleet.members)).isEqualTo(2);
    }
  }

  @Test
  void evictsNobodyDuringBrokerFailover() {
    MemberFleet fleet = new MemberFleet(6, 12, 3);
    long startMillis = fleet.scheduler.getEpochMillis();
    var slowReaders = fleet.listRack("rack-1");
    slowReaders.forEach(member -> member.getLog().setBlockedReads(EnumSet.allOf(ReadClass.class)));
    fleet.appendBarriers(1);
    fleet.scheduler.runFor(10);
    Runnable endOutage = fleet.cluster.getBroker().addOutage(_ -> true);
    fleet.scheduler.runFor(4_000);
    endOutage.run();
    fleet.scheduler.runFor(500);
    slowReaders.forEach(member -> member.getLog().setBlockedReads(EnumSet.noneOf(ReadClass.class)));

    fleet.scheduler.runFor(10_000);

    assertThat(fleet.countChangedNodes(startMillis)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {800, 3_000})
  void neverEvictsMemberWhoseStepsAreSlow(long stepMillis) {
    MemberFleet fleet = new MemberFleet(7, 6, 3);
    SimulatedProcess<ClusterMember> slowMember = fleet.members.getFirst();
    long startMillis = fleet.scheduler.getEpochMillis();
    for (int step = 0; step < 30; step++) {
      slowMember.pauseProcess(stepMillis);
      fleet.scheduler.runFor(stepMillis + 300);
    }

    assertThat(fleet.countChangedNodes(startMillis)).isZero();
    assertThat(fleet.countMembers(fleet.members)).isEqualTo(6);
  }

  @Test
  void stopsEvictingMemberWhoseStepsAreSlowAndRestoresItsTimeout() {
    MemberFleet fleet = new MemberFleet(7, 6, 3);
    SimulatedProcess<ClusterMember> slowMember = fleet.members.getFirst();
    long startMillis = 0;
    for (int step = 0; step < 30; step++) {
      if (step == 3) {
        startMillis = fleet.scheduler.getEpochMillis();
      }
      slowMember.pauseProcess(10_000);
      fleet.scheduler.runFor(10_300);
    }
    assertThat(fleet.countChangedNodes(startMillis)).isZero();
    assertThat(fleet.countMembers(fleet.members)).isEqualTo(6);

    fleet.scheduler.runFor(16_000);
    slowMember.cutPower();
    fleet.waitUntil(() -> fleet.countMembers(fleet.members) == 5, 4_100);
  }

  @Test
  void neverEvictsMemberWhoseMessagesAreInterrupted() {
    MemberFleet fleet = new MemberFleet(13, 6, 3);
    NodeIdentity victim = fleet.members.getFirst().getIdentity();
    for (int round = 0; round < 5; round++) {
      Runnable heal = fleet.cluster.getNetwork().addPartition((from, _) -> from.equals(victim));
      fleet.scheduler.runFor(3_000);
      heal.run();
      fleet.scheduler.runFor(500);
    }

    assertThat(fleet.state.getFalseSuspicionCount()).isZero();
    assertThat(fleet.countMembers(fleet.members)).isEqualTo(6);
  }

  /** The newer process starts before or after the eviction of the older one. */
  @ParameterizedTest
  @ValueSource(longs = {1_000, 5_000})
  void keepsNewerProcessWhenOlderOneWithSameIdResumes(long startDelayMillis) {
    MemberFleet fleet = new MemberFleet(9, 3, 3);
    fleet.members.getFirst().pauseProcess(startDelayMillis + 2_000);
    fleet.scheduler.runFor(startDelayMillis);
    SimulatedProcess<ClusterMember> newer = fleet.startMember("worker-0", "rack-0");
    fleet.waitUntil(() -> newer.getAgent().isReady(), 500);

    assertThat(fleet.scheduler.runUntil(() -> !newer.getAgent().isReady(), 20_000)).isFalse();
  }

  @Test
  void leavesAfterDrain() {
    MemberFleet fleet = new MemberFleet(10, 3, 3);
    ClusterMember member = fleet.members.getFirst().getAgent();
    member.startDrain();

    fleet.waitUntil(member::isDrained, 500);

    assertThat(fleet.state.listNodes().getFirst().status()).isEqualTo(NodeState.Status.LEFT);
  }

  @Test
  void restoresSnapshotWhenBehindTrimPoint() {
    MemberFleet fleet = new MemberFleet(11, 4, 2);
    fleet.cluster.getBroker().setConditions(new LinkConditions(0, 0.3, 0.1, 100));
    fleet.members.getFirst().getLog().setBlockedReads(EnumSet.allOf(ReadClass.class));
    fleet.members.getLast().killProcess();
    fleet.appendBarriers(9_000);
    var topic = fleet.cluster.getBroker().findPartition(Topics.CONTROL);
    fleet.waitUntil(() -> topic.getOffsetRange().startOffset() > 0, 10_000);

    fleet.members.getFirst().getLog().setBlockedReads(EnumSet.noneOf(ReadClass.class));
    fleet.members.set(3, fleet.startMember("worker-3", "rack-1"));
    fleet.scheduler.runFor(10_000);

    assertThat(fleet.countMembers(fleet.members)).isEqualTo(4);
    for (SimulatedProcess<ClusterMember> member : fleet.members) {
      assertThat(member.getAgent().getControlClient().getState().listNodes())
          .isEqualTo(fleet.state.listNodes());
    }
  }

  @Test
  void sendsConstantHeartbeatTrafficPerMember() {
    assertThat(measureHeartbeatBytes(120)).isLessThan(measureHeartbeatBytes(12) * 11 / 10);
  }

  private static long measureHeartbeatBytes(int memberCount) {
    MemberFleet fleet = new MemberFleet(12, memberCount, 6);
    return fleet.cluster.getNetwork().getSentBytes(Channel.HEARTBEAT) / memberCount;
  }
}
