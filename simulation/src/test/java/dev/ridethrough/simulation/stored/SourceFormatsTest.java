package dev.ridethrough.simulation.stored;

import static dev.ridethrough.simulation.stored.SampleCluster.START_MILLIS;
import static dev.ridethrough.simulation.stored.SampleCluster.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceReset;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import dev.ridethrough.gateway.entry.TopicIdentity;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.ingest.SourceIngest;
import dev.ridethrough.gateway.ledger.RejectionTable;
import dev.ridethrough.gateway.rejection.RejectedPage;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored records of an updated job with a Kafka source. Never change an existing sample. */
class SourceFormatsTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/stored-source");
  private static final String JOB_FILE =
      SampleCluster.JOB_FILE.replace(
          "  partitions: 2",
          "  partitions: 2\n"
              + "  kafka: {topic: input, start: latest, schema_registry: 'http://registry'}");

  private SampleCluster sample;

  static List<Path> listSamples() throws IOException {
    return LogSample.listSamples(DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void continuesTheSourceAndTheUpdateOfSample(Path file) throws IOException {
    sample = new SampleCluster(LogSample.loadCluster(file));
    sample.startWorker();
    sample.cluster.getScheduler().runFor(15_000);

    SourceProgress progress = getSource().startCycle(null);
    assertThat(progress.binding().topic().topicId()).isEqualTo("second");
    assertThat(progress.plan().getVersion()).isOne();
    assertThat(progress.partitions()).hasSize(1);
    assertThat(progress.partitions().getFirst().committedOffset())
        .isEqualTo(createCommittedOffset(1));
    assertThat(progress.partitions().getFirst().report()).isEqualTo(createReport());
    assertThatThrownBy(() -> commitWindow(0))
        .hasRootCauseInstanceOf(SourceAdvance.ConflictException.class);

    commitWindow(2);
    // Since version 5, each of the sample's two batches has an invalid row.
    assertRejectionCount(
        file.getParent().getFileName().toString().matches("v[1-4](-final)?") ? 1 : 3);
    sample.closeWindow(2);
    assertThat(listFirstRows(0)).containsExactly("[200, 1]", "[202, 1]", "[204, 1]");
    assertThat(listFirstRows(1)).containsExactly("[1, 100]");
    assertThat(listFirstRows(2)).containsExactly("[1, 101]", "[1, 102]");
    assertThat(openTopic("first")).as("only a reset returns to the replaced topic").isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"records", "snapshots"})
  @EnabledIfSystemProperty(named = "samples.version", matches = "v\\d+")
  void writesSampleWithReplacedTopicAndRenamedQuery(String name) throws IOException {
    sample = new SampleCluster(new SimulatedCluster(1));
    sample.startWorker();
    sample.cluster.getScheduler().runFor(2_000);
    JobPlan plan = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
    UUID jobId = sample.callGateway((node, callback) -> node.submitJob(JOB_FILE, plan, callback));
    sample.cluster.getScheduler().runFor(1_000);
    openTopic("first");
    SourceReset reset = new SourceReset(0, 0, createTopic("second"), "replaced");
    sample.<SourceProgress>callGateway((_, callback) -> getSource().resetSource(reset, callback));
    commitWindow(0);
    sample.closeWindow(0);
    JobUpdate update =
        UpdatePlanner.planUpdate(JOB_FILE, plan, JOB_FILE.replace("top_item", "renamed"), Set.of());
    sample.<JobState>callGateway((node, callback) -> node.updateJob(jobId, update, callback));
    commitWindow(1);
    getSource().submitReports("second", List.of(createReport()));
    sample.cluster.getScheduler().runFor(2_000);
    if (name.equals("snapshots")) {
      sample.replaceRecordsBySnapshots(jobId);
    }
    LogSample.writeSample(
        sample.cluster.getBroker(),
        DIRECTORY.resolve(System.getProperty("samples.version"), name + ".txt"));
  }

  private void assertRejectionCount(int expectedCount) {
    UUID jobId = sample.findJob().getId();
    RejectedPage page =
        sample.callGateway(
            (node, callback) -> node.getIngestService().readRejectedPage(jobId, 0, callback));
    RejectionTable counts =
        sample.callGateway(
            (node, callback) -> node.getIngestService().readRejections(jobId, callback));
    assertThat(page.records()).hasSize(expectedCount);
    assertThat(counts.listTotals().stream().mapToLong(RejectionTable.Total::recordCount).sum())
        .isEqualTo(expectedCount);
  }

  private SourceIngest getSource() {
    return sample
        .gateway
        .getAgent()
        .getIngestService()
        .findSource(sample.findJob().getId())
        .orElseThrow();
  }

  private boolean openTopic(String topicId) {
    SourceIngest source = getSource();
    return sample.<Boolean>callGateway(
        (_, callback) -> source.openTopic(createTopic(topicId), callback));
  }

  /** Commits the message at offset {@code windowIndex}, and an invalid row. */
  private void commitWindow(int windowIndex) {
    JobState job = sample.findJob();
    CommittedSourceOffset next = createCommittedOffset(windowIndex);
    RowBatch rows =
        RowBatch.fromRows(
            job.getPlan(),
            List.of(
                List.of(1L, "Oslo", next.reachedMillis(), 100L + windowIndex),
                List.of(1L, "Oslo", -1L, 0L)));
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    var advance =
        new SourceAdvance(
            "second",
            null,
            List.of(new SourceAdvance.Step(0, windowIndex, next)),
            Map.of("id=1", 2L),
            0);
    var request = new BatchRequest(null, next.version(), null, advance);
    sample.<IngestReply>callGateway(
        (node, callback) ->
            node.getIngestService().ingestBatch(job.getId(), request, rows, callback));
  }

  private List<String> listFirstRows(int queryIndex) {
    return sample.listResults(queryIndex).stream()
        .map(result -> result.groups().getFirst().rows().getFirst().values().toString())
        .toList();
  }

  private static CommittedSourceOffset createCommittedOffset(int windowIndex) {
    return new CommittedSourceOffset(
        windowIndex + 1L, windowIndex + 1L, 7, START_MILLIS + windowIndex * WINDOW_MILLIS);
  }

  private static SourceReport createReport() {
    long timeMillis = START_MILLIS + WINDOW_MILLIS;
    var times =
        new SourceReport.EventTimes(timeMillis, timeMillis + 1, timeMillis + 2, Long.MAX_VALUE);
    return new SourceReport(
        0, 2, 3, times, 4, SourceReport.WritePattern.BUSY, null, HoldReason.BACKLOG, 5);
  }

  private static TopicRanges createTopic(String topicId) {
    return TopicRanges.createUnbounded(new TopicIdentity("cluster", topicId), List.of(0L));
  }
}
