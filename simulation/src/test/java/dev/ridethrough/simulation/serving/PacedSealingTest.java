package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ten records have 1,000 hopping windows, and the gateway's whole pool holds 390. */
class PacedSealingTest extends HeldJobFixture {
  private static final int WINDOW_COUNT = 1_000;
  private static final String HOPPING_JOB =
      SOURCE_TEXT
          .replace("TUMBLE", "HOP")
          .replace("'1' SECOND", "'1' SECOND, INTERVAL '100' SECOND(3)");

  @BeforeEach
  void startSmallGateway() {
    submitHeldJob("producer_timeout: 1h", "24h");
    startMillis -= 86_400_000;
  }

  @ParameterizedTest
  @ValueSource(strings = {"mode: backfill", "mode: backfill, allowed_lateness: 30s"})
  void publishesEveryWindowOfALargeCloseAsEarlierOnesExpire(String sourceSetting) {
    closeHoppingJob("hopping", sourceSetting, "1m");
    Set<Long> exactEnds = new HashSet<>();

    for (int round = 0; round < 200 && exactEnds.size() < WINDOW_COUNT; round++) {
      cluster.getScheduler().runFor(5_000);
      assertThat(sumIndexBytes(first)).isLessThanOrEqualTo(POOL_BYTES / 2);
      listResults().results().forEach(each -> exactEnds.add(each.version().windowEndMillis()));
    }

    assertThat(exactEnds).hasSize(WINDOW_COUNT);
    assertThat(findProblem(first)).isNull();
  }

  @Test
  void reportsThePauseAndEndsItWithALargerHeap() {
    closeHoppingJob("hopping", "mode: backfill", "24h");
    cluster.getScheduler().runFor(30_000);

    assertThat(findProblem(first))
        .satisfies(
            problem -> {
              assertThat(problem.cause()).contains("closed windows");
              assertThat(problem.remedy()).contains("results.retention", "heap");
            });
    first.getMemoryPool().setCapacityBytes(10 * POOL_BYTES);
    cluster.getScheduler().runFor(30_000);

    assertThat(summarizeQuery().windowCount()).isEqualTo(WINDOW_COUNT);
    assertThat(findProblem(first)).isNull();
  }

  @Test
  void sealsNoMoreAfterGatewaysStartWithAnEmptyIndex() {
    closeHoppingJob("hopping", "mode: backfill", "24h");
    cluster.getScheduler().runFor(30_000);

    for (int index = 0; index < 3; index++) {
      SimulatedProcess<GatewayNode> gateway =
          cluster.startProcess("added-" + index, Role.GATEWAY, "rack", GatewayNode::new);
      gateway.getMemoryPool().setCapacityBytes(POOL_BYTES);
      cluster.getScheduler().runFor(20_000);

      assertThat(sumIndexBytes(gateway)).isBetween(POOL_BYTES * 4 / 10, POOL_BYTES / 2);
      assertThat(findProblem(gateway)).isNotNull();
    }
  }

  @Test
  void dividesThePoolAmongSeveralLargeCloses() {
    for (String name : List.of("first", "second")) {
      closeHoppingJob(name, "mode: backfill", "24h");
    }
    cluster.getScheduler().runFor(30_000);

    assertThat(sumIndexBytes(first)).isBetween(POOL_BYTES / 2, POOL_BYTES * 3 / 4);
  }

  @Test
  void servesALiveJobBesideAPausedOne() {
    closeHoppingJob("hopping", "mode: backfill", "24h");
    cluster.getScheduler().runFor(30_000);
    submitJobFile(SOURCE_TEXT.replace("clicks", "live"), "producer_timeout: 1h");

    assertThat(sendOneRowEachSecond(heldJobId, heldPlan, 10)).isEqualTo(10);
    cluster.getScheduler().runFor(5_000);

    assertThat(summarizeQuery().windowCount()).isEqualTo(10);
    assertThat(summarizeQuery().inexactWindowCount()).isZero();
  }

  @Test
  @ExpectedToFail(value = "revisions are not paced", withExceptions = AssertionError.class)
  void boundsTheIndexWhenLateRecordsCreateTheWindows() {
    submitJobFile(HOPPING_JOB.replace("clicks", "late"), "mode: backfill, allowed_lateness: 1h");
    postRows(HOLDER, IntStream.of(2_000), 1_500);
    cluster.getScheduler().runFor(5_000);

    postRows(HOLDER, IntStream.range(0, 10).map(index -> 100 * index), 1_500);
    cluster.getScheduler().runFor(60_000);

    assertThat(sumIndexBytes(first)).isLessThanOrEqualTo(POOL_BYTES);
  }

  @Test
  void sealsASparseBatchInOneStepOnALargeGateway() {
    first.getMemoryPool().setCapacityBytes(1_000 * POOL_BYTES);

    assertSparseBatchIsSealedInOneStep();
  }

  @Test
  @ExpectedToFail(
      value = "the empty windows between a batch's bursts count against the index",
      withExceptions = AssertionError.class)
  void sealsASparseBatchInOneStepIfItsWindowsFit() {
    assertSparseBatchIsSealedInOneStep();
  }

  /** 30 bursts of 3 s have 150 windows. */
  private void assertSparseBatchIsSealedInOneStep() {
    submitJobFile(
        HOPPING_JOB.replace("clicks", "sparse").replace("'100' SECOND", "'3' SECOND"),
        "mode: backfill");
    postRows(HOLDER, IntStream.range(0, 90).map(index -> index / 3 * 2_500 + index % 3), 80_000);
    cluster.getScheduler().runFor(5_000);

    assertThat(summarizeQuery().windowCount()).isEqualTo(150);
    assertThat(summarizeQuery().inexactWindowCount()).isZero();
  }

  private void closeHoppingJob(String name, String sourceSetting, String retention) {
    submitJobFile(
        HOPPING_JOB.replace("clicks", name) + "results: {retention: %s}\n".formatted(retention),
        sourceSetting);
    assertThat(postRows(HOLDER, IntStream.range(0, 10).map(index -> 100 * index), 2_000)).isTrue();
  }

  private ResultPage listResults() {
    QueryHandle query = QueryHandle.findQuery(heldJobId, heldPlan, "totals");
    return awaitOutcome(
        this.<ResultPage>startCall(
            first,
            (gateway, callback) ->
                gateway
                    .getResultService()
                    .listResultsByEnd(query, 0, Long.MAX_VALUE, WINDOW_COUNT, 5_000, callback)));
  }

  private @Nullable JobProblem findProblem(SimulatedProcess<GatewayNode> gateway) {
    return gateway
        .getAgent()
        .getIngestService()
        .findStatus(heldJobId)
        .orElseThrow()
        .capacityProblem();
  }

  private static long sumIndexBytes(SimulatedProcess<GatewayNode> gateway) {
    return gateway.getMemoryPool().getReservedBytesByOwner().entrySet().stream()
        .filter(owner -> owner.getKey().startsWith("result index"))
        .mapToLong(owner -> owner.getValue())
        .sum();
  }
}
