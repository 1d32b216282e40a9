package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Brokers join and leave while clients append and read. */
class BrokerMembershipTest {
  private static final String INPUT = "job.input";

  private final TopicHistory history = new TopicHistory("results");
  private OrderedCluster cluster;
  private CheckingClient writer;
  private OrderedClient client;

  private void startCluster(int brokerCount) {
    cluster = new OrderedCluster(brokerCount, brokerCount);
    if (brokerCount == 1) {
      cluster.prepareGrowth(3);
    }
    writer = cluster.startClients(history).getFirst();
    client = writer.client;
    cluster.<Integer>awaitCall(
        callback -> client.createTopics(List.of(new TopicSpec(INPUT, 6, false)), callback));
    writer.startAppends(100, 50_000);
    cluster.scheduler.runFor(3_000);
  }

  private void setState(OrderedCluster.Machine machine, BrokerState state) {
    cluster.<Long>awaitCall(callback -> client.setBrokerState(machine.id, state, callback));
  }

  private List<StoreSet> listStoreSets() {
    return client.getMetadata().findTopic(INPUT).orElseThrow().partitions();
  }

  private void waitForVoters(String... expectedIds) {
    cluster.waitUntil(
        "voters " + List.of(expectedIds),
        () ->
            client.getMetadata().brokers().stream()
                .filter(Broker::isVoter)
                .map(Broker::id)
                .toList()
                .equals(List.of(expectedIds)));
  }

  private void checkRecords(long latencyLimitMillis) {
    writer.stopAppends();
    cluster.waitUntil("all appends", writer::isIdle);
    assertThat(writer.failureCount).isZero();
    assertThat(writer.maxLatencyMillis).isLessThan(latencyLimitMillis);
    LogCursor cursor = client.openCursor(history.topic, 0);
    for (long offset = 0; offset < history.getEndOffset(); offset++) {
      history.checkRecord(cluster.awaitRecord(cursor), offset);
    }
  }

  @Test
  void replacesEveryBrokerByDraining() {
    startCluster(3);
    for (OrderedCluster.Machine leaving : List.copyOf(cluster.machines)) {
      OrderedCluster.Machine added = cluster.addBroker();
      cluster.waitUntil(
          "a registration", () -> client.getMetadata().findBroker(added.id).isPresent());
      setState(leaving, BrokerState.DRAINING);
      assertThat(listStoreSets())
          .allMatch(
              stores ->
                  stores.earlierStores().contains(leaving.id)
                      && stores.currentStores().contains(added.id));
      IntStream.range(0, 6)
          .forEach(
              index ->
                  cluster.<Long>awaitCall(
                      callback ->
                          client.releaseEarlierStores(
                              INPUT, index, listStoreSets().get(index), callback)));
      cluster.waitUntil("a drained broker", () -> client.getMetadata().isDrained(leaving.id));
      cluster.cutPower(leaving);
    }
    waitForVoters("broker3", "broker4", "broker5");
    checkRecords(300);
  }

  @Test
  void growsFromOneBrokerToThree() {
    startCluster(1);
    cluster.addBroker();
    cluster.addBroker();
    waitForVoters("broker0", "broker1", "broker2");
    cluster.scheduler.runFor(2_000);
    cluster.waitUntilHealthy();
    cluster.cutPower(cluster.machines.getFirst());
    cluster.scheduler.runFor(2_000);
    assertThat(listStoreSets()).allMatch(stores -> stores.currentStores().size() == 3);
    checkRecords(500);
  }

  @Test
  void refillsTheFoundingBrokerInsteadOfFoundingAnotherCluster() {
    startCluster(1);
    cluster.addBroker();
    cluster.addBroker();
    waitForVoters("broker0", "broker1", "broker2");
    cluster.scheduler.runFor(2_000);
    OrderedCluster.Machine founder = cluster.machines.getFirst();
    cluster.cutPower(founder);
    founder.disk = new SimulatedDisk(cluster.scheduler);
    cluster.startBroker(founder);
    cluster.waitUntilHealthy();
    checkRecords(500);
    cluster.readHistory(history);
  }

  @Test
  void replacesARemovedVoterAtOnce() {
    startCluster(4);
    cluster.cutPower(cluster.machines.get(1));
    setState(cluster.machines.get(1), BrokerState.REMOVED);
    waitForVoters("broker0", "broker2", "broker3");
    assertThat(client.getMetadata().isDrained("broker1")).isTrue();
    checkRecords(500);
  }

  @Test
  void replacesAnAbsentBrokerInItsOwnRack() {
    startCluster(6);
    assertThat(
            listStoreSets().stream()
                .flatMap(stores -> stores.currentStores().stream())
                .collect(Collectors.groupingBy(id -> id, Collectors.counting()))
                .values())
        .hasSize(6)
        .containsOnly(3L);
    writer.startAppends(1_000, 50_000);
    cluster.cutPower(cluster.machines.get(1));
    cluster.scheduler.runFor(120_000);
    waitForVoters("broker0", "broker2", "broker4");
    assertThat(listStoreSets())
        .allSatisfy(
            stores ->
                assertThat(stores.currentStores())
                    .contains("broker4")
                    .extracting(cluster::getRack)
                    .containsExactlyInAnyOrder("rack0", "rack1", "rack2"));
    checkRecords(500);
  }

  @Test
  void refusesToDrainOneOfThreeBrokers() {
    startCluster(3);
    assertThatThrownBy(() -> setState(cluster.machines.getFirst(), BrokerState.DRAINING))
        .hasMessageContaining("add a broker before broker0 leaves");
  }

  @Test
  void formerVoterDeletesItsBlobsAndLog() {
    startCluster(4);
    writer.stopAppends();
    OrderedCluster.Machine former = cluster.machines.getFirst();
    cluster.cutPower(former);
    assertThat(former.disk.listFiles()).anyMatch(name -> name.startsWith("blob-"));
    cluster.scheduler.runFor(120_000);
    waitForVoters("broker1", "broker2", "broker3");
    cluster.startBroker(former);
    cluster.waitUntil("the deletion", () -> former.disk.getUsedBytes() < 70_000);
    assertThat(former.disk.listFiles()).noneMatch(name -> name.startsWith("blob-"));
    assertThat(former.getStatus().commitIndex()).isZero();

    setState(cluster.machines.getLast(), BrokerState.DRAINING);
    waitForVoters("broker0", "broker1", "broker2");
    cluster.waitUntilHealthy();
    cluster.readFromEachVoter(history);
  }

  @Test
  void frequentElectionsDoNotStopTheDeletionOfBlobs() {
    startCluster(3);
    writer.stopAppends();
    cluster.<Integer>awaitCall(callback -> client.deleteTopics(List.of(history.topic), callback));
    for (int count = 0; count < 24; count++) {
      OrderedCluster.Machine leader = cluster.getLeader();
      leader.process.pauseProcess(1_000);
      cluster.scheduler.runFor(5_000);
    }
    assertThat(cluster.machines.getFirst().disk.listFiles())
        .noneMatch(name -> name.startsWith("blob-"));
  }
}
