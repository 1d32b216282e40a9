package dev.ridethrough.simulation.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes the samples of a new format version. See docs/stored-formats.md. */
@EnabledIfSystemProperty(named = "samples.version", matches = "v\\d+")
class SampleWriterTest {

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final SampleCluster sample = new SampleCluster(cluster);

  @ParameterizedTest
  @ValueSource(strings = {"records", "snapshots"})
  void writesAFinishedASealedAndAnOpenWindow(String name) throws IOException {
    SimulatedProcess<WorkerNode> worker = sample.startWorker();
    cluster.getScheduler().runFor(2_000);
    JobPlan plan = JobPlanner.planJob(SampleCluster.JOB_FILE, new ClusterSize(1, 1));
    UUID jobId =
        sample.callGateway(
            (node, callback) -> node.submitJob(SampleCluster.JOB_FILE, plan, callback));
    sample.postWindow(0);
    sample.closeWindow(0);
    if (name.equals("snapshots")) {
      sample.replaceRecordsBySnapshots(jobId);
    }
    for (ControlRecord record :
        List.of(
            new ControlRecord.JobDeleted(new UUID(0, 1)),
            new ControlRecord.JobAbandoned(new UUID(0, 2)))) {
      cluster.getBroker().appendRecord(Topics.CONTROL, 0, record.encodeRecord());
    }
    worker.killProcess();
    sample.postWindow(1);
    sample.closeWindow(1);
    assertThat(sample.postWindow(2).acceptedCount()).isEqualTo(4);
    LogSample.writeSample(
        cluster.getBroker(),
        LogSample.DIRECTORY.resolve(System.getProperty("samples.version"), name + ".txt"));
  }
}
