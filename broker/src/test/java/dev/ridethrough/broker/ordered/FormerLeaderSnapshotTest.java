package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.OrderedCluster.Machine;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.simulator.SimulatedCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower's request for a snapshot reaches the leader only after that has resigned. */
class FormerLeaderSnapshotTest extends OrderedScenario {
  /** Exceeds the entries that a leader keeps beside its snapshot. */
  private static final int RECORD_COUNT = 2_500;

  @ParameterizedTest
  @ValueSource(longs = {3_000, 6_000, 12_000})
  void followerCatchesUpAfterSnapshotFromFormerLeader(long linkDelayMillis) {
    startCluster(1, 3);
    Machine follower = cluster.listFollowers().getFirst();
    Runnable reconnect = cluster.isolateBroker(follower);
    for (int count = 0; count < RECORD_COUNT; count++) {
      tryAppend();
    }
    cluster.blockedAddress = SimulatedCluster.formatAddress(follower.id);
    cluster.blockedChannel = Transport.Channel.RAFT_SNAPSHOT;
    reconnect.run();
    cluster.scheduler.runFor(3_000);

    cluster.rackDelayMillis = linkDelayMillis;
    cluster.scheduler.runFor(linkDelayMillis / 2);
    cluster.blockedAddress = "";
    cluster.scheduler.runFor(3 * linkDelayMillis);
    cluster.rackDelayMillis = 0;

    cluster.waitUntilHealthy();
    cluster.readFromEachVoter(history);
  }
}
