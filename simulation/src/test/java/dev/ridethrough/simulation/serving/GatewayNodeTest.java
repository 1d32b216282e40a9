package dev.ridethrough.simulation.serving;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.cluster.JobState;
import dev.ridethrough.core.gateway.GatewayNode;
import dev.ridethrough.core.log.Log;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.serving.QueryHandle;
import dev.ridethrough.core.serving.ServedResult;
import dev.ridethrough.simulation.environment.SimulatedCluster;
import dev.ridethrough.simulation.environment.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GatewayNodeTest {
  private static final String SOURCE_TEXT =
      """
      name: clicks
      source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, partition_key: id, event_time: ts}
      error_budget: 0
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end
      """;
  private static final JobPlan PLAN = JobPlanner.planJob(SOURCE_TEXT, new ClusterSize(1, 1));

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final SimulatedProcess<GatewayNode> first = startGateway("gateway-0");
  private final SimulatedProcess<GatewayNode> second = startGateway("gateway-1");

  @BeforeEach
  void awaitStartup() {
    cluster.getScheduler().runFor(1_000);
  }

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

  private SimulatedProcess<GatewayNode> startGateway(String id) {
    return cluster.startProcess(id, Role.GATEWAY, "rack-" + id, GatewayNode::new);
  }

  private boolean hasTopics(UUID jobId) {
    LogPartition partition = Topics.getResults(jobId);
    return cluster.getBroker().findPartition(partition) != null;
  }

  private CompletableFuture<UUID> submitJob(SimulatedProcess<GatewayNode> process) {
    return startCall(
        process, (gateway, callback) -> gateway.submitJob(SOURCE_TEXT, PLAN, callback));
  }

  private JobState findJob(SimulatedProcess<GatewayNode> process) {
    return awaitOutcome(
        this.<JobState>startCall(
            process, (gateway, callback) -> gateway.findJob("clicks", callback)));
  }

  private <T> CompletableFuture<T> startCall(
      SimulatedProcess<GatewayNode> process, BiConsumer<GatewayNode, Callback<T>> call) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    process.submitTask(() -> call.accept(process.getAgent(), createCallback(outcome)));
    return outcome;
  }

  private static <T> Callback<T> createCallback(CompletableFuture<T> outcome) {
    return Callback.of(outcome::complete, outcome::completeExceptionally);
  }

  private <T> T awaitOutcome(CompletableFuture<T> outcome) {
    assertThat(cluster.getScheduler().runUntil(outcome::isDone, 60_000)).isTrue();
    return outcome.join();
  }
}
