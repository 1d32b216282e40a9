package dev.ridethrough.simulation.stored;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.gateway.ingest.IngestStatus;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.worker.WorkerNode;
import dev.ridethrough.simulation.environment.SimulatedCluster;
import dev.ridethrough.simulation.environment.SimulatedProcess;
import dev.ridethrough.simulation.environment.StoredPartition;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes the samples of a new format version. See docs/stored-formats.md. */
@EnabledIfSystemProperty(named = "samples.version", matches = "v\\d+")
class SampleWriterTest {
  /** The second byte of a snapshot record, in the ledger and in the results topic. */
  private static final int SNAPSHOT_TAG = 2;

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
      replaceRecordsBySnapshots(jobId);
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

  /** Runs until each state machine has a snapshot, and trims what that makes unnecessary. */
  private void replaceRecordsBySnapshots(UUID jobId) {
    LogPartition ledger = Topics.getLedger(jobId);
    while (findSnapshotOffset(Topics.getResults(jobId)) == 0) {
      cluster.getScheduler().runFor(60_000);
    }
    while (findSnapshotOffset(ledger) == 0) {
      sample.<IngestStatus>callGateway(
          (node, callback) -> node.getIngestService().deleteProducer(jobId, "absent", callback));
      cluster.getScheduler().runFor(500);
    }
    long trimOffset = findSnapshotOffset(ledger) - 2;
    sample.<Long>callGateway(
        (_, callback) -> sample.gateway.getLog().trimBefore(ledger, trimOffset, callback));
    StoredPartition control = cluster.getBroker().findPartition(Topics.CONTROL);
    long startOffset = control.getOffsetRange().startOffset();
    while (control.getOffsetRange().startOffset() == startOffset) {
      sample.findJob();
    }
  }

  private long findSnapshotOffset(LogPartition partition) {
    StoredPartition stored = cluster.getBroker().findPartition(partition);
    return LongStream.range(0, stored.getOffsetRange().endOffset())
        .filter(offset -> stored.getRecord(offset).value()[1] == SNAPSHOT_TAG)
        .max()
        .orElse(0);
  }
}
