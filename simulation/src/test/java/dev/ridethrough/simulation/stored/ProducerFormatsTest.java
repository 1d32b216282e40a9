package dev.ridethrough.simulation.stored;

import static dev.ridethrough.simulation.stored.SampleCluster.START_MILLIS;
import static dev.ridethrough.simulation.stored.SampleCluster.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Ledgers in which the end of a producer's hold closed a window, which then took late rows. Each
 * has two acknowledged batches and no result. Never change an existing sample.
 */
class ProducerFormatsTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/stored-producers");
  private static final String JOB_FILE =
      SampleCluster.JOB_FILE.replace(
          "  partitions: 2", "  partitions: 2\n  allowed_lateness: 1m\n  revision_interval: 1s");
  private static final int BATCH_ROW_COUNT = 4;

  private SampleCluster sample;

  static List<Path> listSamples() throws IOException {
    return LogSample.listSamples(DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void countsEveryAcknowledgedRowOfSample(Path file) throws IOException {
    sample = new SampleCluster(LogSample.loadCluster(file));
    sample.cluster.getScheduler().runFor(1_000);
    int acceptedCount = 2 * BATCH_ROW_COUNT + postBatch(null, START_MILLIS - 120_000);

    sample.startWorker();
    sample.cluster.getScheduler().runFor(60_000);
    sample.closeWindow(10);

    assertThat(sample.listServedResults(1))
        .allMatch(result -> result.version().revision().isFinal());
    assertThat(
            sample.listResults(1).stream()
                .flatMap(result -> result.groups().stream())
                .mapToLong(
                    group -> Long.parseLong(group.rows().getFirst().values().get(1).toString()))
                .sum())
        .isEqualTo(acceptedCount);
  }

  @Test
  @EnabledIfSystemProperty(named = "samples.version", matches = "v\\d+")
  void writesSampleWithCloseAfterProducerTimeout() throws IOException {
    submitJob();
    postBatch(new ProducerHeaders("stopped", null, START_MILLIS - 120_000), 0, 0);
    long timeMillis = START_MILLIS + 3 * WINDOW_MILLIS;
    postBatch(new ProducerHeaders("till", 0L, timeMillis), timeMillis);
    sample.cluster.getScheduler().runFor(15_000);

    writeSampleWithLateBatch("timeout", START_MILLIS);
  }

  @Test
  @EnabledIfSystemProperty(named = "samples.version", matches = "v\\d+")
  void writesSampleWithCloseAfterRunStart() throws IOException {
    submitJob();
    var scheduler = sample.cluster.getScheduler();
    scheduler.runFor(WINDOW_MILLIS + 1_000 - scheduler.getEpochMillis() % WINDOW_MILLIS);
    long timeMillis = scheduler.getEpochMillis();
    postBatch(new ProducerHeaders("till", 1L, null), timeMillis);
    while (getStatus().mode() != IngestStatus.Mode.LIVE) {
      scheduler.runFor(1_000);
    }

    writeSampleWithLateBatch("run-start", timeMillis - WINDOW_MILLIS);
  }

  private void submitJob() {
    sample = new SampleCluster(new SimulatedCluster(1));
    sample.cluster.getScheduler().runFor(2_000);
    JobPlan plan = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
    sample.<UUID>callGateway((node, callback) -> node.submitJob(JOB_FILE, plan, callback));
  }

  private void writeSampleWithLateBatch(String name, long timeMillis) throws IOException {
    assertThat(getStatus().closedUntil()).isAfter(Instant.ofEpochMilli(timeMillis));
    assertThat(postBatch(null, timeMillis)).isEqualTo(BATCH_ROW_COUNT);
    sample.cluster.getScheduler().runFor(2_000);
    LogSample.writeSample(
        sample.cluster.getBroker(),
        DIRECTORY.resolve(System.getProperty("samples.version"), name + ".txt"));
  }

  private IngestStatus getStatus() {
    UUID jobId = sample.findJob().getId();
    return sample.gateway.getAgent().getIngestService().findStatus(jobId).orElseThrow();
  }

  private int postBatch(@Nullable ProducerHeaders producer, long timeMillis) {
    return postBatch(producer, timeMillis, BATCH_ROW_COUNT);
  }

  /** Posts rows with an amount of 1, and returns the number that were accepted. */
  private int postBatch(@Nullable ProducerHeaders producer, long timeMillis, int rowCount) {
    JobState job = sample.findJob();
    List<Object> row = List.of(1L, "Oslo", timeMillis, 1L);
    RowBatch rows = RowBatch.fromRows(job.getPlan(), Collections.nCopies(rowCount, row));
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    BatchRequest request = new BatchRequest(producer, timeMillis);
    IngestReply reply =
        sample.callGateway(
            (node, callback) ->
                node.getIngestService().ingestBatch(job.getId(), request, rows, callback));
    return reply.acceptedCount();
  }
}
