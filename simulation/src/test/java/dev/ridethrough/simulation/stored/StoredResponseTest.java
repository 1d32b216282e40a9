package dev.ridethrough.simulation.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A batch that an earlier release completed is repeated, and this release parses it differently.
 */
class StoredResponseTest {
  static List<Path> listSamples() throws IOException {
    return StoredFormatsTest.listSamples();
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void repeatsResponseForRowThatHasBecomeInvalid(Path file) throws IOException {
    SampleCluster sample = new SampleCluster(LogSample.loadCluster(file));
    JobState job = sample.findJob();
    sample.cluster.getScheduler().runFor(1_000);
    List<Object> row =
        List.of(1L, "Oslo", SampleCluster.START_MILLIS + 2 * SampleCluster.WINDOW_MILLIS, 1L);
    RowBatch rows = RowBatch.fromRows(job.getPlan(), Collections.nCopies(5, row));
    rows.rejectRow(0, "invalid in this release only");
    rows.rejectRow(4, "invalid in both releases");
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    BatchRequest request = new BatchRequest(new ProducerHeaders("till", 2L, null), 2);

    IngestReply reply =
        sample.callGateway(
            (node, callback) ->
                node.getIngestService().ingestBatch(job.getId(), request, rows, callback));

    assertThat(reply.rejections()).extracting(Rejection::index).containsExactly(4);
  }
}
