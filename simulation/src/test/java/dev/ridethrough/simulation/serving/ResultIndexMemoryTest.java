package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.gateway.ingest.BatchRequest;
import dev.ridethrough.core.gateway.ingest.IngestReply;
import dev.ridethrough.core.gateway.ingest.IngestService;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.worker.WorkerNode;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ResultIndexMemoryTest extends GatewayFixture {
  private static final long POOL_BYTES = 100_000;

  @Test
  void pausesALiveJobWhoseIndexFillsThePoolUntilResultsExpire() {
    second.killProcess();
    cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    String text = SOURCE_TEXT + "results: {retention: 10m}\n";
    JobPlan plan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    UUID jobId =
        awaitOutcome(
            this.<UUID>startCall(
                first, (gateway, callback) -> gateway.submitJob(text, plan, callback)));
    first.getMemoryPool().setCapacityBytes(POOL_BYTES);

    int acceptedCount = sendOneRowEachSecond(jobId, plan, 500);

    assertThat(findJob(first).isLive()).isTrue();
    assertThat(first.getMemoryPool().getReservedBytes()).isLessThanOrEqualTo(POOL_BYTES);
    assertThat(acceptedCount).isGreaterThan(150);
    assertThat(first.getAgent().getResultService().summarizeQueries(jobId).getFirst().windowCount())
        .isEqualTo(acceptedCount);
    assertThat(first.getAgent().getIngestService().registerRequest(jobId, null, true).orElseThrow())
        .contains("results.retention", "heap");
    assertThat(sendOneRowEachSecond(jobId, plan, 300)).isGreaterThan(50);
  }

  /** Returns the number of rows that the gateway did not refuse. */
  private int sendOneRowEachSecond(UUID jobId, JobPlan plan, int rowCount) {
    IngestService ingest = first.getAgent().getIngestService();
    int acceptedCount = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (ingest.registerRequest(jobId, null, true).isEmpty()) {
        RowBatch rows =
            RowBatch.fromRows(plan, List.of(List.of(1L, cluster.getScheduler().getEpochMillis())));
        awaitOutcome(
            this.<IngestReply>startCall(
                first,
                (_, callback) ->
                    ingest.ingestBatch(jobId, new BatchRequest(null, 0), rows, callback)));
        acceptedCount++;
      }
      cluster.getScheduler().runFor(1_000);
    }
    return acceptedCount;
  }
}
