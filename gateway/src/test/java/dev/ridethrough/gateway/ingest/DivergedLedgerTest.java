package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.simulator.StoredPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A user's Kafka forgets a trim in a crash. A former leader then serves the trimmed offsets again,
 * where it may still have its unreplicated records.
 */
class DivergedLedgerTest {
  private final IngestFixture fixture = new IngestFixture();
  private final StoredPartition ledger =
      fixture.cluster.getBroker().findPartition(Topics.getLedger(IngestFixture.JOB_ID));
  private long commitStartOffset;
  private long commitEndOffset;

  @BeforeEach
  void trimCommitOfOpenWindow() {
    fixture.cluster.getBroker().declareSilentTruncation();
    fixture.postHeartbeat("holder", HISTORY_MILLIS);
    commitStartOffset = ledger.getOffsetRange().endOffset();
    fixture.postHistory(null, 1);
    commitEndOffset = ledger.getOffsetRange().endOffset();
    for (int step = 0; step < 1_000; step++) {
      fixture.postHistory(null, 2);
      fixture.scheduler.runFor(900);
    }
    assertThat(ledger.getOffsetRange().startOffset()).isGreaterThan(commitEndOffset);
  }

  @Test
  void countsEveryRowAfterTrimmedEntriesReturn() {
    restartWithUntrimmedLedger(LongUnaryOperator.identity());

    assertEveryRowIsCounted();
  }

  @Test
  void countsEveryRowAfterUnreplicatedEntryReplacesTrimmedCommit() {
    restartWithDivergedLedger();

    assertEveryRowIsCounted();
  }

  @Test
  void keepsAnswerThatSnapshotsOmit() {
    IngestFixture.Batch batch =
        fixture.createBatch(new ProducerHeaders("meter", 0L, null), HISTORY_MILLIS + 3_000);
    IngestReply firstReply = fixture.postBatch(0, batch);
    // These batches evict the first answer from the snapshots' archive.
    for (long sequence = 1; sequence <= 4_200; sequence++) {
      fixture.postHistory(new ProducerHeaders("meter", sequence, null), 3);
    }
    // The divergence follows the batch, so the state that has its answer is replaced.
    commitStartOffset = ledger.getOffsetRange().endOffset();
    fixture.postHistory(null, 3);
    commitEndOffset = ledger.getOffsetRange().endOffset();
    for (int step = 0; step < 100; step++) {
      fixture.postHistory(null, 3);
      fixture.scheduler.runFor(900);
    }

    restartWithDivergedLedger();
    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS + 10_000));

    assertThat(firstReply.acceptedCount()).isOne();
    assertThat(fixture.postBatch(0, batch)).isEqualTo(firstReply);
    assertThat(fixture.listCountedKeys()).hasSize(5_303).doesNotHaveDuplicates();
  }

  private void restartWithDivergedLedger() {
    restartWithUntrimmedLedger(
        offset ->
            commitStartOffset <= offset && offset < commitEndOffset
                ? commitStartOffset - 1
                : offset);
  }

  /** Each offset of the ledger gets the record that was at {@code sourceOffsets} of it. */
  private void restartWithUntrimmedLedger(LongUnaryOperator sourceOffsets) {
    fixture.getGateway(0).killProcess();
    fixture.getGateway(1).killProcess();
    List<LogRecord> records = new ArrayList<>();
    for (long offset = 0; offset < ledger.getOffsetRange().endOffset(); offset++) {
      LogRecord source = ledger.getRecord(sourceOffsets.applyAsLong(offset));
      records.add(new LogRecord(offset, source.timestampMillis(), source.value()));
    }
    ledger.truncateTail(0);
    records.forEach(ledger::restoreRecord);
    fixture.startGateway(0);
    fixture.scheduler.runFor(5_000);
  }

  private void assertEveryRowIsCounted() {
    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS + 10_000));
    assertThat(fixture.runAndGetSealed(500)).isEqualTo(HISTORY_MILLIS + 10_000);
    assertThat(fixture.listCountedKeys()).hasSize(1_001).doesNotHaveDuplicates();
  }
}
