package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.OrderedCluster.Machine;
import dev.ridethrough.core.node.Transport;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults of the network that spare most heartbeats. */
class LinkFaultTest extends OrderedScenario {
  @ParameterizedTest
  @CsvSource({"1,false", "2,true"})
  void resumesAfterARebootWithOneCutLink(long seed, boolean isOneWay) {
    startCluster(seed, 3);
    cutLink(getMachine(1), getMachine(2));
    if (!isOneWay) {
      cutLink(getMachine(2), getMachine(1));
    }
    cluster.machines.forEach(cluster::cutPower);
    cluster.machines.forEach(cluster::startBroker);
    appendRecord();
    cluster.readHistory(history);
  }

  @Test
  void toleratesNoLossWhileTheFollowersDoNotHearEachOther() {
    startCluster(1, 3);
    cluster.waitUntil(
        "a tolerated loss", () -> getClient().getRedundancy().toleratedRackLossCount() == 1);
    List<Machine> followers = cluster.listFollowers();
    Runnable heal = cutLink(followers.getFirst(), followers.getLast());
    cluster.scheduler.runFor(4_000);
    assertThat(getClient().getRedundancy().toleratedRackLossCount()).isZero();
    heal.run();
    cluster.scheduler.runFor(2_000);
    assertThat(getClient().getRedundancy().toleratedRackLossCount()).isOne();
  }

  @Test
  void leaderThatReceivesNoRequestResigns() {
    startCluster(1, 3);
    cluster.blockedAddress = cluster.getLeader().process.getIdentity().address();
    appendRecord();
    assertThat(writer.getAgent().maxLatencyMillis).isLessThan(2_500);
  }

  @Test
  void leaderWithAHungDiskAndACutLinkResigns() {
    startCluster(1, 3);
    Machine leader = cluster.getLeader();
    Machine follower = cluster.listFollowers().getFirst();
    cutLink(leader, follower);
    cutLink(follower, leader);
    leader.disk.setExtraLatencyMillis(600_000);
    tryAppend();
    cluster.scheduler.runFor(5_000);
    appendRecord();
  }

  @Test
  void toleratesNoLossWhileAVoterReceivesNoBlob() {
    startCluster(1, 3);
    cluster.blockedAddress = cluster.listFollowers().getFirst().process.getIdentity().address();
    cluster.blockedChannel = Transport.Channel.ORDERED_BULK;
    writer.getAgent().appendValue(100_000);
    cluster.scheduler.runFor(8_000);
    assertThat(getClient().getRedundancy().toleratedRackLossCount()).isZero();
    cluster.blockedAddress = "";
    cluster.waitUntil(
        "a tolerated loss", () -> getClient().getRedundancy().toleratedRackLossCount() == 1);
  }

  private Runnable cutLink(Machine sender, Machine receiver) {
    return cluster
        .simulation
        .getNetwork()
        .addPartition((from, to) -> from.id().equals(sender.id) && to.id().equals(receiver.id));
  }
}
