package dev.ridethrough.simulation.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Repeats batches of a sample with ledger format 2, all with sequence 0. Producer {@code restarted}
 * sent one invalid row, and then two valid rows. Producer {@code large} sent 102 rows, of which the
 * first 100 were invalid.
 */
class RepeatAcrossUpgradeTest {
  @Test
  void refusesRepeatWhoseSequenceAlsoHadABodyWithAnInvalidRow() throws IOException {
    SampleCluster sample = loadSample();

    assertThatThrownBy(() -> postBatch(sample, "restarted", 2, _ -> false))
        .hasCauseInstanceOf(IngestRefusedException.class)
        .hasMessageContaining("The first response stands");
  }

  @Test
  void refusesRepeatWhoseListedRejectionsMayBeIncomplete() throws IOException {
    SampleCluster sample = loadSample();

    for (IntPredicate isInvalid : List.<IntPredicate>of(row -> row != 100, row -> row < 100)) {
      assertThatThrownBy(() -> postBatch(sample, "large", 102, isInvalid))
          .cause()
          .isInstanceOfSatisfying(
              IngestRefusedException.class,
              refusal ->
                  assertThat(refusal.getReason())
                      .isEqualTo(IngestRefusedException.Reason.RESPONSE_UNAVAILABLE));
    }
  }

  /** The snapshot omits a batch in the open window 0, whose last row was invalid. */
  @Test
  void refusesOmittedBatchWhoseInvalidRowHasBecomeValid() throws IOException {
    Path file = Path.of("src/test/resources/stored-answers/v2/snapshots.txt");
    SampleCluster sample = new SampleCluster(LogSample.loadCluster(file));
    sample.startWorker();
    sample.cluster.getScheduler().runFor(15_000);

    assertThatThrownBy(() -> postValidRows(sample, 0))
        .hasMessageContaining("an earlier release may have committed");
    assertThat(sample.postWindow(0).acceptedCount()).as("an unchanged repeat").isEqualTo(4);
    sample.closeWindow(0);
    sample.assertExactWindows(1);
  }

  @Test
  void acceptsNewBatchInThePaneOfAnOmittedBatch() throws IOException {
    Path file = Path.of("src/test/resources/stored-answers/v2/snapshots.txt");
    SampleCluster sample = new SampleCluster(LogSample.loadCluster(file));
    sample.cluster.getScheduler().runFor(2_000);

    assertThat(postValidRows(sample, 1).acceptedCount()).isEqualTo(5);
  }

  private static IngestReply postValidRows(SampleCluster sample, long sequence) {
    JobState job = sample.findJob();
    long timeMillis = SampleCluster.START_MILLIS;
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(), Collections.nCopies(5, List.<Object>of(1L, "Oslo", timeMillis, 1L)));
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    var request = new BatchRequest(new ProducerHeaders("till", sequence, null), sequence);
    return sample.callGateway(
        (node, callback) ->
            node.getIngestService().ingestBatch(job.getId(), request, rows, callback));
  }

  private static SampleCluster loadSample() throws IOException {
    Path file = Path.of("src/test/resources/stored-answers/v2/records.txt");
    SampleCluster sample = new SampleCluster(LogSample.loadCluster(file));
    sample.cluster.getScheduler().runFor(2_000);
    return sample;
  }

  /** {@code rowCount} also serves as the hash that identifies the body. */
  private static IngestReply postBatch(
      SampleCluster sample, String producerId, int rowCount, IntPredicate isInvalid) {
    JobState job = sample.findJob();
    List<Object> row = List.of(1L, "Oslo", SampleCluster.START_MILLIS, (long) rowCount);
    RowBatch rows = RowBatch.fromRows(job.getPlan(), Collections.nCopies(rowCount, row));
    IntStream.range(0, rowCount)
        .filter(isInvalid)
        .forEach(index -> rows.rejectRow(index, "invalid"));
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    var request = new BatchRequest(new ProducerHeaders(producerId, 0L, null), rowCount);
    return sample.callGateway(
        (node, callback) ->
            node.getIngestService().ingestBatch(job.getId(), request, rows, callback));
  }
}
