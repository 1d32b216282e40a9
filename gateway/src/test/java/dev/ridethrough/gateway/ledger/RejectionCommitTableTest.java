package dev.ridethrough.gateway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.ListingLabel;
import org.junit.jupiter.api.Test;

class RejectionCommitTableTest {
  @Test
  void omitsNoCommitOfAnEvictedSeriesAfterASnapshot() {
    RejectionCommitTable table = new RejectionCommitTable();
    for (int seriesId = 0; seriesId < RejectionCommitTable.MAX_SERIES_COUNT; seriesId++) {
      table.addCommit(new ListingLabel(seriesId, 0, seriesId), seriesId);
    }
    assertThat(table.mayBeCommitted(new ListingLabel(-1, 0, 0))).isFalse();
    table.addCommit(new ListingLabel(0, 1, 5_000), 5_000);
    table.addCommit(new ListingLabel(5_001, 0, 5_001), 5_001);
    ByteWriter writer = new ByteWriter();
    table.writeTo(writer);
    RejectionCommitTable restored = new RejectionCommitTable();
    restored.readFrom(new ByteReader(writer.toByteArray()));

    ListingLabel evicted = new ListingLabel(1, 0, 1);
    assertThat(restored.containsCommit(evicted)).isFalse();
    assertThat(restored.mayBeCommitted(evicted)).isTrue();
    assertThat(restored.containsCommit(new ListingLabel(0, 0, 0))).isTrue();
    assertThat(restored.mayBeCommitted(new ListingLabel(0, 1, 5_000))).isTrue();
    assertThat(restored.mayBeCommitted(new ListingLabel(0, 2, 5_000))).isFalse();
    assertThat(restored.mayBeCommitted(new ListingLabel(-1, 0, 2))).isFalse();
  }
}
