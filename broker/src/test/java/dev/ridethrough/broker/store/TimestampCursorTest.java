package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Callback;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cursor on one timestamp fetches no other record. */
final class TimestampCursorTest {
  private static final LogPartition PARTITION = new LogPartition(StoreCluster.TOPIC, 0);

  private final StoreCluster cluster = new StoreCluster(1, 3);
  private final BlockClient client = cluster.startClient("s0").getAgent();

  @Test
  void readsPresentAndFutureRecordsOfItsTimestampOnly() {
    appendRecords();
    LogCursor cursor = client.openTimestampCursor(PARTITION, 2, 0);
    cluster.scheduler.runFor(500);
    appendRecords();

    List<Long> timestamps = new ArrayList<>();
    for (LogRecord record = cursor.pollRecord(); record != null; record = cursor.pollRecord()) {
      timestamps.add(record.timestampMillis());
    }
    assertThat(timestamps).containsExactly(2L, 2L);
    assertThat(cursor.hasReachedEnd()).isTrue();
  }

  private void appendRecords() {
    for (long timestampMillis = 1; timestampMillis <= 3; timestampMillis++) {
      client.appendRecord(PARTITION, timestampMillis, new byte[100], Callback.ignoreOutcome());
    }
    cluster.scheduler.runFor(500);
  }
}
