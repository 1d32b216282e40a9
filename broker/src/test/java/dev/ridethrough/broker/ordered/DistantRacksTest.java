package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The round trips between racks from an append until a client of any rack has read it back. */
class DistantRacksTest {
  @ParameterizedTest
  @CsvSource({"3,35,1.5", "3,75,1.3", "5,35,2.5", "5,75,2.3"})
  void concurrentAppendsDoNotWaitForEarlierRoundTrips(
      int voterCount, long rackDelayMillis, double maxRoundTripCount) {
    OrderedCluster cluster = new OrderedCluster(1, voterCount, voterCount, voterCount / 2);
    List<CheckingClient> clients = cluster.startClients(new TopicHistory("ledger"));
    cluster.rackDelayMillis = rackDelayMillis;
    for (int index = 0; index < clients.size(); index++) {
      clients.get(index).startAppends(97 + 17L * index, 500);
    }
    cluster.scheduler.runFor(5_000);
    clients.forEach(client -> client.maxLatencyMillis = 0);
    cluster.scheduler.runFor(10_000);

    assertThat(clients).allMatch(client -> client.failureCount == 0);
    assertThat(
            clients.stream()
                .map(client -> client.maxLatencyMillis / (2.0 * rackDelayMillis))
                .toList())
        .allMatch(roundTripCount -> roundTripCount <= maxRoundTripCount);
  }
}
