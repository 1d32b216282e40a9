package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.gateway.entry.TopicIdentity;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.WorkerNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ResultIndexMemoryTest extends HeldJobFixture {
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsTheIndexOfALiveJobThatReceivesAnUnpacedBacklog(boolean isWorkerPaused) {
    startHeldJob();
    cluster.getScheduler().runFor(800_000);
    if (isWorkerPaused) {
      worker.pauseProcess(30_000);
    }

    int sentSeconds = sendBacklog(HOLDER, 0, 800);
    cluster.getScheduler().runFor(60_000);

    assertThat(findJob(first).isLive()).isTrue();
    assertThat(getIndexBytes()).isLessThanOrEqualTo(POOL_BYTES);
    assertThat(sentSeconds).isGreaterThan(100);
    // Open versions, which cannot expire, must not block the backlog that would finish them.
    for (int minute = 0; minute < 60 && sentSeconds < 800; minute++) {
      sentSeconds = sendBacklog(HOLDER, sentSeconds, 800);
      cluster.getScheduler().runFor(60_000);
      assertThat(getIndexBytes()).isLessThanOrEqualTo(POOL_BYTES);
    }
    assertThat(sentSeconds).isEqualTo(800);
  }

  @Test
  void refusesALeadingProducerButNotTheOneThatHoldsItsWindows() {
    startHeldJob();
    cluster.getScheduler().runFor(800_000);

    assertThat(sendBacklog("leader", 100, 800)).isBetween(250, 330);
    cluster.getScheduler().runFor(15_000);

    assertThat(summarizeQuery().inexactWindowCount()).isGreaterThan(150);
    assertThat(sendBacklog(HOLDER, 0, 40)).isEqualTo(40);
  }

  @Test
  void servesTheHolderOfABackfillUntilClosedWindowsFillTheIndex() {
    submitHeldJob("producer_timeout: 1h", "24h");
    startMillis -= 86_400_000;
    assertThat(postRows(HOLDER, IntStream.of(0), 0)).isTrue();
    int leaderSecond = sendBacklog("leader", 0, 800);
    assertThat(leaderSecond).isBetween(100, 180);

    int holderSecond = 0;
    for (int attempt = 0; attempt < 10; attempt++) {
      holderSecond = sendBacklog(HOLDER, holderSecond, 800);
      cluster.getScheduler().runFor(5_000);
    }

    assertThat(findJob(first).isLive()).isFalse();
    assertThat(holderSecond).isBetween(leaderSecond - 20, 180);
    assertThat(summarizeQuery().windowCount()).isGreaterThanOrEqualTo(leaderSecond - 20);
  }

  @Test
  void readsOnlyTheSlowestKafkaPartitionUntilClosedWindowsFillTheIndex() {
    submitHeldJob("kafka: {topic: input}", "24h");
    startMillis -= 86_400_000;
    var topic = TopicRanges.createUnbounded(new TopicIdentity(null, "input"), List.of(0L));
    getSource().openTopic(topic, Callback.ignoreOutcome());
    assertThat(reportSourceTime(0).isResultIndexFull()).isFalse();
    // These rows stand for those of a leading partition.
    assertThat(postRows("leader", IntStream.range(0, 300), 300)).isTrue();

    SourceProgress progress = reportSourceTime(100);
    assertThat(summarizeQuery().windowCount()).isEqualTo(99);
    assertThat(progress.isResultIndexFull()).isTrue();
    assertThat(progress.isPaused()).isFalse();
    assertThat(reportSourceTime(170).isPaused()).isTrue();
  }

  @Test
  void countsThePendingWindowsOfOtherJobsAgainstABackfill() {
    submitHeldJob("producer_timeout: 1h", "24h");
    startMillis -= 86_400_000;
    int windowCount = 0;
    for (String name : List.of("first", "second", "third")) {
      submitJobFile(SOURCE_TEXT.replace("clicks", name), "producer_timeout: 1h");
      assertThat(postRows(HOLDER, IntStream.of(0), 0)).isTrue();
      windowCount += sendBacklog("leader", 0, 140);
      cluster.getScheduler().runFor(1_000);
    }

    assertThat(windowCount * 256L).isBetween(POOL_BYTES * 7 / 10, POOL_BYTES * 9 / 10);
  }

  @Test
  void leavesMemoryForReadsBesideManyEqualBackfills() {
    submitHeldJob("producer_timeout: 1h", "24h");
    long poolBytes = 100 * POOL_BYTES;
    first.getMemoryPool().setCapacityBytes(poolBytes);
    startMillis -= 86_400_000;
    Map<UUID, JobPlan> plansByJobId = new LinkedHashMap<>();
    // One row has 100 windows, so the ledgers take little of the pool.
    String jobFile =
        SOURCE_TEXT
            .replace("TUMBLE", "HOP")
            .replace("'1' SECOND", "'1' SECOND, INTERVAL '100' SECOND(3)");
    for (int index = 0; index < 12; index++) {
      submitJobFile(jobFile.replace("clicks", "job" + index), "producer_timeout: 1h");
      assertThat(postRows(HOLDER, IntStream.of(0), 0)).isTrue();
      plansByJobId.put(heldJobId, heldPlan);
    }
    int windowCount = 0;

    for (int second = 0; second < 4_000; second += 100) {
      for (Map.Entry<UUID, JobPlan> job : plansByJobId.entrySet()) {
        heldJobId = job.getKey();
        heldPlan = job.getValue();
        windowCount += postRows("leader", IntStream.of(second), second) ? 100 : 0;
      }
    }

    assertThat(windowCount * 256L).isBetween(poolBytes * 7 / 10, poolBytes * 8 / 10);
  }

  @Test
  void boundsTheOpenWindowsOfSeveralLiveJobs() {
    submitHeldJob("producer_timeout: 1h", "24h");
    int windowCount = 0;
    for (String name : List.of("first", "second", "third")) {
      submitDelayedLiveJob(name);
      windowCount += sendBacklog("leader", 0, 780);
    }

    // Each job may exceed its limit by one batch.
    assertThat((windowCount - 3 * 20) * 256L).isBetween(POOL_BYTES / 2, POOL_BYTES * 85 / 100);
  }

  @Test
  void boundsTheClosedWindowsOfSeveralLiveJobs() {
    submitHeldJob("producer_timeout: 1h", "24h");
    Map<UUID, JobPlan> plansByJobId = new LinkedHashMap<>();
    for (String name : List.of("first", "second", "third")) {
      submitLiveJob(SOURCE_TEXT.replace("clicks", name));
      plansByJobId.put(heldJobId, heldPlan);
    }
    cluster.getScheduler().runFor(800_000);
    worker.pauseProcess(30_000);
    int windowCount = 0;

    for (Map.Entry<UUID, JobPlan> job : plansByJobId.entrySet()) {
      heldJobId = job.getKey();
      heldPlan = job.getValue();
      windowCount += sendBacklog(HOLDER, 0, 800);
    }

    // Each job may exceed its limit by one batch.
    assertThat((windowCount - 3 * 20) * 256L).isBetween(POOL_BYTES / 2, POOL_BYTES * 85 / 100);
  }

  @Test
  void acceptsTheBacklogOfALiveJobBesideABackfillWhoseForecastExceedsThePool() {
    submitHeldJob("producer_timeout: 1h", "24h");
    startMillis -= 86_400_000;
    sendSparseBacklog();
    submitLiveJob(SOURCE_TEXT.replace("clicks", "live"));
    cluster.getScheduler().runFor(200_000);

    assertThat(sendBacklog("leader", 0, 100)).isEqualTo(100);
    int sentSeconds = 0;
    for (int attempt = 0; attempt < 8; attempt++) {
      sentSeconds = sendBacklog(HOLDER, sentSeconds, 160);
      cluster.getScheduler().runFor(2_000);
    }
    assertThat(sentSeconds).isEqualTo(160);
  }

  @ParameterizedTest
  @ValueSource(strings = {"producer_timeout: 1h", "watermark_delay: 25s"})
  void acceptsCurrentRowsBesideALiveJobWhoseForecastExceedsThePool(String sourceSetting) {
    exceedPoolWithForecast();
    submitJobFile(SOURCE_TEXT.replace("clicks", "live"), sourceSetting);

    assertThat(sendOneRowEachSecond(heldJobId, heldPlan, 30)).isEqualTo(30);
  }

  @Test
  void acceptsCurrentRowsWithALongDelayBesideALiveJobWhoseForecastExceedsThePool() {
    exceedPoolWithForecast();
    submitJobFile(SOURCE_TEXT.replace("clicks", "live"), "watermark_delay: 60s");

    assertThat(sendOneRowEachSecond(heldJobId, heldPlan, 70)).isEqualTo(70);
  }

  @Test
  @ExpectedToFail("until the job has turned live, it has a backfill's smaller limit")
  void acceptsCurrentRowsOfSlidingWindowsBesideALiveJobWhoseForecastExceedsThePool() {
    submitSlidingJobBesideFullPool();

    assertThat(sendOneRowEachSecond(heldJobId, heldPlan, 30)).isEqualTo(30);
  }

  @Test
  void acceptsRowsOfSlidingWindowsBesideThatJobOnceLive() {
    submitSlidingJobBesideFullPool();
    assertThat(sendOneRowEachSecond(heldJobId, heldPlan, 2)).isPositive();

    assertThat(sendOneRowEachSecond(heldJobId, heldPlan, 30)).isEqualTo(30);
  }

  private void submitSlidingJobBesideFullPool() {
    exceedPoolWithForecast();
    submitJobFile(
        SOURCE_TEXT
            .replace("clicks", "live")
            .replace("TUMBLE", "HOP")
            .replace("'1' SECOND", "'1' SECOND, INTERVAL '60' SECOND"),
        "producer_timeout: 1h");
    assertThat(heldPlan.queries().getFirst().window().getSliceCount()).isEqualTo(60);
  }

  @Test
  void acceptsSmallBackfillsBesideOneWhoseForecastExceedsThePool() {
    submitHeldJob("producer_timeout: 1h", "24h");
    startMillis -= 86_400_000;
    sendSparseBacklog();

    submitJobFile(SOURCE_TEXT.replace("clicks", "second"), "producer_timeout: 1h");

    sendSparseBacklog();
  }

  @Test
  void grantsABackfillItsShareBesideASparseOne() {
    submitHeldJob("producer_timeout: 1h", "24h");
    startMillis -= 86_400_000;
    sendSparseBacklog();

    submitJobFile(SOURCE_TEXT.replace("clicks", "second"), "producer_timeout: 1h");
    cluster.getScheduler().runFor(1_000);

    assertThat(sendBacklog(HOLDER, 0, 100)).isEqualTo(100);
  }

  @Test
  void leavesMemoryForReadsWhenALiveHolderAndALeaderHaveDisjointWindows() {
    startHeldJob();
    cluster.getScheduler().runFor(800_000);

    int leaderWindowCount = sendBacklog("leader", 400, 800) - 400;
    int holderWindowCount = 0;
    for (int attempt = 0; attempt < 10; attempt++) {
      holderWindowCount = sendBacklog(HOLDER, holderWindowCount, 400);
      cluster.getScheduler().runFor(5_000);
    }

    assertThat((leaderWindowCount + holderWindowCount) * 256L)
        .isBetween(POOL_BYTES * 7 / 10, POOL_BYTES * 9 / 10);
  }

  @Test
  void acceptsASparseBacklogThatSpansMoreWindowsThanTheIndexHolds() {
    startHeldJob();
    cluster.getScheduler().runFor(800_000);

    assertThat(postRows("leader", IntStream.range(1, 40).map(index -> 20 * index), 0)).isTrue();

    assertThat(postRows("leader", IntStream.of(790), 0)).isTrue();
  }

  @Test
  void publishesAHeldWindowWithRowsWhileTheIndexIsFull() {
    long endMillis = fillIndexWithCurrentRows();

    cluster.getScheduler().runFor(endMillis + 15_000 - cluster.getScheduler().getEpochMillis());

    assertThat(summarizeQuery().latest().windowEndMillis()).isEqualTo(endMillis);
    assertThat(summarizeQuery().latest().status()).isEqualTo(ResultStatus.UNAVAILABLE);
  }

  @Test
  @ExpectedToFail("a version for each second of a refusal would grow the index without a bound")
  void publishesAHeldWindowWhoseRowsWereAllRefused() {
    long endMillis = fillIndexWithCurrentRows() + 1_000;

    cluster.getScheduler().runFor(endMillis + 15_000 - cluster.getScheduler().getEpochMillis());

    assertThat(summarizeQuery().latest().windowEndMillis()).isEqualTo(endMillis);
  }

  @Test
  void boundsTheIndexWhenOneBatchReleasesMoreWindowsThanItHolds() {
    startHeldJob();
    cluster.getScheduler().runFor(800_000);

    postRows(HOLDER, IntStream.range(0, 800), 800);
    cluster.getScheduler().runFor(60_000);

    assertThat(getIndexBytes()).isLessThanOrEqualTo(POOL_BYTES);
  }
}
