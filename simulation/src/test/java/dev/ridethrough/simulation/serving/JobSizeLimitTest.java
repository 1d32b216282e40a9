package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The smallest worker's heap holds six jobs of 500 KB. */
class JobSizeLimitTest extends GatewayFixture {
  private static final int MAX_JOB_COUNT = 6;

  /** A comment that stands for a large plan. */
  private static final String PADDING = "#".repeat(500_000);

  private final SimulatedProcess<WorkerNode> largeWorker = startWorker("large");
  private final SimulatedProcess<WorkerNode> smallWorker = startWorker("small");

  @BeforeEach
  void limitHeap() {
    smallWorker.setHeapBytes(38 << 20);
    cluster.getScheduler().runFor(1_000);
  }

  @Test
  void refusesAJobThatSomeWorkerCannotHoldUntilAnotherIsCancelled() {
    IntStream.range(0, MAX_JOB_COUNT).forEach(index -> awaitOutcome(submitLargeJob(index)));

    assertThat(largeWorker.getMemoryPool().getReservedBytesByOwner()).containsKey("job plans");
    assertThatThrownBy(() -> awaitOutcome(submitLargeJob(MAX_JOB_COUNT)))
        .hasMessageContaining("node=small has 38 MiB; cancel a job");
    assertThatThrownBy(() -> awaitOutcome(submitLargeJob(0)))
        .hasMessageContaining("already exists");

    awaitOutcome(
        this.<UUID>startCall(second, (gateway, callback) -> gateway.deleteJob("job-0", callback)));
    assertThat(awaitOutcome(submitLargeJob(MAX_JOB_COUNT))).isNotNull();
  }

  @Test
  void countsConcurrentSubmissions() {
    assertConcurrentSubmissionsAreLimited(first);
  }

  @Test
  @ExpectedToFail(
      value = "a gateway does not know the submissions that another has admitted",
      withExceptions = AssertionError.class)
  void countsConcurrentSubmissionsToSeveralGateways() {
    assertConcurrentSubmissionsAreLimited(second);
  }

  @Test
  void refusesAnUpdateThatSomeWorkerCannotHold() {
    UUID jobId = awaitOutcome(submitJob(first));
    IntStream.range(0, MAX_JOB_COUNT).forEach(index -> awaitOutcome(submitLargeJob(index)));
    String text = SOURCE_TEXT.replace("error_budget: 0", "error_budget: 1%");
    JobUpdate planned = UpdatePlanner.planUpdate(SOURCE_TEXT, PLAN, text, Set.of());
    JobUpdate update =
        new JobUpdate(
            text + PADDING,
            planned.plan(),
            List.of(),
            List.of(),
            planned.changes(),
            planned.parserVersion(),
            planned.splitRule(),
            true);

    assertThatThrownBy(
            () ->
                awaitOutcome(
                    this.<JobState>startCall(
                        first, (gateway, callback) -> gateway.updateJob(jobId, update, callback))))
        .hasMessageContaining("node=small has 38 MiB");
  }

  private void assertConcurrentSubmissionsAreLimited(SimulatedProcess<GatewayNode> other) {
    List<CompletableFuture<UUID>> outcomes =
        IntStream.range(0, MAX_JOB_COUNT + 2)
            .mapToObj(index -> submitLargeJob(index % 2 == 0 ? first : other, index))
            .toList();

    cluster
        .getScheduler()
        .runUntil(() -> outcomes.stream().allMatch(CompletableFuture::isDone), 10_000);

    assertThat(outcomes.stream().filter(CompletableFuture::isCompletedExceptionally)).hasSize(2);
  }

  private SimulatedProcess<WorkerNode> startWorker(String id) {
    return cluster.startProcess(id, Role.WORKER, "rack-" + id, WorkerNode::new);
  }

  private CompletableFuture<UUID> submitLargeJob(int index) {
    return submitLargeJob(first, index);
  }

  private CompletableFuture<UUID> submitLargeJob(SimulatedProcess<GatewayNode> process, int index) {
    String text = SOURCE_TEXT.replace("clicks", "job-" + index);
    JobPlan plan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    return startCall(
        process, (gateway, callback) -> gateway.submitJob(text + PADDING, plan, callback));
  }
}
