package dev.ridethrough.simulation.serving;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GatewayNodeTest extends GatewayFixture {
  @Test
  void findsAnExistingJobForRequestsThatArriveDuringStartup() {
    awaitOutcome(submitJob(first));

    for (int delayMillis = 0; delayMillis < 60; delayMillis++) {
      SimulatedProcess<GatewayNode> gateway = startGateway("restarted");
      CompletableFuture<List<ServedResult>> outcome = new CompletableFuture<>();
      Callback<QueryHandle> reader =
          Callback.of(
              query ->
                  gateway
                      .getAgent()
                      .getResultService()
                      .listLatestResults(query, 1, createCallback(outcome)),
              outcome::completeExceptionally);
      cluster.getScheduler().runFor(delayMillis);
      gateway.submitTask(() -> gateway.getAgent().findQuery("clicks", "totals", reader));
      assertThat(awaitOutcome(outcome)).isEmpty();
      gateway.killProcess();
    }
  }

  @Test
  void failsEachReadAfterItsOwnBarrierTimeout() {
    awaitOutcome(submitJob(first));
    QueryHandle query =
        awaitOutcome(
            this.<QueryHandle>startCall(
                first, (gateway, callback) -> gateway.findQuery("clicks", "totals", callback)));
    first.getLog().setRequestsBlocked(true);
    CompletableFuture<List<ServedResult>> longRead =
        startCall(
            first,
            (gateway, callback) ->
                gateway.getResultService().listLatestResults(query, 1, callback));
    cluster.getScheduler().runFor(100);
    CompletableFuture<List<ServedResult>> shortRead =
        startCall(
            first,
            (gateway, callback) ->
                gateway.getResultService().listLatestResults(query, 1, 1_000, callback));

    cluster.getScheduler().runFor(900);
    assertThat(shortRead).isNotDone();
    cluster.getScheduler().runFor(200);
    assertThat(shortRead).isCompletedExceptionally();
    cluster.getScheduler().runFor(3_700);
    assertThat(longRead).isNotDone();
    cluster.getScheduler().runFor(200);
    assertThat(longRead).isCompletedExceptionally();
  }

  @Test
  void acceptsOneOfTwoConcurrentSubmissions() {
    List<CompletableFuture<UUID>> outcomes = List.of(submitJob(first), submitJob(second));
    cluster.getScheduler().runFor(15_000);

    assertThat(outcomes)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .singleElement()
        .satisfies(outcome -> assertThat(outcome.exceptionNow()).hasMessageContaining("exists"));
    assertThat(hasTopics(findJob(second).getId())).isTrue();
  }

  @Test
  void completesASubmissionWhoseOutcomeWasReportedAsUnknown() {
    AtomicBoolean cutOff = new AtomicBoolean();
    cluster
        .getBroker()
        .addAppendListener(
            (_, record) -> {
              if (new String(record.value(), UTF_8).contains("job_submitted")
                  && !cutOff.getAndSet(true)) {
                first.getLog().setRequestsBlocked(true);
                first.getLog().setBlockedReads(Set.of(Log.ReadClass.CONTROL));
              }
            });

    assertThatThrownBy(() -> awaitOutcome(submitJob(first))).hasMessageContaining("may still be");
    first.getLog().setRequestsBlocked(false);
    first.getLog().setBlockedReads(Set.of());
    cluster.getScheduler().runFor(30_000);

    assertThat(hasTopics(findJob(second).getId())).isTrue();
  }

  @Test
  void deletesTopicsWhenTheDeletingGatewayFails() {
    UUID jobId = awaitOutcome(submitJob(first));
    cluster
        .getBroker()
        .addAppendListener(
            (_, record) -> {
              if (new String(record.value(), UTF_8).contains("job_deleted")) {
                first.cutPower();
              }
            });

    this.<UUID>startCall(first, (gateway, callback) -> gateway.deleteJob("clicks", callback));
    cluster.getScheduler().runFor(1_000);
    assertThat(hasTopics(jobId)).isTrue();

    cluster.getScheduler().runFor(10_000);
    assertThat(hasTopics(jobId)).isFalse();
  }

  @Test
  void deletesTheEmptyTopicsOfAGatewayThatFailedBeforeItsSubmission() {
    UUID jobId = awaitOutcome(submitJob(first));
    UUID emptyId = new UUID(1, 2);
    UUID nonEmptyId = new UUID(1, 3);
    Topics.listJobTopics(emptyId, 2).forEach(cluster.getBroker()::createTopic);
    Topics.listJobTopics(nonEmptyId, 2).forEach(cluster.getBroker()::createTopic);
    cluster.getBroker().appendRecord(Topics.getRejected(nonEmptyId), 0, new byte[1]);
    first.cutPower();
    cluster.getScheduler().runFor(250_000);
    assertThat(hasTopics(emptyId)).isFalse();
    assertThat(cluster.getBroker().listPartitions())
        .contains(Topics.getRejected(nonEmptyId), Topics.getInput(nonEmptyId, 0));
    assertThat(hasTopics(jobId)).isTrue();
  }

  @Test
  void deletesTheTopicsOfADeletedJobThatAMigrationHasCopied() {
    UUID jobId = awaitOutcome(submitJob(first));
    awaitOutcome(
        this.<UUID>startCall(first, (gateway, callback) -> gateway.deleteJob("clicks", callback)));
    cluster.getScheduler().runFor(30_000);
    Topics.listJobTopics(jobId, 2).forEach(cluster.getBroker()::createTopic);
    cluster.getBroker().appendRecord(Topics.getInput(jobId, 0), 0, new byte[1]);
    cluster.getScheduler().runFor(125_000);
    assertThat(hasTopics(jobId)).isFalse();
  }

  @Test
  void deletesAnExpiredJobAndNoOtherJob() {
    UUID jobId = awaitOutcome(submitJob(first));
    String text = SOURCE_TEXT.replace("clicks", "temporary") + "time_to_live: 90s\nhidden: true\n";
    JobPlan plan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    UUID temporaryJobId =
        awaitOutcome(
            this.<UUID>startCall(
                first, (gateway, callback) -> gateway.submitJob(text, plan, callback)));
    first.cutPower();

    cluster.getScheduler().runFor(44_000);
    assertThat(hasTopics(temporaryJobId)).isTrue();
    assertThat(second.getAgent().getMember().getControlClient().getState().listUserJobs())
        .extracting(JobState::getId)
        .containsExactly(jobId);

    cluster.getScheduler().runFor(56_000);
    assertThat(hasTopics(temporaryJobId)).isFalse();
    assertThat(hasTopics(jobId)).isTrue();
  }

  @Test
  void refusesASubmissionThatResumesAfterItsTopicsWereDeleted() {
    cluster
        .getScheduler()
        .scheduleMillis(
            7_000,
            cluster.getBroker().addOutage(_ -> cluster.getBroker().listPartitions().size() > 1));
    CompletableFuture<UUID> outcome = submitJob(first);
    cluster.getScheduler().runFor(1_000);
    first.pauseProcess(260_000);
    cluster.getScheduler().runFor(290_000);
    assertThat(outcome).isCompletedExceptionally();
    assertThatThrownBy(() -> findJob(second)).hasMessageContaining("does not exist");
    assertThat(cluster.getBroker().listPartitions()).containsExactly(Topics.CONTROL);
    assertThat(hasTopics(awaitOutcome(submitJob(first)))).isTrue();
  }

  @Test
  void refusesRecordsOfABackfillThatRetainsTooManyWindows() {
    UUID jobId = awaitOutcome(submitJob(first));
    second.killProcess();
    ResultRecordCodec codec = new ResultRecordCodec(PLAN);
    for (long index = 1; index <= 500_000; index++) {
      WindowResult result =
          new WindowResult(0, index * 1_000, 0, ResultStatus.EXACT, null, List.of());
      cluster
          .getBroker()
          .appendRecord(Topics.getResults(jobId), 0, codec.encodeCandidate(result, 1).getFirst());
    }
    IngestService ingest = first.getAgent().getIngestService();
    assertThat(ingest.registerRequest(jobId, null, true)).isEmpty();
    cluster
        .getScheduler()
        .runUntil(() -> ingest.registerRequest(jobId, null, true).isPresent(), 600_000);
    assertThat(ingest.registerRequest(jobId, null, true).orElseThrow())
        .contains("results.retention");
  }

  @Test
  void servesALargeWindowOnlyOnceAWorkerHasTheHeapToBuildIt() {
    SimulatedProcess<WorkerNode> worker =
        cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    worker.setHeapBytes(8 << 20);
    String text = SOURCE_TEXT.replace("window_start, window_end", "window_start, window_end, id");
    JobPlan plan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    UUID jobId =
        awaitOutcome(
            this.<UUID>startCall(
                first, (gateway, callback) -> gateway.submitJob(text, plan, callback)));
    RowBatch rows =
        RowBatch.fromRows(
            plan, LongStream.range(0, 25_000).mapToObj(id -> List.of(id, 5_000L)).toList());
    IngestService ingest = first.getAgent().getIngestService();
    awaitOutcome(
        this.<IngestReply>startCall(
            first,
            (_, callback) -> ingest.ingestBatch(jobId, new BatchRequest(null, 0), rows, callback)));
    awaitOutcome(
        this.<IngestStatus>startCall(
            first, (_, callback) -> ingest.closeWindows(jobId, 60_000, callback)));
    QueryHandle query = new QueryHandle(jobId, plan, 0);
    assertThat(readSettledResult(query).reason()).contains("25000 rows", "has 8 MiB");

    worker.killProcess();
    cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    WindowResult result = readSettledResult(query);
    assertThat(result.status()).isEqualTo(ResultStatus.EXACT);
    assertThat(result.groups()).hasSize(25_000);
  }

  private WindowResult readSettledResult(QueryHandle query) {
    cluster.getScheduler().runFor(20_000);
    return awaitOutcome(
            this.<List<ServedResult>>startCall(
                first,
                (gateway, callback) ->
                    gateway.getResultService().listLatestResults(query, 1, callback)))
        .getFirst()
        .decodeResult();
  }

  private boolean hasTopics(UUID jobId) {
    LogPartition partition = Topics.getResults(jobId);
    return cluster.getBroker().findPartition(partition) != null;
  }
}
