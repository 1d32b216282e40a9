package dev.ridethrough.simulation.stored;

import static dev.ridethrough.simulation.stored.SampleCluster.START_MILLIS;
import static dev.ridethrough.simulation.stored.SampleCluster.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.gateway.batch.RejectedRecord;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.gateway.rejection.RejectedPage;
import dev.ridethrough.gateway.serving.StreamPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts new nodes on the log that an earlier release wrote. Never change an existing sample. */
class StoredFormatsTest {
  static List<Path> listSamples() throws IOException {
    return LogSample.listSamples(LogSample.DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void resumesTheJobOfTheSample(Path file) throws IOException {
    SampleCluster sample = new SampleCluster(LogSample.loadCluster(file));
    JobState job = sample.findJob();
    sample.cluster.getScheduler().runFor(1_000);
    assertThat(job.getSourceText()).isEqualTo(SampleCluster.JOB_FILE);
    sample.assertExactWindows(1);
    assertIngestState(sample, job.getId());

    sample.startWorker();
    sample.cluster.getScheduler().runFor(15_000);
    sample.assertExactWindows(2);

    assertThat(sample.postWindow(1).acceptedCount()).as("the stored answer").isEqualTo(4);
    assertThat(sample.postWindow(2).acceptedCount()).isEqualTo(4);
    sample.closeWindow(2);
    sample.assertExactWindows(3);
  }

  @Test
  void readsTheStoredPositionOfASink() {
    assertThat(StreamPosition.parseEventId("00000000-0000-0001-0000-000000000002.c7.10000"))
        .isEqualTo(new StreamPosition(new UUID(1, 2), false, 7, 10_000));
  }

  private static void assertIngestState(SampleCluster sample, UUID jobId) {
    IngestStatus status =
        sample.gateway.getAgent().getIngestService().findStatus(jobId).orElseThrow();
    assertThat(status.closedUntil())
        .isEqualTo(Instant.ofEpochMilli(START_MILLIS + 2 * WINDOW_MILLIS));
    assertThat(status.producers())
        .extracting(IngestStatus.Producer::id, IngestStatus.Producer::nextSequence)
        .containsExactly(tuple("till", 3L));
    RejectedPage page =
        sample.callGateway(
            (node, callback) -> node.getIngestService().readRejectedPage(jobId, 0, callback));
    assertThat(page.records())
        .extracting(RejectedRecord::producerSequence)
        .containsExactly(0L, 1L, 2L);
    assertThat(page.records())
        .allMatch(
            record ->
                record.index() == 4
                    && record.reason() == Rejection.Reason.INVALID
                    && record.record().contains("Oslo"));
  }
}
