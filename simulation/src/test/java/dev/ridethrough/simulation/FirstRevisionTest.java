package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Revision 0 counts every record that was acknowledged before the window's close. */
class FirstRevisionTest {
  private static final long END_SECONDS = 110;

  private final RevisionFixture fixture = new RevisionFixture(1, 1, 600, "'10' SECOND", "");
  private final IngestService ingest = fixture.gateway.getIngestService();

  @Test
  void countsAnonymousLateRowUnlessItsAcknowledgementFollowsClose() {
    fixture.postRows(LongStream.of(101));
    PreparedBatch slowBatch = admitRow(102);
    long commitMillis = fixture.scheduler.getElapsedMillis() + 500;
    fixture.scheduler.scheduleMillis(
        500, () -> ingest.commitBatch(slowBatch, Callback.ignoreOutcome()));
    // The watermark passes the window's end now, but the close waits for slowBatch.
    ingest.closeWindows(fixture.job.getId(), END_SECONDS * 1_000, Callback.ignoreOutcome());
    fixture.scheduler.runFor(100);
    assertThat(fixture.job.getClosedTimeMillis()).isLessThan(END_SECONDS * 1_000);

    fixture.postRows(LongStream.of(103));

    boolean precedesClose = fixture.scheduler.getElapsedMillis() < commitMillis;
    assertThat(fixture.scheduler.runUntil(() -> fixture.countResults() > 0, 5_000)).isTrue();
    ServedResult first = readLatestResult();
    assertThat(first.version().revision().number()).isZero();
    assertThat(first.decodeResult().groups().getFirst().rows().getFirst().values().getLast())
        .isEqualTo(BigDecimal.valueOf(precedesClose ? 3 : 2));
    fixture.scheduler.runFor(610_000);
    assertThat(fixture.readExactRowCount(0, END_SECONDS)).isEqualTo(3);
  }

  private ServedResult readLatestResult() {
    QueryHandle query = new QueryHandle(fixture.job.getId(), fixture.job.getPlan(), 0);
    List<ServedResult> results =
        CountingJob.waitForResult(
            fixture.scheduler,
            callback -> fixture.gateway.getResultService().listLatestResults(query, 1, callback));
    return results.getFirst();
  }

  private PreparedBatch admitRow(long timeSeconds) {
    RowBatch rows =
        RowBatch.fromRows(fixture.job.getPlan(), List.of(List.of(0L, timeSeconds * 1_000)));
    new DerivedColumnEvaluator(fixture.job.getPlan()).addDerivedColumns(rows);
    Admission admission =
        CountingJob.waitForResult(
            fixture.scheduler,
            callback ->
                ingest.admitBatch(
                    fixture.job.getId(),
                    fixture.job.getPlan(),
                    new BatchRequest(null, 0),
                    BatchExtent.fromRows(rows),
                    callback));
    return PreparedBatch.encodeBatch(admission, rows, null);
  }
}
