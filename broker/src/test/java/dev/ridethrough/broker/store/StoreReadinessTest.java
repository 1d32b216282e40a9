package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import dev.ridethrough.broker.store.StoreCluster.StoreNode;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store is caught up only while it has verified and synced all that its peers hold. */
final class StoreReadinessTest {
  private final StoreCluster cluster = new StoreCluster(1, 4);
  private final Scheduler scheduler = cluster.scheduler;
  private final StoreNode firstStore = cluster.stores.getFirst();
  private final StoreNode spareStore = cluster.stores.getLast();

  @Test
  void unregisteredStoreIsNotCaughtUp() {
    BrokerMetadata metadata = cluster.getMetadata();
    spareStore.cutPower();
    cluster.publishMetadata(metadata.brokers().subList(0, 3), metadata.topics());
    scheduler.runFor(500);
    spareStore.restartProcess();
    assertThat(scheduler.runUntil(() -> spareStore.getStatus().isCaughtUp(), 5_000)).isFalse();
  }

  @Test
  void storeWithNewPartitionsIsCaughtUpOnlyAfterCopyingThem() {
    Set<Long> recordIds = appendRecords(3_000);
    assertThat(spareStore.getStatus().isCaughtUp()).isTrue();
    spareStore.disk.setExtraLatencyMillis(300);
    for (int index = 0; index < StoreCluster.PARTITION_COUNT; index++) {
      cluster.setStores(index, new StoreSet(List.of("s3", "s1", "s2"), List.of()));
    }
    scheduler.runFor(400);
    assertCompleteWhenCaughtUp(spareStore, recordIds);
  }

  @Test
  void corruptDiskIsRepairedBeforeTheStoreIsCaughtUp() throws IOException {
    Set<Long> recordIds = appendRecords(3_000);
    firstStore.process.killProcess();
    String name =
        firstStore.disk.listFiles().stream()
            .filter(file -> file.endsWith(".segment"))
            .findFirst()
            .orElseThrow();
    firstStore.disk.writeBytes(name, 100, ByteBuffer.allocate(1_000));
    firstStore.disk.syncFile(name);
    firstStore.restartProcess();
    assertCompleteWhenCaughtUp(firstStore, recordIds);
  }

  @Test
  void countsCorruptEntriesOfTheLastSegment() throws IOException {
    Set<Long> recordIds = appendRecords(50);
    firstStore.process.killProcess();
    String name =
        firstStore.disk.listFiles().stream()
            .filter(file -> file.endsWith(".segment"))
            .toList()
            .getLast();
    firstStore.disk.writeBytes(name, 100, ByteBuffer.allocate(100));
    firstStore.disk.syncFile(name);
    firstStore.restartProcess();
    assertCompleteWhenCaughtUp(firstStore, recordIds);

    assertThat(firstStore.getStatus().corruptEntryCount()).isPositive();
  }

  @Test
  void countsNoTornWriteAsCorruption() {
    for (int seed = 0; seed < 30; seed++) {
      StoreCluster single = new StoreCluster(seed, 1);
      StoreNode store = single.stores.getFirst();
      single.scheduler.runFor(500);
      new RecordWriter(single, "s0", StoreCluster.TOPIC, 1_500);
      store.disk.setExtraLatencyMillis(100);
      single.scheduler.runFor(500);
      store.cutPower();
      store.disk.setExtraLatencyMillis(0);
      store.restartProcess();
      single.scheduler.runFor(1_000);
      assertThat(store.getStatus().corruptEntryCount()).as("seed=%d", seed).isZero();
    }
  }

  @Test
  void refillCountsOnlyOnceItIsSynced() {
    Set<Long> recordIds = appendRecords(500);
    firstStore.cutPower();
    firstStore.disk = new SimulatedDisk(scheduler);
    firstStore.restartProcess();
    scheduler.runFor(100);
    firstStore.disk.setExtraLatencyMillis(3_000);
    firstStore.disk.setErrorProbability(1);
    assertThat(scheduler.runUntil(() -> firstStore.getStatus().isCaughtUp(), 20_000)).isFalse();
    firstStore.disk.setExtraLatencyMillis(0);
    firstStore.disk.setErrorProbability(0);
    assertCompleteWhenCaughtUp(firstStore, recordIds);
  }

