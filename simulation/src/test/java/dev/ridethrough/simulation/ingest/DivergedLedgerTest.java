package dev.ridethrough.simulation.ingest;

import static dev.ridethrough.simulation.ingest.IngestFixture.HISTORY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.simulation.environment.StoredPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value =
          "a starting gateway does not compare the entries that it applies with later snapshots",
      withExceptions = AssertionError.class)
  void countsEveryRowAfterUnreplicatedEntryReplacesTrimmedCommit() {
    restartWithUntrimmedLedger(
        offset ->
            commitStartOffset <= offset && offset < commitEndOffset
                ? commitStartOffset - 1
                : offset);

    assertEveryRowIsCounted();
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
