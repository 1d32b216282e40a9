package dev.ridethrough.gateway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateInputTableTest {
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        allowed_lateness: 1h
        revision_interval: 1s
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS n
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end
      """;

  private final LedgerReplica replica =
      new LedgerReplica(JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1)));
  private final LateInputTable table = replica.getState().findLateInput();
  private long sequence;
  private long nowMillis;

  @Test
  void resumesRevisionsAfterVersion2HasExhaustedPositionsOfPane() {
    for (int index = 0; index < 1_100; index++) {
      endIntervalWithArrival(2);
    }
    LatePosition lastPosition = LatePosition.fromTime(10_999);
    assertThat(table.getPosition()).isEqualTo(lastPosition);

    endIntervalWithArrival(LedgerCodec.VERSION);
    endIntervalWithArrival(LedgerCodec.VERSION);

    // The successor of a position without a step would follow all steps.
    assertThat(table.listSealedArrivals(lastPosition))
        .map(LateArrival::position)
        .containsExactly(new LatePosition(10_999, 1), new LatePosition(10_999, 2));
    assertThat(table.getDuePosition()).isEqualTo(new LatePosition(10_999, 3));
  }

  private void endIntervalWithArrival(int version) {
    var arrival = new LateArrival(table.getPosition(), TimeRanges.of(0, 1_000));
    var commit =
        new LedgerCommand.Commit(
            null,
            new AcceptedRange(0, Long.MAX_VALUE),
            TimeRanges.EMPTY,
            null,
            null,
            false,
            new BlockRanges(),
            0,
            0,
            arrival,
            null);
    nowMillis += 86_400_000;
    List<LedgerCommand> commands = List.of(commit, new LedgerCommand.ForceClose(10_000));
    replica.applyEntry(
        new LedgerRecord.Entry(
            version, 1, ++sequence, nowMillis, false, LatePosition.ZERO, commands),
        nowMillis);
  }
}
