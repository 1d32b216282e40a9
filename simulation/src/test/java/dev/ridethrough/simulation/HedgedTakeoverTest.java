package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.worker.WorkerMetrics;
import dev.ridethrough.worker.WorkerNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers of a live job stop around a close. All durations are simulated. */
class HedgedTakeoverTest {
  private static final int ROWS_PER_WINDOW = 40;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final GatewayNode gateway =
      cluster.startProcess("gateway", Role.GATEWAY, "gateway-rack", GatewayNode::new).getAgent();
  private final List<SimulatedProcess<WorkerNode>> workers =
      IntStream.range(0, 6)
          .mapToObj(
              index ->
                  cluster.startProcess(
                      "worker-" + index, Role.WORKER, "rack-" + index, WorkerNode::new))
          .toList();
  private final JobState job = CountingJob.submitJob(scheduler, gateway, 12);

  private final long startMillis;

  HedgedTakeoverTest() {
    scheduler.runFor(Math.floorMod(-scheduler.getEpochMillis(), 1_000));
    runJob(6_000);
    startMillis = scheduler.getEpochMillis();
  }

  @ParameterizedTest
  @ValueSource(longs = {400, 1_100, 3_000})
  void hidesPauseOfAnyWorkerWithoutEviction(long pauseMillis) {
    for (int round = 0; round < 30; round++) {
      workers.get(round % workers.size()).pauseProcess(pauseMillis);
      runJob(7_100);
    }
    assertResultsWithin(250);
    assertThat(job.listRecoveries()).isEmpty();
    assertThat(sumMetric(WorkerMetrics::partitionCount)).isEqualTo(12);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000, 3_800, 4_400, 5_000})
  void hidesLossOfStandbyAfterItsPrimary(long gapMillis) {
    Assignment assignment = job.getAssignment(0);
    findWorker(assignment.primary()).cutPower();
    runJob(gapMillis);
    findWorker(assignment.standby()).cutPower();
    runJob(10_000);
    assertResultsWithin(1_200);
  }

  @Test
  void hedgesPrimaryThatAnswersButCannotReadItsInput() {
    workers.getFirst().getLog().setBlockedReads(Set.of(Log.ReadClass.LIVE));
    runJob(4_000);
    assertResultsWithin(400);
  }

  @Test
  void startsNoHedgeWithoutFault() {
    runJob(30_000);
    assertResultsWithin(100);
    assertThat(sumMetric(WorkerMetrics::hedgeCount)).isZero();
  }

  @Test
  void startsNoHedgeWhileAllWorkersAreOverloaded() {
    workers.forEach(worker -> worker.setInputRecordNanos(200_000_000));
    runJob(6_000);
    long hedgeCount = sumMetric(WorkerMetrics::hedgeCount);
    runJob(20_000);
    assertThat(sumMetric(WorkerMetrics::hedgeCount)).isEqualTo(hedgeCount);
    assertThat(sumMetric(WorkerMetrics::partitionCount)).isEqualTo(12);
    assertThat(job.listRecoveries()).isEmpty();
  }

  @Test
  void hedgesLostPrimaryBeforeItsEvictionWhileAllWorkersAreOverloaded() {
    workers.forEach(worker -> worker.setInputRecordNanos(60_000_000));
    runJob(8_000);
    long hedgeCount = sumMetric(WorkerMetrics::hedgeCount);

    workers.getFirst().cutPower();
    runJob(2_000);

    assertThat(job.listRecoveries()).isEmpty();
    assertThat(sumMetric(WorkerMetrics::hedgeCount)).isEqualTo(hedgeCount + 2);
  }

  /** Both pauses exceed the delays that a standby learns, so only its budget limits the hedges. */
  @ParameterizedTest
  @ValueSource(longs = {350, 450})
  void limitsHedgesToBudgetAndRefillsIt(long pauseMillis) {
    // Each of its two partitions has a burst of 3 hedges, one on credit, and one more every 4 s.
    assertThat(countHedgesDuringPauses(50, pauseMillis))
        .as("hedges in 40 s from a full budget")
        .isBetween(2L * (2 + 40 / 4), 2L * (4 + 40 / 4));
    assertThat(countHedgesDuringPauses(50, pauseMillis))
        .as("hedges in 40 s from an exhausted budget")
        .isBetween(2L * (40 / 4 - 1), 2L * (40 / 4 + 1));

    runJob(20_000);

    assertThat(countHedgesDuringPauses(10, pauseMillis))
        .as("hedges in 8 s from a refilled budget")
        .isBetween(2L * (2 + 8 / 4), 2L * (4 + 8 / 4));
    assertResultsWithin(pauseMillis + 50);
  }

  @Test
  void limitsHedgesOfPrimaryThatPausesConstantly() {
    // The standbys of its two partitions learn that it answers after such a silence.
    assertThat(countHedgesDuringPauses(100, 250)).isBetween(2L, 16L);
    assertResultsWithin(300);
  }

  @Test
  void movesStandbysAwayFromWorkerWithoutSpareCpu() {
    NodeIdentity loaded = job.getAssignment(0).standby();
    findWorker(loaded).setInputRecordNanos(35_000_000);
    runJob(50_000);
    assertThat(IntStream.range(0, 12).mapToObj(job::getAssignment).map(Assignment::standby))
        .doesNotContain(loaded)
        .doesNotContainNull();
  }

  /** Pauses the first worker every 800 ms, and returns the number of hedges that start. */
  private long countHedgesDuringPauses(int pauseCount, long pauseMillis) {
    long initialCount = sumMetric(WorkerMetrics::hedgeCount);
    for (int round = 0; round < pauseCount; round++) {
      workers.getFirst().pauseProcess(pauseMillis);
      runJob(800);
    }
    return sumMetric(WorkerMetrics::hedgeCount) - initialCount;
  }

  private void runJob(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      CountingJob.postRows(gateway, job, scheduler.getEpochMillis());
      scheduler.runFor(100);
    }
  }

  /** Checks every window's delay from its close, and its exact value. */
  private void assertResultsWithin(long maxDelayMillis) {
    long endMillis = scheduler.getEpochMillis() / 1_000 * 1_000 - 2_000;
    List<ServedResult> results = new ArrayList<>();
    gateway
        .getResultService()
        .listResults(
            new QueryHandle(job.getId(), job.getPlan(), 0),
            startMillis,
            endMillis,
            1_000,
            Callback.of(page -> results.addAll(page.results()), _ -> {}));
    scheduler.runUntil(() -> !results.isEmpty(), 1_000);
    assertThat(results)
        .hasSize((int) ((endMillis - startMillis) / 1_000))
        .extracting(
            result ->
                result.decodeResult().groups().getFirst().rows().getFirst().values().getFirst())
        .containsOnly(BigDecimal.valueOf(ROWS_PER_WINDOW));
    assertThat(
            results.stream()
                .map(ServedResult::version)
                .mapToLong(version -> version.publishedAtMillis() - version.closedAtMillis())
                .max()
                .orElseThrow())
        .isLessThanOrEqualTo(maxDelayMillis);
  }

  private SimulatedProcess<WorkerNode> findWorker(NodeIdentity identity) {
    return workers.stream()
        .filter(worker -> worker.getIdentity().equals(identity))
        .findFirst()
        .orElseThrow();
  }

  private long sumMetric(ToLongFunction<WorkerMetrics> metric) {
    return workers.stream().map(worker -> worker.getAgent().getMetrics()).mapToLong(metric).sum();
  }
}
