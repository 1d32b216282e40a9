package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.store.StoreCluster.StoreNode;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedDisk;
import dev.ridethrough.simulator.SimulatedNetwork;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What appends and cursors promise, and what they cost on the network. */
final class StoreClientTest {
  private final StoreCluster cluster = new StoreCluster(1, 3);
  private final Scheduler scheduler = cluster.scheduler;
  private final SimulatedNetwork network = cluster.simulation.getNetwork();

  @Test
  void failsAppendsWithOneCopy() {
    cluster.stores.get(0).cutPower();
    cluster.stores.get(1).disk.setCapacityBytes(0);
    RecordWriter writer = new RecordWriter(cluster, "s0");
    assertThat(writer.finishAppends()).isEmpty();
    assertThat(writer.getFailureCount()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failsAppendsOfAClientThatKnowsOnlyTheFirstStore(boolean hasStoreMetadata) {
    StoreSet grownStores = cluster.listStoreSets().getFirst();
    cluster.setStores(0, new StoreSet(List.of("s0"), List.of()));
    BrokerMetadata staleMetadata = cluster.getMetadata();
    cluster.setStores(0, grownStores);
    StoreNode store = cluster.stores.getFirst();
    store.process.killProcess();
    store.hasLeaderContact = hasStoreMetadata;
    scheduler.runFor(500);
    store.restartProcess();
    SimulatedProcess<BlockClient> client = cluster.startClient("s0", () -> staleMetadata);
    CompletableFuture<Long> outcome = new CompletableFuture<>();
    client.submitTask(
        () ->
            client
                .getAgent()
                .appendRecord(
                    new LogPartition(StoreCluster.TOPIC, 0),
                    1,
                    new byte[8],
                    Callback.of(outcome::complete, outcome::completeExceptionally)));
    scheduler.runFor(11_000);
    assertThat(outcome).isCompletedExceptionally();
  }

  @Test
  void failsAppendsWithTwoCopiesInOneRack() {
    BrokerMetadata metadata = cluster.getMetadata();
    List<Broker> brokers = new ArrayList<>(metadata.brokers());
    brokers.set(1, new Broker("s1", brokers.get(1).address(), "s0", BrokerState.ACTIVE, true));
    cluster.publishMetadata(brokers, metadata.topics());
    cluster.stores.get(2).cutPower();
    scheduler.runFor(500);
    assertThat(new RecordWriter(cluster, "s0").finishAppends()).isEmpty();
  }

  @Test
  void sendsEachValueOnceAndHoldsBackForSlowReader() {
    RecordReader reader = new RecordReader(cluster, "s0");
    reader.setPaused(true);
    RecordWriter writer = new RecordWriter(cluster, "s1", StoreCluster.TOPIC, 50_000);
    scheduler.runFor(16_000);
    Set<Long> recordIds = writer.finishAppends();
    assertThat(network.getSentBytes(Channel.STORE_LIVE))
        .isLessThan(StoreCluster.PARTITION_COUNT * (BlockClient.FETCH_LIMIT_BYTES + 500_000L));
    reader.setPaused(false);
    reader.awaitRecords(recordIds, 2_000);
    assertThat(reader.getValueBytes()).isGreaterThan(4L * BlockClient.FETCH_LIMIT_BYTES);
    assertThat(network.getSentBytes(Channel.STORE_LIVE))
        .isLessThan(reader.getValueBytes() * 101 / 100);
  }

  @Test
  void recoversRecordsOfTheLargestSize() {
    RecordWriter writer = new RecordWriter(cluster, "s1", StoreCluster.TOPIC, Log.MAX_RECORD_BYTES);
    scheduler.runFor(100);
    Set<Long> recordIds = writer.finishAppends();
    scheduler.runFor(1_000);
    SimulatedDisk disk = cluster.stores.getFirst().disk;
    disk.listFiles().stream().filter(name -> name.endsWith(".index")).forEach(disk::deleteFile);
    assertThat(cluster.auditDisk(cluster.stores.getFirst(), StoreCluster.TOPIC))
        .hasSizeGreaterThan(10)
        .isEqualTo(recordIds);
  }

  @Test
  void idleCursorOnlyRenewsItsLease() {
    RecordReader reader = new RecordReader(cluster, "s0");
    scheduler.runFor(20_000);
    long previousBytes = network.getSentBytes(Channel.STORE_REQUEST);
    scheduler.runFor(100_000);
    assertThat(network.getSentBytes(Channel.STORE_REQUEST) - previousBytes).isLessThan(4_000);
    reader.awaitRecords(new RecordWriter(cluster, "s1").finishAppends(), 10);
  }

  @Test
  void resumesAtOffsetDespiteWrongClocksAndDelayedAppends() {
    assertResumesAtOffset(cluster, 20);
  }

  /** In some seeds the cursor must first change its source. */
  @ParameterizedTest
  @ValueSource(longs = {0, 36, 93, 241})
  void resumesAtOffsetWhileLocalStoreLacksEntries(long seed) {
    assertResumesAtOffset(new StoreCluster(seed, 3), 100);
  }

  /** Each start draws a new error of the wall clock, so in some seeds all clocks are then lower. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void resumesAtOffsetAfterAllStoresAndWritersHaveRestarted(long seed) {
    StoreCluster restarted = new StoreCluster(seed, 3);
    RecordWriter writer = new RecordWriter(restarted, "s1");
    RecordReader reader = new RecordReader(restarted, "s0");
    restarted.scheduler.runFor(1_000);
    reader.awaitRecords(writer.finishAppends(), 1_000);
    InputPosition position = new InputPosition(reader.getNextOffset(), 0);

    restarted.stores.forEach(StoreNode::cutPower);
    restarted.stores.forEach(StoreNode::restartProcess);
    RecordWriter laterWriter = new RecordWriter(restarted, "s1");
    restarted.scheduler.runFor(5_000);

    Set<Long> recordIds = laterWriter.finishAppends();
    assertThat(recordIds).isNotEmpty();
    new RecordReader(restarted, "s2", position, 0).awaitRecords(recordIds, 1_000);
  }

  private static void assertResumesAtOffset(StoreCluster cluster, long timeoutMillis) {
    Scheduler scheduler = cluster.scheduler;
    SimulatedNetwork network = cluster.simulation.getNetwork();
    RecordReader first = new RecordReader(cluster, "s0");
    List<RecordWriter> writers =
        List.of(new RecordWriter(cluster, "s1"), new RecordWriter(cluster, "remote"));
    scheduler.runFor(3_000);
    Runnable healing = network.addPartition((from, _) -> from.rack().equals("remote"));
    scheduler.runFor(2_000);
    first.setPaused(true);
    healing.run();
    scheduler.runFor(1_000);
    Set<Long> recordIds = new HashSet<>();
    writers.forEach(writer -> recordIds.addAll(writer.finishAppends()));
    InputPosition position = new InputPosition(first.getNextOffset(), 0);
    new RecordReader(cluster, "s2", position, 1).awaitRecords(recordIds, 100);

    RecordReader second = new RecordReader(cluster, "s2", position, 0);
    recordIds.removeAll(first.getRecordIds());
    second.awaitRecords(recordIds, timeoutMillis);
    assertThat(second.getRecordIds()).hasSizeLessThan(recordIds.size() + 60);
  }

  @Test
  void selectsRecordsByTime() {
    RecordWriter writer = new RecordWriter(cluster, "s1");
    scheduler.runFor(2_000);
    writer.finishAppends();
    RecordReader reader = new RecordReader(cluster, "s0", new InputPosition(0, 1_000), 0);
    assertThat(scheduler.runUntil(reader::hasReachedEnd, 20)).isTrue();
    assertThat(reader.getRecordIds()).isNotEmpty().isEqualTo(writer.getAcknowledgedIds(1_000));
  }

  @Test
  void reportsUsageWithoutStoreThatLearnsOfNoTrim() {
    RecordWriter writer = new RecordWriter(cluster, "s1");
    scheduler.runFor(1_000);
    writer.finishAppends();
    cluster.stores.getFirst().hasLeaderContact = false;
    cluster.trimTopic(10_000);
    BlockClient client = cluster.startClient("s1").getAgent();
    scheduler.runFor(1_000);
    CompletableFuture<Long> topicBytes = new CompletableFuture<>();
    client.getTopicBytes(StoreCluster.TOPIC, Callback.of(topicBytes::complete, _ -> {}));
    scheduler.runFor(500);
    assertThat(cluster.stores.getFirst().getStatus().storedBytes()).isPositive();
    assertThat(topicBytes).isCompletedWithValue(0L);
  }

  @Test
  void reportsUsageWithoutDeadStore() {
    RecordWriter writer = new RecordWriter(cluster, "s1");
    cluster.stores.get(0).cutPower();
    cluster.stores.get(1).disk.setCapacityBytes(1_000_000);
    scheduler.runFor(1_000);
    writer.finishAppends();
    List<Long> reports = new ArrayList<>();
    BlockClient client = cluster.startClient("s1").getAgent();
    scheduler.runFor(100);
    client.getTopicBytes(StoreCluster.TOPIC, Callback.of(reports::add, _ -> {}));
    client.getUsableBytes(Callback.of(reports::add, _ -> {}));
    scheduler.runFor(500);
    assertThat(reports.get(0)).isEqualTo(cluster.stores.get(1).getStatus().storedBytes());
    assertThat(reports.get(1)).isBetween(900_000L, 1_000_000 - reports.get(0));
  }
}
