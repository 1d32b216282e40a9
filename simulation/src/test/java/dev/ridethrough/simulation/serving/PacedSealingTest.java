package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.IngestRefusedException.Reason;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultPage;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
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
  void sealsOnlyWhatTheSmallestGatewayCanIndex() {
    first.getMemoryPool().setCapacityBytes(1_000 * POOL_BYTES);
    SimulatedProcess<GatewayNode> small = startSmallPeer();
    closeHoppingJob("hopping", "mode: backfill", "24h");
    cluster.getScheduler().runFor(30_000);

    assertThat(sumIndexBytes(small)).isBetween(POOL_BYTES * 4 / 10, POOL_BYTES / 2);
    assertThat(findProblem(first)).isNotNull();
  }

  @Test
  void keepsTheLimitOfASmallGatewayForFiveMinutesAfterItsExit() {
    first.getMemoryPool().setCapacityBytes(1_000 * POOL_BYTES);
    startSmallPeer().killProcess();
    closeHoppingJob("hopping", "mode: backfill", "24h");
    cluster.getScheduler().runFor(240_000);
    assertThat(sumIndexBytes(first)).isLessThanOrEqualTo(POOL_BYTES / 2);

    cluster.getScheduler().runFor(120_000);

    assertThat(summarizeQuery().windowCount()).isEqualTo(WINDOW_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "a gateway applies the whole results topic, whatever its heap",
      withExceptions = AssertionError.class)
  void boundsTheIndexOfASmallGatewayThatJoinsLater() {
    first.getMemoryPool().setCapacityBytes(1_000 * POOL_BYTES);
    closeHoppingJob("hopping", "mode: backfill", "24h");
    cluster.getScheduler().runFor(30_000);

    SimulatedProcess<GatewayNode> small = startGateway("small");
    small.getMemoryPool().setCapacityBytes(POOL_BYTES);
    cluster.getScheduler().runFor(20_000);

    assertThat(sumIndexBytes(small)).isLessThanOrEqualTo(POOL_BYTES);
  }

  @Test
  void boundsTheIndexWhenLateRecordsCreateTheWindows() {
    submitLateJob("late");

    assertThat(postLateRows(IntStream.range(0, 10).map(index -> 100 * index)))
        .isEqualTo(Reason.TOO_MANY_WINDOWS);
    cluster.getScheduler().runFor(60_000);

    assertThat(sumIndexBytes(first)).isLessThanOrEqualTo(POOL_BYTES);
  }

  /** The gateway has room for 351 new windows, and each record has 100. */
  @Test
  void refusesLateRecordsOnlyBeyondTheWholeRoom() {
    submitLateJob("late");
    assertThat(postLateRows(IntStream.of(0, 100, 200))).isNull();

    assertThat(postLateRows(IntStream.of(300))).isEqualTo(Reason.OVERLOADED);
    assertThat(postLateRows(IntStream.of(0, 1))).isNull();
    cluster.getScheduler().runFor(60_000);

    assertThat(summarizeQuery().windowCount()).isEqualTo(300);
  }

  @Test
  @ExpectedToFail(
      value = "each gateway counts only the late rows that it has admitted",
      withExceptions = AssertionError.class)
  void boundsTheIndexWhenTwoGatewaysAdmitLateRecordsAtOnce() {
    SimulatedProcess<GatewayNode> peer = startGateway("peer");
    peer.getMemoryPool().setCapacityBytes(POOL_BYTES);
    submitLateJob("late");
    RowBatch rows =
        RowBatch.fromRows(
            heldPlan,
            IntStream.of(300, 400, 500)
                .mapToObj(second -> List.of(1L, startMillis + second * 1_000L))
                .toList());

    var _ =
        this.<IngestReply>startCall(
            peer,
            (gateway, callback) ->
                gateway
                    .getIngestService()
                    .ingestBatch(heldJobId, new BatchRequest(null, 0), rows, callback));
    postLateRows(IntStream.of(0, 100, 200));
    cluster.getScheduler().runFor(60_000);

    assertThat(sumIndexBytes(first)).isLessThanOrEqualTo(POOL_BYTES);
  }

  @Test
  void countsThePendingLateWindowsOfOtherJobs() {
    submitLateJob("late");
    UUID firstJobId = heldJobId;
    JobPlan firstPlan = heldPlan;
    submitLateJob("other");
    worker.killProcess();
    assertThat(postLateRows(IntStream.of(0, 100, 200))).isNull();
    heldJobId = firstJobId;
    heldPlan = firstPlan;

    assertThat(postLateRows(IntStream.of(0))).isEqualTo(Reason.TOO_MANY_WINDOWS);
  }

  @Test
  void admitsScatteredLateRecordsWhoseSpanExceedsTheIndex() {
    submitJobFile(SOURCE_TEXT.replace("clicks", "late"), "mode: backfill, allowed_lateness: 2h");
    postRows(HOLDER, IntStream.of(7_000), 7_000);
    cluster.getScheduler().runFor(5_000);

    for (int second = 0; second < 2; second++) {
      int offset = second;
      assertThat(postLateRows(IntStream.range(0, 40).map(index -> 150 * index + offset))).isNull();
    }
    cluster.getScheduler().runFor(120_000);

    assertThat(summarizeQuery().windowCount()).isEqualTo(80);
  }

  @Test
  void sealsASparseBatchInOneStepOnALargeGateway() {
    first.getMemoryPool().setCapacityBytes(1_000 * POOL_BYTES);

    assertSparseBatchIsSealedInOneStep();
  }

  @Test
  void sealsASparseBatchInOneStepIfItsWindowsFit() {
    assertSparseBatchIsSealedInOneStep();
  }

  @Test
  @ExpectedToFail(
      value = "the empty windows after a batch's first 256 bursts count against the index",
      withExceptions = AssertionError.class)
  void sealsABatchOf600BurstsInFewStepsIfItsWindowsFit() {
    first.getMemoryPool().setCapacityBytes(20 * POOL_BYTES);
    startMillis -= 30 * 86_400_000L;
    submitJobFile(
        HOPPING_JOB.replace("clicks", "sparse").replace("'100' SECOND", "'3' SECOND"),
        "mode: backfill");
    postRows(
        HOLDER, IntStream.range(0, 1_800).map(index -> index / 3 * 2_500 + index % 3), 1_600_000);
    cluster.getScheduler().runFor(10_000);

    assertThat(summarizeQuery().windowCount()).isEqualTo(3_000);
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

  private SimulatedProcess<GatewayNode> startSmallPeer() {
    SimulatedProcess<GatewayNode> small = startGateway("small");
    small.setHeapBytes(MemoryPool.computeHeapBytes(POOL_BYTES));
    cluster.getScheduler().runFor(3_000);
    return small;
  }

  private void submitLateJob(String name) {
    submitJobFile(HOPPING_JOB.replace("clicks", name), "mode: backfill, allowed_lateness: 1h");
    postRows(HOLDER, IntStream.of(2_000), 1_500);
    cluster.getScheduler().runFor(5_000);
  }

  /** Returns why the batch was refused, or null if it was acknowledged. */
  private @Nullable Reason postLateRows(IntStream seconds) {
    try {
      assertThat(postRows(HOLDER, seconds, 1_500)).isTrue();
      return null;
    } catch (CompletionException cause) {
      return ((IngestRefusedException) cause.getCause()).getReason();
    }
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
