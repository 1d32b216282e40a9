package dev.ridethrough.simulation.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.serving.Revision;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored records of a job with allowed lateness. Never change an existing sample. */
class LatenessFormatsTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/stored-lateness");
  private static final String JOB_FILE =
      SampleCluster.JOB_FILE.replace(
          "  partitions: 2", "  partitions: 2\n  allowed_lateness: 1m\n  revision_interval: 1s");

  static List<Path> listSamples() throws IOException {
    return LogSample.listSamples(DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void finishesPendingRevisionOfSample(Path file) throws IOException {
    SampleCluster sample = new SampleCluster(LogSample.loadCluster(file));
    sample.cluster.getScheduler().runFor(1_000);
    assertRevision(sample, 1, false);

    sample.startWorker();
    sample.cluster.getScheduler().runFor(15_000);
    assertRevision(sample, 3, false);

    assertThat(sample.postWindow(0, 3).acceptedCount()).as("the stored answer").isEqualTo(4);
    sample.closeWindow(6);
    assertRevision(sample, 3, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"records", "snapshots"})
  @EnabledIfSystemProperty(named = "samples.version", matches = "v\\d+")
  void writesSampleWithPublishedAndPendingRevision(String name) throws IOException {
    SampleCluster sample = new SampleCluster(new SimulatedCluster(1));
    SimulatedProcess<WorkerNode> worker = sample.startWorker();
    sample.cluster.getScheduler().runFor(2_000);
    JobPlan plan = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
    UUID jobId = sample.callGateway((node, callback) -> node.submitJob(JOB_FILE, plan, callback));
    sample.postWindow(0, 0);
    sample.closeWindow(0);
    sample.postWindow(0, 1);
    sample.cluster.getScheduler().runFor(5_000);
    worker.killProcess();
    sample.postWindow(0, 2);
    sample.cluster.getScheduler().runFor(5_000);
    if (name.equals("snapshots")) {
      sample.replaceRecordsBySnapshots(jobId);
    }
    sample.postWindow(0, 3);
    sample.cluster.getScheduler().runFor(5_000);
    LogSample.writeSample(
        sample.cluster.getBroker(),
        DIRECTORY.resolve(System.getProperty("samples.version"), name + ".txt"));
  }

  /** Each revision has added the same rows once more. */
  private static void assertRevision(SampleCluster sample, long number, boolean isFinal) {
    ServedResult result = sample.listServedResults(1).getFirst();
    assertThat(result.version().revision())
        .extracting(Revision::number, Revision::isFinal)
        .containsExactly(number, isFinal);
    assertThat(result.decodeResult().groups().getFirst().rows().getFirst().values())
        .hasToString("[1, %d]".formatted(100 * (number + 1)));
  }
}
