package dev.ridethrough.simulation.stored;

import static dev.ridethrough.simulation.stored.SampleCluster.START_MILLIS;
import static dev.ridethrough.simulation.stored.SampleCluster.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.OversizedWindows;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The stored records of a job on Kafka, whose ledger has confirmed clocks and the check for lost
 * commits. It also has a producer's timeout and an oversized window. Never change an existing
 * sample.
 */
class KafkaLogFormatsTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/stored-kafka-log");
  private static final String OVERSIZED_REASON = "the window needs a larger heap";

  static List<Path> listSamples() throws IOException {
    return LogSample.listSamples(DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void keepsTheTimeoutAndTheOversizedWindowOfSample(Path file) throws IOException {
    SampleCluster sample = new SampleCluster(LogSample.loadCluster(file));
    JobState job = sample.findJob();
    assertThat(job.getOversizedWindows().findReason()).isEqualTo(OVERSIZED_REASON);
    sample.cluster.getScheduler().runFor(1_000);

    IngestStatus status =
        sample.gateway.getAgent().getIngestService().findStatus(job.getId()).orElseThrow();
    assertThat(status.producers())
        .extracting(IngestStatus.Producer::id, IngestStatus.Producer::state)
        .containsExactly(tuple("till", IngestStatus.HoldState.TIMED_OUT));
    sample.assertExactWindows(1);

    sample.startWorker();
    sample.cluster.getScheduler().runFor(15_000);
    sample.closeWindow(1);
    sample.assertExactWindows(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"records", "snapshots"})
  @EnabledIfSystemProperty(named = "samples.version", matches = "v\\d+")
  void writesSampleWithTimedOutProducerAndOversizedWindow(String name) throws IOException {
    SampleCluster sample = new SampleCluster(new SimulatedCluster(1));
    sample.startWorker();
    sample.cluster.getScheduler().runFor(2_000);
    JobPlan plan = JobPlanner.planJob(SampleCluster.JOB_FILE, new ClusterSize(1, 1));
    UUID jobId =
        sample.callGateway(
            (node, callback) -> node.submitJob(SampleCluster.JOB_FILE, plan, callback));
    sample.postWindow(0);
    sample.closeWindow(0);
    sample.postWindow(1);
    sample.cluster.getScheduler().runFor(15_000);

    JobState job = sample.findJob();
    long endMillis = START_MILLIS + 2 * WINDOW_MILLIS;
    var report =
        new OversizedWindows.Report(
            job.getMergerAssignment(job.getMergeTree().getRoot()).epoch(),
            0,
            0,
            WindowEnds.createEnds(plan.queries().getFirst().window(), endMillis, endMillis),
            OVERSIZED_REASON);
    var progress =
        new ControlRecord.JobProgress(jobId, List.of(TimeRanges.EMPTY, TimeRanges.EMPTY), report);
    sample.cluster.getBroker().appendRecord(Topics.CONTROL, 0, progress.encodeRecord());
    if (name.equals("snapshots")) {
      sample.replaceRecordsBySnapshots(jobId);
    }
    LogSample.writeSample(
        sample.cluster.getBroker(),
        DIRECTORY.resolve(System.getProperty("samples.version"), name + ".txt"));
  }
}
