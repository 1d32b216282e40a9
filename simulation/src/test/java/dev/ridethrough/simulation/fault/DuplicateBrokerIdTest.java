package dev.ridethrough.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Brokers at different addresses are configured with the same ID. */
final class DuplicateBrokerIdTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final List<BrokerMachine> brokers = new ArrayList<>();

  @Test
  void threeVotersWithOneIdAcknowledgeNoInput() {
    startBrokers("broker", "broker", "broker");
    assertThat(appendRecord()).isCompletedExceptionally();
  }

  @Test
  void voterWithTheIdOfAnotherIsNotReady() {
    startBrokers("broker", "broker", "broker");
    assertThat(brokers).filteredOn(broker -> broker.describeIncompleteState() == null).hasSize(1);
  }

  private void startBrokers(String... brokerIds) {
    List<String> addresses =
        IntStream.range(0, brokerIds.length)
            .mapToObj(index -> SimulatedCluster.formatAddress("host-" + index))
            .toList();
    BrokerFleet.connectClients(cluster, addresses);
    for (int index = 0; index < brokerIds.length; index++) {
      brokers.add(
          new BrokerMachine(
              cluster, "host-" + index, brokerIds[index], "rack-" + index % 3, addresses, 1));
    }
    scheduler.runFor(10_000);
  }

  private CompletableFuture<Long> appendRecord() {
    CompletableFuture<Long> outcome = InputWriter.appendRecord(cluster, 100);
    scheduler.runFor(15_000);
    return outcome;
  }
}
