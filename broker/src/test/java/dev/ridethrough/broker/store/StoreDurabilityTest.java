package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.store.StoreCluster.StoreNode;
import dev.ridethrough.simulator.LinkConditions;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random faults under load. In each round one store may also lose synced data, which is as much as
 * two copies can bear. {@code -Dstore.seeds=N} runs more seeds.
 */
final class StoreDurabilityTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("store.seeds", 20));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void readsEveryAcknowledgedRecordAndRestoresThreeCopies(long seed) {
    StoreCluster cluster = new StoreCluster(seed, 3);
    Scheduler scheduler = cluster.scheduler;
    RandomGenerator random = scheduler.getRandom();
    List<RecordReader> readers = new ArrayList<>();
    Set<Long> retainedIds = new HashSet<>();
    for (int round = 0; round < 2; round++) {
      StoreNode victim = cluster.stores.get(random.nextInt(3));
      SimulatedDisk oldDisk = victim.disk.copyDisk();
      long startMillis = scheduler.getElapsedMillis();
      List<RecordWriter> writers =
          List.of(new RecordWriter(cluster, "s0"), new RecordWriter(cluster, "s1"));
      RecordWriter otherWriter = new RecordWriter(cluster, "s2", StoreCluster.OTHER_TOPIC, 4_000);
      for (int faultIndex = 0; faultIndex < 12; faultIndex++) {
        scheduler.runFor(random.nextLong(100, 700));
        if (faultIndex == 6 * round) {
          readers.add(new RecordReader(cluster, "s" + random.nextInt(3)));
        }
        if (scheduler.drawBoolean(0.3)) {
          damageDisk(scheduler, victim, oldDisk);
        } else {
          scheduler.scheduleMillis(random.nextLong(1, 1_000), injectFault(cluster));
        }
        oldDisk = scheduler.drawBoolean(0.2) ? victim.disk.copyDisk() : oldDisk;
      }
      scheduler.runFor(2_000);
      otherWriter.finishAppends();
      writers.forEach(RecordWriter::finishAppends);
      long trimMillis = round == 0 ? startMillis + 1_000 : startMillis;
      writers.forEach(writer -> retainedIds.addAll(writer.getAcknowledgedIds(trimMillis)));
      if (round == 0) {
        // The segments become sparse, so they are compacted during the second round's faults.
        cluster.trimTopic(trimMillis);
        cluster.changeTopic(StoreCluster.OTHER_TOPIC, _ -> Stream.of());
      }
      long nextRoundMillis = scheduler.getElapsedMillis() + 28_000;
      readers.forEach(reader -> reader.awaitRecords(retainedIds, 15_000));
      cluster.awaitCopies(cluster.stores, retainedIds);
      scheduler.runFor(round == 0 ? nextRoundMillis - scheduler.getElapsedMillis() : 0);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void singleStoreKeepsAcknowledgedRecordsThroughPowerLossesAndErrors(long seed) {
    StoreCluster cluster = new StoreCluster(seed, 1);
    StoreNode store = cluster.stores.getFirst();
    RecordWriter writer = new RecordWriter(cluster, "s0");
    for (int count = 0; count < 10; count++) {
      cluster.scheduler.runFor(cluster.scheduler.getRandom().nextLong(1_000));
      store.disk.setErrorProbability(cluster.scheduler.drawBoolean(0.3) ? 0.05 : 0);
      store.process.killProcess();
      if (cluster.scheduler.drawBoolean(0.6)) {
        store.cutPower();
      }
      store.restartProcess();
    }
    store.disk.setErrorProbability(0.05);
    RecordReader reader = new RecordReader(cluster, "s0");
    cluster.scheduler.runFor(1_000);
    store.disk.setErrorProbability(0);
    reader.awaitRecords(writer.finishAppends(), 15_000);
    assertThat(cluster.auditDisk(store, StoreCluster.TOPIC)).containsAll(writer.finishAppends());
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void repairsFlippedBitsOnTwoStoresWithoutReaders(long seed) {
    StoreCluster cluster = new StoreCluster(seed, 3);
    RecordWriter writer = new RecordWriter(cluster, "s0");
    cluster.scheduler.runFor(2_000);
    Set<Long> recordIds = writer.finishAppends();
    for (StoreNode store : cluster.stores.subList(0, 2)) {
      IntStream.range(0, 10).forEach(_ -> store.disk.flipBit());
      assertThat(cluster.auditDisk(store, StoreCluster.TOPIC))
          .hasSizeGreaterThanOrEqualTo(recordIds.size() - 30);
      if (cluster.scheduler.drawBoolean(0.5)) {
        store.cutPower();
        store.restartProcess();
      }
    }
    cluster.awaitCopies(cluster.stores, recordIds);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void reusedFilesSurvivePowerLoss(long seed) {
    StoreCluster cluster = new StoreCluster(seed, 1);
    StoreNode store = cluster.stores.getFirst();
    RecordWriter writer = new RecordWriter(cluster, "s0", StoreCluster.TOPIC, 5_000);
    cluster.scheduler.runFor(6_000);
    cluster.trimTopic(5_000);
    cluster.scheduler.runFor(1_000);
    int fileCount = store.disk.listFiles().size();
    cluster.scheduler.runFor(cluster.scheduler.getRandom().nextLong(1_000, 2_000));
    assertThat(store.disk.listFiles()).hasSizeBetween(fileCount - 2, fileCount + 2);
    store.cutPower();
    store.restartProcess();
    writer.finishAppends();
    assertThat(cluster.auditDisk(store, StoreCluster.TOPIC))
        .containsAll(writer.getAcknowledgedIds(5_000));
  }

  private static void damageDisk(Scheduler scheduler, StoreNode store, SimulatedDisk oldDisk) {
    SimulatedDisk disk = store.disk;
    switch (scheduler.getRandom().nextInt(3)) {
      case 0 -> IntStream.range(0, 20).forEach(_ -> disk.flipBit());
      case 1 -> {
        disk.setLostWriteProbability(0.2);
        scheduler.scheduleMillis(500, () -> disk.setLostWriteProbability(0));
      }
      default -> {
        store.cutPower();
        store.disk = scheduler.drawBoolean(0.5) ? oldDisk.copyDisk() : new SimulatedDisk(scheduler);
        store.restartProcess();
      }
    }
  }

  /** Starts a fault that loses no synced data, and returns the action that ends it. */
  private static Runnable injectFault(StoreCluster cluster) {
    RandomGenerator random = cluster.scheduler.getRandom();
    int storeIndex = random.nextInt(3);
    StoreNode store = cluster.stores.get(storeIndex);
    SimulatedDisk disk = store.disk;
    switch (random.nextInt(9)) {
      case 0 -> store.process.killProcess();
      case 1 -> store.cutPower();
      case 2 -> {
        cluster.stores.forEach(StoreNode::cutPower);
        return () -> cluster.stores.forEach(StoreNode::restartProcess);
      }
      case 3 -> store.process.pauseProcess(random.nextLong(1_500));
      case 4 -> disk.setExtraLatencyMillis(random.nextLong(700));
      case 5 -> disk.setCapacityBytes(disk.getUsedBytes() + random.nextLong(10_000));
      case 6 -> disk.setErrorProbability(0.1);
      case 7 -> {
        return cluster.cutLink(store.id, "s" + (storeIndex + 1) % 3);
      }
      default -> {
        cluster.simulation.getNetwork().setConditions(new LinkConditions(0.2, 0.1, 0.1, 800));
        return () -> cluster.simulation.getNetwork().setConditions(LinkConditions.HEALTHY);
      }
    }
    return () -> {
      disk.setExtraLatencyMillis(0);
      disk.setCapacityBytes(1L << 40);
      disk.setErrorProbability(0);
      store.restartProcess();
    };
  }
}
