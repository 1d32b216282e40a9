package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.store.StoreCluster.StoreNode;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store reuses a buffer only after its last use, and returns every buffer to its pool. */
final class PooledBufferTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5})
  void keepsEntriesIntactThroughLingerReplayRepairAndFailedWrites(long seed) {
    StoreCluster cluster = new StoreCluster(seed, 3);
    Scheduler scheduler = cluster.scheduler;
    StoreNode localStore = cluster.stores.getFirst();
    StoreNode emptiedStore = cluster.stores.getLast();
    RecordWriter writer = new RecordWriter(cluster, "s1", StoreCluster.TOPIC, 9_000);
    RecordReader lingeringReader = new RecordReader(cluster, "s0");
    lingeringReader.setDelayTolerant(true);
    localStore.disk.setExtraLatencyMillis(40);
    scheduler.runFor(1_000);
    assertThat(localStore.process.getAgent().countUsedBuffers()).isPositive();

    RecordReader lateReader = new RecordReader(cluster, "s0");
    emptiedStore.cutPower();
    emptiedStore.disk = new SimulatedDisk(scheduler);
    emptiedStore.restartProcess();
    localStore.disk.setErrorProbability(0.05);
    scheduler.runFor(3_000);
    localStore.disk.setErrorProbability(0);
    localStore.disk.setExtraLatencyMillis(0);
    Set<Long> recordIds = writer.finishAppends();

    List.of(lingeringReader, lateReader).forEach(reader -> reader.awaitRecords(recordIds, 5_000));
    cluster.awaitCopies(cluster.stores, recordIds);
    scheduler.runFor(5_000);
    assertThat(cluster.stores)
        .extracting(store -> store.process.getAgent().countUsedBuffers())
        .containsOnly(0);
  }
}
