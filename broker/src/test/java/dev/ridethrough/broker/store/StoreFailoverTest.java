package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.store.StoreCluster.StoreNode;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The simulated delay that one bad store adds to appends, and to the readers that prefer it. */
final class StoreFailoverTest {
  enum Fault {
    KILLED,
    POWERED_OFF,
    FROZEN,
    SLOW_DISK,
    FULL_DISK,
    EMPTY_DISK,
    LOSSY,
    BROKEN_LINK
  }

  @ParameterizedTest
  @EnumSource
  void appendsAndTailsRideThrough(Fault fault) {
    for (long seed = 0; seed < 5; seed++) {
      StoreCluster cluster = new StoreCluster(seed, 3);
      RecordReader reader = new RecordReader(cluster, "s0");
      List<RecordWriter> writers =
          List.of(new RecordWriter(cluster, "s1"), new RecordWriter(cluster, "s2"));
      cluster.scheduler.runFor(1_000 + 7 * seed);
      injectFault(cluster, fault);
      cluster.scheduler.runFor(20_000);
      for (RecordWriter writer : writers) {
        reader.awaitRecords(writer.finishAppends(), 200);
        assertThat(writer.getFailureCount()).isZero();
        assertThat(writer.getMaxLatencyMillis()).isLessThan(25);
      }
      assertThat(reader.getMaxDelayMillis()).isLessThan(120);
    }
  }

  @ParameterizedTest
  @EnumSource
  void newCursorReadsEverything(Fault fault) {
    for (long seed = 0; seed < 5; seed++) {
      StoreCluster cluster = new StoreCluster(seed, 3);
      RecordWriter writer = new RecordWriter(cluster, "s1");
      cluster.scheduler.runFor(1_000);
      injectFault(cluster, fault);
      cluster.scheduler.runFor(300);
      Set<Long> recordIds = writer.finishAppends();
      RecordReader reader = new RecordReader(cluster, "s0");
      assertThat(cluster.scheduler.runUntil(reader::hasReachedEnd, 120)).isTrue();
      assertThat(reader.getRecordIds()).isEqualTo(recordIds);
    }
  }

  @ParameterizedTest
  @EnumSource
  void delayTolerantCursorCatchesUpWhenItBecomesUrgent(Fault fault) {
    for (long seed = 0; seed < 5; seed++) {
      StoreCluster cluster = new StoreCluster(seed, 3);
      RecordReader reader = new RecordReader(cluster, "s0");
      RecordWriter writer = new RecordWriter(cluster, "s1");
      cluster.scheduler.runFor(500);
      reader.setDelayTolerant(true);
      cluster.scheduler.runFor(3_000);
      assertThat(reader.getMaxDelayMillis()).isBetween(200L, 300L);

      injectFault(cluster, fault);
      cluster.scheduler.runFor(100 + 400 * seed);
      reader.setDelayTolerant(false);
      reader.awaitRecords(writer.finishAppends(), 200);
    }
  }

  private static void injectFault(StoreCluster cluster, Fault fault) {
    StoreNode store = cluster.stores.getFirst();
    switch (fault) {
      case KILLED -> store.process.killProcess();
      case POWERED_OFF -> store.cutPower();
      case FROZEN -> store.process.pauseProcess(5_000);
      case SLOW_DISK -> store.disk.setExtraLatencyMillis(2_000);
      case FULL_DISK -> store.disk.setCapacityBytes(store.disk.getUsedBytes());
      case EMPTY_DISK -> {
        store.cutPower();
        store.disk = new SimulatedDisk(cluster.scheduler);
        store.restartProcess();
      }
      case LOSSY ->
          cluster
              .simulation
              .getNetwork()
              .addPartition(
                  (from, to) ->
                      (from.id().equals(store.id) || to.id().equals(store.id))
                          && cluster.scheduler.drawBoolean(0.2));
      case BROKEN_LINK -> cluster.cutLink("s0", "s1");
    }
  }
}
