package dev.ridethrough.simulation.serving;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** The calls that update a job, and feed and read it. */
abstract class UpdateFixture extends GatewayFixture {
  JobPlan submitJobWithQueries(String addedQueries) {
    String text = SOURCE_TEXT + addedQueries;
    JobPlan plan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    awaitOutcome(
        this.<UUID>startCall(first, (node, callback) -> node.submitJob(text, plan, callback)));
    return plan;
  }

  CompletableFuture<JobState> updateJob(
      SimulatedProcess<GatewayNode> process, String text, Set<String> discardedNames) {
    JobState job = findJob(process);
    JobUpdate update =
        UpdatePlanner.planUpdate(job.getSourceText(), job.getPlan(), text, discardedNames);
    return startCall(
        process, (gateway, callback) -> gateway.updateJob(job.getId(), update, callback));
  }

  void ingestRows(SimulatedProcess<GatewayNode> process, List<List<Long>> values) {
    JobState job = findJob(process);
    RowBatch rows = RowBatch.fromRows(job.getPlan(), values);
    new DerivedColumnEvaluator(job.getPlan()).addDerivedColumns(rows);
    awaitOutcome(
        this.<IngestReply>startCall(
            process,
            (gateway, callback) ->
                gateway
                    .getIngestService()
                    .ingestBatch(job.getId(), new BatchRequest(null, 0), rows, callback)));
  }

  void closeWindows(SimulatedProcess<GatewayNode> process, long timeMillis) {
    UUID jobId = findJob(process).getId();
    awaitOutcome(
        this.<IngestStatus>startCall(
            process,
            (gateway, callback) ->
                gateway.getIngestService().closeWindows(jobId, timeMillis, callback)));
  }

  List<ServedResult> listResults(SimulatedProcess<GatewayNode> process, String queryName) {
    QueryHandle query =
        awaitOutcome(
            this.<QueryHandle>startCall(
                process, (gateway, callback) -> gateway.findQuery("clicks", queryName, callback)));
    return awaitOutcome(
        this.<List<ServedResult>>startCall(
            process,
            (gateway, callback) ->
                gateway.getResultService().listLatestResults(query, 10, callback)));
  }
}
