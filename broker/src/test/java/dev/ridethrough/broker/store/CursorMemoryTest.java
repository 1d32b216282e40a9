package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.simulator.SimulatedProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cursors of a client prefetch a backlog of about 4 MB each, which nothing reads. */
final class CursorMemoryTest {
  private static final long BUDGET_BYTES = 2 << 20;

  private final StoreCluster cluster = new StoreCluster(1, 3);
  private final SimulatedProcess<BlockClient> client = cluster.startClient("s0");

  @BeforeEach
  void writeBacklog() {
    client.getMemoryPool().setCapacityBytes(8 * BUDGET_BYTES);
    RecordWriter writer = new RecordWriter(cluster, "s1", StoreCluster.TOPIC, 10_000);
    cluster.scheduler.runFor(8_000);
    writer.finishAppends();
  }

  @Test
  void dividesTheBudgetAmongCursorsThatOpenInOneStep() {
    for (int count = 0; count < 8; count++) {
      openCursor();
    }
    cluster.scheduler.runFor(2_000);

    assertThat(client.getMemoryPool().getReservedBytes())
        .isBetween(BUDGET_BYTES * 9 / 10, BUDGET_BYTES * 11 / 10);
  }

  @Test
  void fetchesNothingForACursorThatClosesInItsFirstStep() {
    LogCursor cursor = openCursor();
    cursor.close();
    cluster.scheduler.runFor(2_000);

    assertThat(cursor.pollRecord()).isNull();
    assertThat(client.getMemoryPool().getReservedBytes()).isZero();
  }

  private LogCursor openCursor() {
    return client
        .getAgent()
        .openCursor(
            new LogPartition(StoreCluster.TOPIC, 0), new InputPosition(0, 0), ReadClass.LIVE, 0);
  }
}
