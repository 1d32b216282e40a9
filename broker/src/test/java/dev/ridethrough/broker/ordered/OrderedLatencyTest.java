package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.simulator.SimulatedDisk;
import dev.ridethrough.simulator.SimulatedNetwork;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulated time from an append until it is acknowledged and read, through one fault. */
class OrderedLatencyTest {
  private static final int SEED_COUNT = Integer.getInteger("ordered.seeds", 2);

  enum Fault {
    LEADER_KILLED(150),
    LEADER_FROZEN(300),
    LEADER_DISK_SLOW(300),
    LEADER_DISK_FULL(300),
    LEADER_PACKET_LOSS(700),
    LEADER_RECEIVES_NOTHING(700),
    LINK_BROKEN(300),
    FOLLOWER_FROZEN(200),
    FOLLOWER_EMPTIED(200);

    final long limitMillis;

    Fault(long limitMillis) {
      this.limitMillis = limitMillis;
    }
  }

  @ParameterizedTest
  @EnumSource
  void limitsLatencyThroughFault(Fault fault) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      List<Long> latencies = measureLatencies(fault, seed);
      assertThat(latencies.getFirst())
          .as("small records, seed=%d", seed)
          .isLessThan(fault.limitMillis);
      assertThat(latencies.getLast())
          .as("large records, seed=%d", seed)
          .isLessThan(fault.limitMillis + 300);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 200_000})
  void readsWithoutDelayWhileAFollowerIsPaused(int byteCount) {
    OrderedCluster cluster = new OrderedCluster(1, 3);
    List<CheckingClient> clients = cluster.startClients(new TopicHistory("ledger"));
    clients.getFirst().startAppends(20, byteCount);
    cluster.scheduler.runFor(2_000);
    clients.getFirst().maxLatencyMillis = 0;
    for (OrderedCluster.Machine follower : cluster.listFollowers()) {
      follower.process.pauseProcess(100);
      cluster.scheduler.runFor(500);
    }

    assertThat(clients.getFirst().maxLatencyMillis).isLessThan(40);
  }

  @ParameterizedTest
  @CsvSource({"5,0", "7,2"})
  void storesMediumResultsAsBlobsOnlyBeyondTheBudget(int resultCount, int expectedBlobCount) {
    OrderedCluster cluster = new OrderedCluster(1, 3);
    TopicHistory history = new TopicHistory("job.results");
    CheckingClient client = cluster.startClients(history).getFirst();

    IntStream.range(0, resultCount).forEach(_ -> client.appendValue(100_000));
    cluster.waitUntil("an idle client", client::isIdle);

    assertThat(client.failureCount).isZero();
    assertThat(cluster.getLeader().disk.listFiles())
        .filteredOn(
            name -> BlobId.parseFileName(name).filter(id -> id.byteCount() == 100_000).isPresent())
        .hasSize(expectedBlobCount);
    cluster.readFromEachVoter(history);
  }

  /** Returns the maximum for small records and that for large ones. */
  static List<Long> measureLatencies(Fault fault, long seed) {
    OrderedCluster cluster = new OrderedCluster(seed, 3);
    List<List<CheckingClient>> groups =
        Stream.of("ledger", "results").map(TopicHistory::new).map(cluster::startClients).toList();
    groups.getFirst().forEach(client -> client.startAppends(10, 500));
    groups.getLast().forEach(client -> client.startAppends(200, 100_000));
    cluster.scheduler.runFor(4_000 + cluster.scheduler.getRandom().nextInt(100));
    injectFault(cluster, fault);
    cluster.scheduler.runFor(6_000);
    for (List<CheckingClient> clients : groups) {
      clients.forEach(CheckingClient::stopAppends);
      cluster.waitUntil("idle clients", () -> clients.stream().allMatch(CheckingClient::isIdle));
      assertThat(clients).allMatch(client -> client.failureCount == 0);
    }
    return groups.stream()
        .map(
            clients ->
                clients.stream().mapToLong(client -> client.maxLatencyMillis).max().orElseThrow())
        .toList();
  }

  private static void injectFault(OrderedCluster cluster, Fault fault) {
    OrderedCluster.Machine leader = cluster.getLeader();
    OrderedCluster.Machine follower = cluster.listFollowers().getFirst();
    List<String> racks = List.of(cluster.getRack(leader.id), cluster.getRack(follower.id));
    SimulatedNetwork network = cluster.simulation.getNetwork();
    switch (fault) {
      case LEADER_KILLED -> leader.process.killProcess();
      case LEADER_FROZEN -> leader.process.pauseProcess(3_000);
      case LEADER_DISK_SLOW -> leader.disk.setExtraLatencyMillis(500);
      case LEADER_DISK_FULL -> leader.disk.setCapacityBytes(0);
      case LEADER_PACKET_LOSS -> cluster.lossyRack = racks.getFirst();
      case LEADER_RECEIVES_NOTHING -> network.addPartition((_, to) -> to.id().equals(leader.id));
      case LINK_BROKEN ->
          network.addPartition(
              (from, to) ->
                  !from.rack().equals(to.rack())
                      && racks.contains(from.rack())
                      && racks.contains(to.rack()));
      case FOLLOWER_FROZEN -> follower.process.pauseProcess(3_000);
      case FOLLOWER_EMPTIED -> {
        cluster.cutPower(follower);
        follower.disk = new SimulatedDisk(cluster.scheduler);
        cluster.scheduler.scheduleMillis(1_000, () -> cluster.startBroker(follower));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"10,0", "80,0", "0,400", "40,100"})
  void keepsOneLeaderAcrossSlowLinksAndDisks(long rackDelayMillis, long diskLatencyMillis) {
    OrderedCluster cluster = new OrderedCluster(1, 3);
    TopicHistory history = new TopicHistory("ledger");
    List<CheckingClient> clients = cluster.startClients(history);
    clients.forEach(client -> client.startAppends(50, 500));
    int term = cluster.getLeader().getStatus().term();
    cluster.rackDelayMillis = rackDelayMillis;
    cluster.machines.forEach(machine -> machine.disk.setExtraLatencyMillis(diskLatencyMillis));
    cluster.scheduler.runFor(10_000);
    assertThat(cluster.getLeader().getStatus().term()).isEqualTo(term);
    cluster.cutPower(cluster.getLeader());
    cluster.scheduler.runFor(10_000);
    assertThat(cluster.getLeader().getStatus().term()).isEqualTo(term + 1);
    assertThat(clients).allMatch(client -> client.failureCount == 0);
  }
}
