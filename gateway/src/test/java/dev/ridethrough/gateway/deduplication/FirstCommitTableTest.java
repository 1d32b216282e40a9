package dev.ridethrough.gateway.deduplication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.ResponseClaim;
import dev.ridethrough.gateway.batch.RowValidity;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.entry.LedgerTime;
import org.junit.jupiter.api.Test;

class FirstCommitTableTest {
  private final LedgerTime time = new LedgerTime();
  private final FirstCommitTable table = new FirstCommitTable(time);

  @Test
  void supersedesOnlyAnotherResponseAfterRestoringSnapshot() {
    table.addCommit(createCommit(1, 100, 0));
    ByteWriter snapshot = new ByteWriter();
    table.writeTo(snapshot);
    FirstCommitTable restored = new FirstCommitTable(time);
    restored.readFrom(new ByteReader(snapshot.toByteArray()));

    assertThat(restored.isSuperseded(createCommit(1, 101, 0))).isTrue();
    assertThat(restored.isSuperseded(createCommit(1, 100, 0))).isFalse();
    assertThat(restored.isSuperseded(createCommit(2, 101, 0))).isFalse();
  }

  @Test
  void supersedesCommitWhoseGatewayHasNotSeenRemovedCommit() {
    for (long batchId = 0; batchId <= FirstCommitTable.MAX_BATCH_COUNT; batchId++) {
      table.addCommit(createCommit(batchId, 100, 0));
    }
    table.removeExpired();

    assertThat(table.isSuperseded(createCommit(0, 101, 0))).isTrue();
    assertThat(table.isSuperseded(createCommit(-1, 101, 1))).isFalse();
  }

  private static Commit createCommit(long batchId, long untilMillis, long observedCount) {
    return new Commit(
        batchId,
        new AcceptedRange(0, untilMillis),
        TimeRanges.EMPTY,
        null,
        null,
        false,
        new BlockRanges(),
        0,
        0,
        null,
        new ResponseClaim(new RowValidity(1, 0), observedCount, 0, false));
  }
}
