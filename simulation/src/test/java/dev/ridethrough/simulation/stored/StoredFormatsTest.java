package dev.ridethrough.simulation.stored;

import static dev.ridethrough.simulation.stored.SampleCluster.START_MILLIS;
import static dev.ridethrough.simulation.stored.SampleCluster.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.gateway.ingest.IngestStatus;
import dev.ridethrough.core.gateway.ingest.RejectedPage;
import dev.ridethrough.core.gateway.ingest.RejectedRecord;
import dev.ridethrough.core.gateway.serving.QueryHandle;
import dev.ridethrough.core.gateway.serving.ResultPage;
import dev.ridethrough.core.gateway.serving.ServedResult;
import dev.ridethrough.core.gateway.serving.StreamPosition;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.simulation.environment.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Starts new nodes on the log that an earlier release wrote. Never change an existing sample. */
class StoredFormatsTest {
  static List<Path> listSamples() throws IOException {
    try (Stream<Path> files = Files.walk(LogSample.DIRECTORY)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void resumesTheJobOfTheSample(Path file) throws IOException {
    SampleCluster sample = new SampleCluster(loadCluster(file));
    JobState job = sample.findJob();
    sample.cluster.getScheduler().runFor(1_000);
    assertThat(job.getSourceText()).isEqualTo(SampleCluster.JOB_FILE);
    assertExactWindows(sample, 1);
    assertIngestState(sample, job.getId());

    sample.startWorker();
    sample.cluster.getScheduler().runFor(15_000);
    assertExactWindows(sample, 2);

    assertThat(sample.postWindow(1).acceptedCount()).as("the stored answer").isEqualTo(4);
    assertThat(sample.postWindow(2).acceptedCount()).isEqualTo(4);
    sample.closeWindow(2);
    assertExactWindows(sample, 3);
  }

  @Test
  void readsTheStoredPositionOfASink() {
    assertThat(StreamPosition.parseEventId("00000000-0000-0001-0000-000000000002.c7.10000"))
        .isEqualTo(new StreamPosition(new UUID(1, 2), false, 7, 10_000));
  }

  private static SimulatedCluster loadCluster(Path file) throws IOException {
    SimulatedCluster cluster = new SimulatedCluster(2);
    UUID jobId =
        Files.readAllLines(file).stream()
            .flatMap(line -> Topics.findJobId(line.split(" ", -1)[0]).stream())
            .findFirst()
            .orElseThrow();
    cluster.getBroker().createTopic(new TopicSpec(Topics.CONTROL.topic(), 1, true));
    Topics.listJobTopics(jobId, 2).forEach(cluster.getBroker()::createTopic);
    long latestMillis = LogSample.loadSample(cluster.getBroker(), file);
    cluster.getScheduler().runFor(latestMillis - cluster.getScheduler().getEpochMillis() + 60_000);
    return cluster;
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

  private static void assertExactWindows(SampleCluster sample, int windowCount) {
    List<WindowResult> totals = listResults(sample, 0);
    List<WindowResult> topItems = listResults(sample, 1);
    assertThat(totals).hasSize(windowCount).hasSameSizeAs(topItems);
    for (int index = 0; index < windowCount; index++) {
      assertThat(totals.get(index).windowEndMillis())
          .isEqualTo(START_MILLIS + (index + 1) * WINDOW_MILLIS);
      assertThat(formatGroups(totals.get(index)))
          .containsExactly("[Oslo] [-14, 1]", "[Zürich] [%d, 2]".formatted(200 + 2 * index));
      assertThat(formatGroups(topItems.get(index)))
          .containsExactly("[] [1, %d]".formatted(100 + index));
    }
  }

  private static List<WindowResult> listResults(SampleCluster sample, int queryIndex) {
    JobState job = sample.findJob();
    QueryHandle query = new QueryHandle(job.getId(), job.getPlan(), queryIndex);
    ResultPage page =
        sample.callGateway(
            (node, callback) ->
                node.getResultService().listResults(query, 0, Long.MAX_VALUE, 10, callback));
    return page.results().stream().map(ServedResult::decodeResult).toList();
  }

  private static List<String> formatGroups(WindowResult result) {
    assertThat(result.status()).isEqualTo(ResultStatus.EXACT);
    return result.groups().stream()
        .map(group -> group.key() + " " + group.rows().getFirst().values())
        .toList();
  }
}
