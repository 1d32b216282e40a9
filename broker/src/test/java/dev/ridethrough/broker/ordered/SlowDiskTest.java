package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.OrderedCluster.Machine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One voter has a slow disk, under a load of small and large records. */
class SlowDiskTest {
  private OrderedCluster cluster;
  private List<CheckingClient> clients;

  @ParameterizedTest
  @CsvSource({"3,true,100", "3,true,3000", "3,false,3000", "5,true,3000", "5,false,3000"})
  void delaysNoRecord(int voterCount, boolean isLeader, long latencyMillis) {
    startLoad(voterCount, voterCount);
    Machine slow = isLeader ? cluster.getLeader() : cluster.listFollowers().getFirst();
    slow.disk.setExtraLatencyMillis(latencyMillis);

    cluster.scheduler.runFor(20_000);
    assertThat(findMaxLatencyMillis()).isLessThan(100);
    assertThat(clients).allMatch(client -> client.failureCount == 0);
  }

  /** A spare broker gets a vote only by a commit, which needs the stalled disk. */
  @ParameterizedTest
  @CsvSource({"3,6500", "5,500"})
  void delaysTheLeadersSuccessorOnlyIfItIsNeededForAMajority(int voterCount, long limitMillis) {
    startLoad(voterCount, voterCount + 1);
    Machine stalled = cluster.listFollowers().getFirst();
    stalled.disk.setExtraLatencyMillis(8_000);
    cluster.scheduler.runFor(2_000);
    stalled.disk.setExtraLatencyMillis(0);

    cluster.cutPower(cluster.getLeader());
    cluster.scheduler.runFor(10_000);

    assertThat(findMaxLatencyMillis()).isLessThan(limitMillis);
  }

  private void startLoad(int voterCount, int brokerCount) {
    cluster = new OrderedCluster(1, brokerCount, voterCount, voterCount / 2);
    List<CheckingClient> small = cluster.startClients(new TopicHistory("ledger"));
    List<CheckingClient> large = cluster.startClients(new TopicHistory("results"));
    small.forEach(client -> client.startAppends(20, 2_000));
    large.forEach(client -> client.startAppends(500, 200_000));
    clients = Stream.concat(small.stream(), large.stream()).toList();
    cluster.scheduler.runFor(2_000);
    clients.forEach(client -> client.maxLatencyMillis = 0);
  }

  private long findMaxLatencyMillis() {
    clients.forEach(CheckingClient::stopAppends);
    cluster.waitUntil("idle clients", () -> clients.stream().allMatch(CheckingClient::isIdle));
    return clients.stream().mapToLong(client -> client.maxLatencyMillis).max().orElseThrow();
  }
}
