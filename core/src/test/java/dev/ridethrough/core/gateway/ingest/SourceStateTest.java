package dev.ridethrough.core.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.gateway.ingest.SourceCheckpoint.OffsetRange;
import dev.ridethrough.core.gateway.ingest.SourceSnapshot.WritePattern;
import dev.ridethrough.core.gateway.ingest.SourceStatus.HoldReason;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SourceStateTest {
  private static final long FIRST_BATCH_ID = -7;
  private static final long SECOND_BATCH_ID = 8;
  private static final SourceCheckpoint FIRST = createCheckpoint(1, FIRST_BATCH_ID);
  private static final SourceCheckpoint REPLACEMENT = createCheckpoint(2, SECOND_BATCH_ID);

  private final SourceState state = new SourceState();

  @BeforeEach
  void addPendingBatch() {
    state.updateCheckpoint(FIRST);
  }

  @Test
  void refusesToReplaceACommittedBatch() {
    assertThat(state.acceptCommit(FIRST_BATCH_ID)).isTrue();
    state.updateCheckpoint(REPLACEMENT);
    assertThat(state.getCheckpoint()).isEqualTo(FIRST.completeBatch());
    assertThat(state.getCheckpoint().pendingBatchId()).isNull();
  }

  @Test
  void ignoresTheCommitOfAReplacedBatchAfterASnapshot() {
    state.updateCheckpoint(REPLACEMENT);
    ByteWriter writer = new ByteWriter();
    state.writeTo(writer);
    SourceState restored = new SourceState();
    restored.readFrom(new ByteReader(writer.toByteArray()), LedgerCodec.VERSION);

    assertThat(restored.acceptCommit(FIRST_BATCH_ID)).isFalse();
    assertThat(restored.getCheckpoint()).isEqualTo(REPLACEMENT);
    assertThat(restored.acceptCommit(SECOND_BATCH_ID)).isTrue();
    assertThat(restored.acceptCommit(FIRST_BATCH_ID)).isFalse();
  }

  @Test
  void acceptsOtherBatchesWithoutAChange() {
    assertThat(state.acceptCommit(null)).isTrue();
    assertThat(state.acceptCommit(9L)).isTrue();
    assertThat(state.getCheckpoint()).isEqualTo(FIRST);
  }

  @Test
  void reportsTheHoldOnlyWhileTheSourceLimitsTheWatermark() {
    assertThat(state.createStatus(true, 12_500))
        .isEqualTo(
            new SourceStatus(0, HoldReason.SILENT, Instant.ofEpochMilli(11_000), 6L, 2.5, "gap"));
    assertThat(state.createStatus(false, 12_500))
        .isEqualTo(new SourceStatus(null, null, null, 6L, 2.5, "gap"));
    assertThat(new SourceState().createStatus(true, 12_500))
        .isEqualTo(new SourceStatus(null, null, null, null, null, null));
  }

  private static SourceCheckpoint createCheckpoint(long version, long batchId) {
    SourceSnapshot snapshot =
        new SourceSnapshot(
            10_000,
            6,
            new SourceSnapshot.Hold(0, HoldReason.SILENT, 11_000),
            List.of(new SourceSnapshot.Partition(10_000, 1_500, WritePattern.BUSY)));
    return new SourceCheckpoint(
        version, 2, "topic", "gap", List.of(new OffsetRange(3, 4, 5)), batchId, snapshot);
  }
}
