package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import dev.ridethrough.broker.store.StoreCluster.StoreNode;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Trimming, compaction, refilling, and changes of a partition's stores. */
final class StoreMaintenanceTest {
  private final StoreCluster cluster = new StoreCluster(1, 6);
  private final Scheduler scheduler = cluster.scheduler;
  private final StoreNode firstStore = cluster.stores.getFirst();
  private final RecordWriter writer = new RecordWriter(cluster, "s1");

  @Test
  void trimmingEverythingDeletesAllFiles() {
    scheduler.runFor(3_000);
    writer.finishAppends();
    cluster.trimTopic(1_500);
    scheduler.runFor(2_000);
    assertThat(cluster.auditDisk(firstStore, StoreCluster.TOPIC))
        .containsAll(writer.getAcknowledgedIds(1_500))
        .hasSizeLessThan(writer.getAcknowledgedIds(500).size());
    cluster.trimTopic(10_000);
    scheduler.runFor(2_000);
    assertThat(cluster.stores).allMatch(store -> store.disk.listFiles().isEmpty());
  }

  @Test
  void smallTopicDoesNotRetainTheSpaceOfDeletedTopic() {
    RecordWriter largeWriter = new RecordWriter(cluster, "s1", StoreCluster.OTHER_TOPIC, 10_000);
    scheduler.runFor(2_000);
    largeWriter.finishAppends();
    Set<Long> recordIds = writer.finishAppends();
    long usedBytes = firstStore.disk.getUsedBytes();
    cluster.changeTopic(StoreCluster.OTHER_TOPIC, _ -> Stream.of());
    scheduler.runFor(40_000);
    assertThat(firstStore.disk.getUsedBytes()).isLessThan(usedBytes / 10);
    assertThat(firstStore.getStatus().repairedEntryCount()).isZero();
    assertThat(cluster.auditDisk(firstStore, StoreCluster.TOPIC)).isEqualTo(recordIds);
  }

  @Test
  void emptyStoreIsCaughtUpOnlyAfterRefill() {
    scheduler.runFor(3_000);
    Set<Long> recordIds = writer.getAcknowledgedIds(0);
    firstStore.cutPower();
    firstStore.disk = new SimulatedDisk(scheduler);
    firstStore.restartProcess();
    assertThat(scheduler.runUntil(() -> firstStore.getStatus().isCaughtUp(), 4_000)).isTrue();
    assertThat(firstStore.getStatus().missingEntryCount()).isZero();
    assertThat(cluster.auditDisk(firstStore, StoreCluster.TOPIC)).containsAll(recordIds);
  }

  @Test
  void drainsAllThreeStoresUnderLoad() {
    RecordReader reader = new RecordReader(cluster, "s0");
    scheduler.runFor(2_000);
    changeStores(new StoreSet(List.of("s3", "s4", "s5"), List.of("s0", "s1", "s2")));
    scheduler.runFor(400);
    new RecordReader(cluster, "s3").awaitRecords(writer.getAcknowledgedIds(0), 300);
    assertThat(scheduler.runUntil(this::hasNoEarlierStores, 10_000)).isTrue();
    cluster.stores.subList(0, 3).forEach(StoreNode::cutPower);
    scheduler.runFor(500);
    Set<Long> recordIds = writer.finishAppends();
    assertThat(writer.getFailureCount()).isZero();
    reader.awaitRecords(recordIds, 200);
    cluster.stores.forEach(store -> store.process.killProcess());
    for (StoreNode store : cluster.stores.subList(3, 6)) {
      assertThat(cluster.auditDisk(store, StoreCluster.TOPIC)).containsAll(recordIds);
    }
  }

  @Test
  void servesNoRecordOfAnotherClustersTopicWithTheSameId() {
    scheduler.runFor(1_000);
    writer.finishAppends();
    cluster.changeTopic(
        StoreCluster.TOPIC,
        topic -> Stream.of(new Topic("third.input", topic.id(), topic.partitions(), 0)));
    RecordReader reader =
        new RecordReader(
            scheduler,
            cluster.startClient("s0"),
            "third.input",
            new InputPosition(0, 0),
            ReadClass.LIVE,
            0);
    assertThat(scheduler.runUntil(reader::hasReachedEnd, 1_000)).isTrue();
    assertThat(reader.getRecordIds()).isEmpty();
  }

  @Test
  void replacesDeadStore() {
    scheduler.runFor(2_000);
    firstStore.cutPower();
    changeStores(new StoreSet(List.of("s3", "s1", "s2"), List.of("s0")));
    assertThat(scheduler.runUntil(this::hasNoEarlierStores, 30_000)).isTrue();
    Set<Long> recordIds = writer.finishAppends();
    scheduler.runFor(50);
    assertThat(cluster.auditDisk(cluster.stores.get(3), StoreCluster.TOPIC)).isEqualTo(recordIds);
  }

  @Test
  void keepsASilentEarlierStoreBesideARebootedOne() {
    scheduler.runFor(3_000);
    writer.finishAppends();
    cluster.stores.subList(0, 2).forEach(StoreNode::cutPower);
    changeStores(new StoreSet(List.of("s3", "s4", "s2"), List.of("s0", "s1")));
    firstStore.restartProcess();
    assertThat(scheduler.runUntil(this::hasNoEarlierStores, 60_000)).isFalse();
    cluster.stores.get(1).restartProcess();
    assertThat(scheduler.runUntil(this::hasNoEarlierStores, 5_000)).isTrue();
  }

  @Test
  void keepsTwoSilentEarlierStores() {
    scheduler.runFor(3_000);
    writer.finishAppends();
    cluster.stores.subList(0, 2).forEach(store -> store.process.killProcess());
    changeStores(new StoreSet(List.of("s3", "s4", "s2"), List.of("s0", "s1")));
    assertThat(scheduler.runUntil(this::hasNoEarlierStores, 60_000)).isFalse();
    firstStore.restartProcess();
    assertThat(scheduler.runUntil(this::hasNoEarlierStores, 5_000)).isTrue();
  }

  @Test
  void storeWithADuplicateIdDoesNotAnswerForASilentEarlierStore() {
    scheduler.runFor(1_000);
    writer.finishAppends();
    cluster.stores.subList(0, 2).forEach(StoreNode::cutPower);
    StoreNode duplicate = cluster.stores.getLast();
    duplicate.cutPower();
    duplicate.configuredId = "s0";
    duplicate.restartProcess();
    changeStores(new StoreSet(List.of("s3", "s4", "s2"), List.of("s0", "s1")));
    assertThat(scheduler.runUntil(this::hasNoEarlierStores, 60_000)).isFalse();
  }

  private void changeStores(StoreSet storeSet) {
    IntStream.range(0, StoreCluster.PARTITION_COUNT)
        .forEach(index -> cluster.setStores(index, storeSet));
  }

  private boolean hasNoEarlierStores() {
    return cluster.listStoreSets().stream().allMatch(stores -> stores.earlierStores().isEmpty());
  }
}
