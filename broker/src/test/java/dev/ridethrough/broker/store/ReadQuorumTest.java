package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.store.StoreCluster.StoreNode;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A cursor that has not returned an acknowledged record must not claim a quorum. */
final class ReadQuorumTest {
  private final StoreCluster cluster = new StoreCluster(1, 3);
  private final Scheduler scheduler = cluster.scheduler;

  @Test
  void cursorThatSkipsToAnOffsetHasNoQuorum() {
    RecordReader first = new RecordReader(cluster, "s0");
    RecordWriter writer = new RecordWriter(cluster, "s1");
    scheduler.runFor(3_000);
    Set<Long> recordIds = writer.finishAppends();
    RecordReader resumed =
        new RecordReader(cluster, "s0", new InputPosition(first.getNextOffset(), 0), 0);
    scheduler.runFor(1_000);

    assertThat(resumed.getRecordIds()).hasSizeLessThan(recordIds.size());
    assertThat(resumed.hasReachedEnd()).isTrue();
    assertThat(resumed.isAwaitingQuorum()).isTrue();
    assertThat(first.isAwaitingQuorum()).isFalse();
  }

  @Test
  void emptiedStoreCountsOnlyOnceItHasCaughtUp() {
    StoreNode emptied = cluster.stores.get(0);
    StoreNode holder = cluster.stores.get(1);
    StoreNode absent = cluster.stores.get(2);
    scheduler.runFor(3_000);
    absent.cutPower();
    RecordWriter writer = new RecordWriter(cluster, "s1");
    scheduler.runFor(500);
    Set<Long> recordIds = writer.finishAppends();
    emptied.cutPower();
    emptied.disk = new SimulatedDisk(scheduler);
    holder.process.pauseProcess(3_000);
    emptied.restartProcess();
    absent.restartProcess();
    RecordReader reader = new RecordReader(cluster, "s0");

    assertThat(scheduler.runUntil(() -> !reader.isAwaitingQuorum(), 10_000)).isTrue();
    assertThat(reader.getRecordIds()).containsAll(recordIds);

    scheduler.runFor(5_000);
    holder.cutPower();
    RecordReader later = new RecordReader(cluster, "s0");
    assertThat(scheduler.runUntil(() -> !later.isAwaitingQuorum(), 500)).isTrue();
    assertThat(later.getRecordIds()).containsAll(recordIds);
  }
}