  @Test
  void emptyStoreWaitsForLivePeerThatIsStillLoading() {
    Set<Long> recordIds = appendRecords(3_000);
    cluster.stores.forEach(StoreNode::cutPower);
    cluster.stores.subList(0, 2).forEach(store -> store.disk = new SimulatedDisk(scheduler));
    cluster.stores.get(2).disk.setExtraLatencyMillis(1_000);
    scheduler.scheduleMillis(5_000, () -> cluster.stores.get(2).disk.setExtraLatencyMillis(0));
    cluster.stores.forEach(StoreNode::restartProcess);
    assertCompleteWhenCaughtUp(firstStore, recordIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesAreCaughtUpAfterRebootsWithOneCutLink(boolean losesDisks) {
    Set<Long> recordIds = appendRecords(500);
    Set<String> linkEnds = Set.of("s1", "s2");
    cluster
        .simulation
        .getNetwork()
        .addPartition((from, to) -> linkEnds.equals(Set.copyOf(List.of(from.id(), to.id()))));
    cluster.stores.forEach(StoreNode::cutPower);
    if (losesDisks) {
      // Only the store behind the cut link has the records.
      cluster.stores.subList(0, 2).forEach(store -> store.disk = new SimulatedDisk(scheduler));
    }
    cluster.stores.forEach(StoreNode::restartProcess);
    scheduler.runUntil(() -> listLaggingStoreIds().isEmpty(), 30_000);
    assertThat(listLaggingStoreIds()).as("stores that are not caught up").isEmpty();
    assertCompleteWhenCaughtUp(cluster.stores.get(1), recordIds);
    assertCompleteWhenCaughtUp(cluster.stores.get(2), recordIds);
  }

  private List<String> listLaggingStoreIds() {
    return cluster.stores.stream()
        .filter(store -> !store.getStatus().isCaughtUp())
        .map(store -> store.id)
        .toList();
  }

  @Test
  void isolatedStoreStopsBeingCaughtUp() {
    scheduler.runFor(3_000);
    assertThat(firstStore.getStatus().isCaughtUp()).isTrue();
    Runnable healing =
        cluster.simulation.getNetwork().addPartition((_, to) -> to.rack().equals(firstStore.id));
    Set<Long> recordIds = appendRecords(9_000);
    assertThat(firstStore.getStatus().isCaughtUp()).isFalse();
    healing.run();
    assertCompleteWhenCaughtUp(firstStore, recordIds);
  }

  @Test
  void staysCaughtUpThroughLoadTrimsNewTopicsAndTheLossOfAPeer() {
    new RecordWriter(cluster, "s1");
    scheduler.runFor(3_000);
    for (int second = 0; second < 20; second++) {
      cluster.trimTopic(scheduler.getElapsedMillis() - 2_500);
      Topic added =
          new Topic(
              second + ".input", cluster.getMetadata().version() + 1, cluster.listStoreSets(), 0);
      cluster.changeTopic(StoreCluster.TOPIC, topic -> Stream.of(topic, added));
      if (second == 10) {
        cluster.stores.get(2).cutPower();
      }
      assertThat(scheduler.runUntil(() -> !firstStore.getStatus().isCaughtUp(), 1_000)).isFalse();
    }
  }

  private Set<Long> appendRecords(long durationMillis) {
    RecordWriter writer = new RecordWriter(cluster, "s1");
    scheduler.runFor(durationMillis);
    Set<Long> recordIds = writer.finishAppends();
    scheduler.runFor(50);
    return recordIds;
  }

  private void assertCompleteWhenCaughtUp(StoreNode store, Set<Long> recordIds) {
    assertThat(scheduler.runUntil(() -> store.getStatus().isCaughtUp(), 20_000)).isTrue();
    Set<Long> missingIds = new HashSet<>(recordIds);
    missingIds.removeAll(cluster.auditDisk(store, StoreCluster.TOPIC));
    assertThat(missingIds.size()).as("missing records of %d", recordIds.size()).isZero();
  }

  @Test
  void staysCaughtUpBesideAStoreThatLearnsOfNoTrim() {
    appendRecords(3_000);
    StoreNode unreachable = cluster.stores.get(2);
    unreachable.hasLeaderContact = false;
    cluster.simulation.getNetwork().addPartition((_, to) -> to.rack().equals(unreachable.id));
    cluster.trimTopic(10_000);
    assertThat(scheduler.runUntil(() -> !firstStore.getStatus().isCaughtUp(), 25_000)).isFalse();
    assertThat(firstStore.getStatus().missingEntryCount()).isZero();
  }
}
