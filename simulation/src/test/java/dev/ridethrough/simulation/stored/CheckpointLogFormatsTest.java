package dev.ridethrough.simulation.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import dev.ridethrough.worker.WorkerNode;
import dev.ridethrough.worker.checkpoint.CheckpointPolicy;
import dev.ridethrough.worker.memory.HeapMonitor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A daily window with split panes, whose first rows are only in checkpoints, while an update
 * multiplies its partitions. Never change an existing sample.
 */
class CheckpointLogFormatsTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/stored-checkpoints");
  private static final String JOB_FILE =
      SampleCluster.JOB_FILE
          .replace("'10' SECOND", "'1' DAY")
          .replace("partitions: 2", "partitions: 4");
  private static final CheckpointPolicy EAGER_POLICY = new CheckpointPolicy(0, 0, 0, 0, 0, 1 << 20);

  /** The index of the last interval of 10 s in the day of {@link SampleCluster#START_MILLIS}. */
  private static final int LAST_INTERVAL_INDEX = 639;

  static List<Path> listSamples() throws IOException {
    return LogSample.listSamples(DIRECTORY);
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void finishesTheWindowOfSampleOnTheNewPartitions(Path file) throws IOException {
    SampleCluster sample = new SampleCluster(LogSample.loadCluster(file));
    // A sample omits the log partitions without a record.
    sample.cluster.getBroker().listPartitions().stream()
        .flatMap(partition -> Topics.findJobId(partition.topic()).stream())
        .forEach(jobId -> sample.cluster.getBroker().createTopic(Topics.createInputSpec(jobId, 4)));
    sample.cluster.getScheduler().runFor(1_000);
    JobState job = sample.findJob();
    assertThat(job.isReplacingLayout()).isTrue();
    sample.startWorker();
    sample.cluster.getScheduler().runFor(60_000);
    assertThat(job.isReplacingLayout()).isFalse();

    sample.postWindow(0);
    sample.postWindow(1);
    sample.closeWindow(LAST_INTERVAL_INDEX);

    assertThat(
            IntStream.of(0, 1)
                .mapToObj(sample::listResults)
                .flatMap(results -> results.getFirst().groups().stream())
                .map(group -> group.key() + " " + group.rows().getFirst().values()))
        .containsExactly("[Oslo] [-56, 1]", "[Zürich] [874, 2]", "[] [1, 437]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"records", "snapshots"})
  @EnabledIfSystemProperty(named = "samples.version", matches = "v\\d+")
  void writesSample(String name) throws IOException {
    SampleCluster sample = new SampleCluster(new SimulatedCluster(1));
    SimulatedProcess<WorkerNode> worker =
        sample.cluster.startProcess(
            "worker",
            Role.WORKER,
            "rack-1",
            environment -> new WorkerNode(environment, HeapMonitor.DISABLED, EAGER_POLICY));
    sample.cluster.getScheduler().runFor(2_000);
    JobPlan plan = JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1));
    UUID jobId = sample.callGateway((node, callback) -> node.submitJob(JOB_FILE, plan, callback));
    for (int index = 0; index <= 24; index += 12) {
      sample.postWindow(index);
      sample.closeWindow(index + 6);
      sample.cluster.getScheduler().runFor(10_000);
    }
    assertThat(sample.findJob().findInputFloorMillis()).isGreaterThan(SampleCluster.START_MILLIS);
    worker.killProcess();
    JobUpdate update =
        UpdatePlanner.planUpdate(
            JOB_FILE, plan, JOB_FILE.replace("partitions: 4", "partitions: 8"), Set.of());
    sample.<JobState>callGateway((node, callback) -> node.updateJob(jobId, update, callback));
    if (name.equals("snapshots")) {
      sample.replaceRecordsBySnapshots(jobId);
    }
    LogSample.writeSample(
        sample.cluster.getBroker(),
        DIRECTORY.resolve(System.getProperty("samples.version"), name + ".txt"));
  }
}
