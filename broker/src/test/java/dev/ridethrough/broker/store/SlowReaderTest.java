package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.simulator.SlowLink;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A reader whose own link is the limit must not fill it with duplicates. */
final class SlowReaderTest {
  /** The writer appends about 1,100 bytes a millisecond. */
  private static final int MAX_VALUE_BYTES = 10_000;

  private static final long LINK_BYTES_PER_MILLI = 2_000;

  private final StoreCluster cluster = new StoreCluster(1, 3);
  private final Scheduler scheduler = cluster.scheduler;
  private final SimulatedProcess<BlockClient> client = cluster.startClient("s0");
  private final RecordWriter writer =
      new RecordWriter(cluster, "s1", StoreCluster.TOPIC, MAX_VALUE_BYTES);
  private final SlowLink link = cluster.addSlowLink(client, LINK_BYTES_PER_MILLI);

  @ParameterizedTest
  @EnumSource(names = {"LIVE", "REPLAY"})
  void catchesUpOnceTheLinkIsFasterThanTheInput(ReadClass readClass) {
    RecordReader reader = startReader(readClass);
    scheduler.runFor(1_000);
    link.setBytesPerMilli(100);
    scheduler.runFor(6_000);
    link.setBytesPerMilli(LINK_BYTES_PER_MILLI);
    scheduler.runFor(30_000);

    reader.awaitRecords(writer.finishAppends(), 200);
  }

  @Test
  void leavesAFrozenSourceDuringTheBacklog() {
    scheduler.runFor(12_000);
    Set<Long> recordIds = writer.finishAppends();
    RecordReader reader = startReader(ReadClass.LIVE);
    link.setBytesPerMilli(500);
    scheduler.runFor(12_000);
    link.setBytesPerMilli(100_000);
    cluster.stores.getFirst().process.pauseProcess(60_000);

    reader.awaitRecords(recordIds, 1_500);
  }

  @Test
  void storeQueuesBoundedBytesForReopenedCursors() {
    scheduler.runFor(8_000);
    writer.finishAppends();
    link.setBytesPerMilli(10);
    for (int count = 0; count < 10; count++) {
      LogCursor cursor =
          client
              .getAgent()
              .openCursor(
                  new LogPartition(StoreCluster.TOPIC, 0),
                  new InputPosition(0, 0),
                  ReadClass.REPLAY,
                  0);
      scheduler.runFor(500);
      cursor.close();
    }

    assertThat(link.getMaxQueuedBytes()).isLessThan(2L * SubscriptionTable.MAX_QUEUED_BYTES);
  }

  private RecordReader startReader(ReadClass readClass) {
    return new RecordReader(
        scheduler, client, StoreCluster.TOPIC, new InputPosition(0, 0), readClass, 0);
  }
}
