package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.sql.UpdatePlanner;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  void countsConcurrentSubmissionsToSeveralGateways() {
    assertConcurrentSubmissionsAreLimited(second);
  }

  @Test
  void refusesAnUpdateThatSomeWorkerCannotHold() {
    UUID jobId = awaitOutcome(submitJob(first));
    IntStream.range(0, MAX_JOB_COUNT).forEach(index -> awaitOutcome(submitLargeJob(index)));

    assertThatThrownBy(() -> awaitOutcome(startLargeUpdate(first, jobId, SOURCE_TEXT)))
        .hasMessageContaining("node=small has 38 MiB");
  }

  @Test
  void countsConcurrentUpdatesAtSeveralGateways() {
    List<UUID> jobIds =
        IntStream.range(0, MAX_JOB_COUNT + 2)
            .mapToObj(index -> awaitOutcome(submitPaddedJob(first, index, "")))
            .toList();

    assertTwoRequestsAreRefused(
        index ->
            startLargeUpdate(
                index % 2 == 0 ? first : second, jobIds.get(index), formatJobFile(index)));
  }

  @Test
  void releasesTheReservationOfAFailedSubmission() {
    IntStream.range(1, MAX_JOB_COUNT).forEach(index -> awaitOutcome(submitLargeJob(index)));
    assertThatThrownBy(() -> awaitOutcome(submitLargeJob(1)))
        .hasMessageContaining("already exists");

    assertThat(awaitOutcome(submitLargeJob(0))).isNotNull();
  }

  @Test
  void releasesTheReservationOfAFailedGatewayAfterOneMinute() {
    IntStream.range(1, MAX_JOB_COUNT).forEach(index -> awaitOutcome(submitLargeJob(index)));
    appendReservation(new UUID(1, 1));
    assertThatThrownBy(() -> awaitOutcome(submitLargeJob(0)))
        .cause()
        .isInstanceOfSatisfying(
            ServingException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));

    cluster.getScheduler().runFor(61_000);

    assertThat(awaitOutcome(submitLargeJob(0))).isNotNull();
  }

  @Test
  void countsTheAttemptsAtOneSubmissionOnce() {
    IntStream.range(1, MAX_JOB_COUNT).forEach(index -> awaitOutcome(submitLargeJob(index)));
    appendReservation(new UUID(1, 1));

    CompletableFuture<UUID> retry =
        startCall(
            first,
            (gateway, callback) -> gateway.submitJob(SOURCE_TEXT + PADDING, PLAN, 1, callback));

    assertThat(awaitOutcome(retry)).isNotNull();
  }

  private void appendReservation(UUID jobId) {
    ControlRecord reservation = new ControlRecord.JobSizeReserved(jobId, 0, 500_000);
    awaitOutcome(
        this.<Long>startCall(
            second,
            (gateway, callback) ->
                gateway.getMember().getControlClient().appendRecord(reservation, callback)));
  }

  private void assertConcurrentSubmissionsAreLimited(SimulatedProcess<GatewayNode> other) {
    assertTwoRequestsAreRefused(
        index -> submitPaddedJob(index % 2 == 0 ? first : other, index, PADDING));
  }

  private void assertTwoRequestsAreRefused(IntFunction<CompletableFuture<?>> request) {
    List<CompletableFuture<?>> outcomes =
        IntStream.range(0, MAX_JOB_COUNT + 2).mapToObj(request).toList();

    cluster
        .getScheduler()
        .runUntil(() -> outcomes.stream().allMatch(CompletableFuture::isDone), 10_000);

    assertThat(outcomes).allMatch(CompletableFuture::isDone);
    assertThat(outcomes.stream().filter(CompletableFuture::isCompletedExceptionally)).hasSize(2);
  }

  private CompletableFuture<JobState> startLargeUpdate(
      SimulatedProcess<GatewayNode> process, UUID jobId, String currentText) {
    String text = currentText.replace("error_budget: 0", "error_budget: 1%");
    JobPlan currentPlan = JobPlanner.planJob(currentText, new ClusterSize(1, 1));
    JobUpdate planned = UpdatePlanner.planUpdate(currentText, currentPlan, text, Set.of());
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
    return startCall(process, (gateway, callback) -> gateway.updateJob(jobId, update, callback));
  }

  private SimulatedProcess<WorkerNode> startWorker(String id) {
    return cluster.startProcess(id, Role.WORKER, "rack-" + id, WorkerNode::new);
  }

  private CompletableFuture<UUID> submitLargeJob(int index) {
    return submitPaddedJob(first, index, PADDING);
  }

  private CompletableFuture<UUID> submitPaddedJob(
      SimulatedProcess<GatewayNode> process, int index, String padding) {
    String text = formatJobFile(index);
    JobPlan plan = JobPlanner.planJob(text, new ClusterSize(1, 1));
    return startCall(
        process, (gateway, callback) -> gateway.submitJob(text + padding, plan, callback));
  }

  private static String formatJobFile(int index) {
    return SOURCE_TEXT.replace("clicks", "job-" + index);
  }
}
