package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.store.StoreCluster.StoreNode;
import org.junit.jupiter.api.Test;

class RepairPaceTest {
  @Test
  void slowsRepairOnBusyDiskOnlyBesideLiveAppends() {
    assertThat(measureRepairMillis(true)).isGreaterThan(2 * measureRepairMillis(false));
  }

  private static long measureRepairMillis(boolean hasLiveAppends) {
    StoreCluster cluster = new StoreCluster(1, 3);
    StoreNode store = cluster.stores.getLast();
    store.cutPower();
    RecordWriter writer = new RecordWriter(cluster, "s0", StoreCluster.TOPIC, 100_000);
    cluster.scheduler.runFor(2_000);
    writer.finishAppends();

    store.disk.setExtraLatencyMillis(10);
    store.restartProcess();
    if (hasLiveAppends) {
      var _ = new RecordWriter(cluster, "s0");
    }
    assertThat(cluster.scheduler.runUntil(() -> store.getStatus().repairedEntryCount() > 0, 10_000))
        .isTrue();
    long startMillis = cluster.scheduler.getElapsedMillis();
    assertThat(cluster.scheduler.runUntil(() -> store.getStatus().missingEntryCount() == 0, 60_000))
        .isTrue();
    return cluster.scheduler.getElapsedMillis() - startMillis;
  }
}
