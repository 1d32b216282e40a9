package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.core.block.Rejection.Reason.FUTURE;
import static dev.ridethrough.gateway.ingest.IngestFixture.JOB_ID;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static dev.ridethrough.simulator.Scheduler.START_EPOCH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.simulator.SimulatedBroker;
import dev.ridethrough.simulator.StoredPartition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LiveClosingTest {
  private static final long WINDOW_END_MILLIS = START_EPOCH_MILLIS + 10_000;

  private final IngestFixture fixture = new IngestFixture();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void sealsOnceAfterTheDelayWhenInputStops(int rowCount) {
    postCurrentRows(null, rowCount);
    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 499)).isLessThan(WINDOW_END_MILLIS);
    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 560)).isEqualTo(WINDOW_END_MILLIS);
    fixture.scheduler.runFor(5_000);
    assertThat(fixture.listInputRecords(0))
        .filteredOn(
            record ->
                record instanceof Manifest manifest && manifest.getEndMillis() == WINDOW_END_MILLIS)
        .hasSize(1);
    assertThat(fixture.getStatus(1).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  @Test
  void closesNoWindowBeforeItsEndOnRequest() {
    fixture.awaitResult(fixture.closeWindows(0, Long.MAX_VALUE));
    fixture.postHeartbeat("ahead", Long.MAX_VALUE);
    assertThat(fixture.getStatus(0).holdingProducer()).isNull();
    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 499)).isEqualTo(START_EPOCH_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void ignoresAGatewayWithAWrongClock(long skewMillis) {
    fixture.getGateway(0).getClock().setSkewMillis(skewMillis);
    long nowMillis = fixture.scheduler.getEpochMillis();
    assertThat(fixture.postRows(null, nowMillis, nowMillis, nowMillis + 59_000, nowMillis + 61_000))
        .containsExactly(FUTURE);
    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 499)).isLessThan(WINDOW_END_MILLIS);
    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 800)).isEqualTo(WINDOW_END_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void closesNothingEarlyWhenTheLeadersClockJumpsAhead(int rowCount) {
    postCurrentRows(null, rowCount);
    fixture.cluster.getBroker().getClock().setSkewMillis(3_600_000);
    assertThat(postCurrentRows(null, 2)).isEmpty();
    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 499)).isLessThan(WINDOW_END_MILLIS);
    fixture.cluster.getBroker().getClock().setSkewMillis(0);
    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 800)).isEqualTo(WINDOW_END_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"input", "ledger", "ridethrough"})
  void keepsARetriedBatchOnTimeThroughAnOutage(String topicPart) {
    postCurrentRows(createHeaders("a", 0), 2);
    IngestFixture.Batch batch =
        fixture.createBatch(createHeaders("a", 1), fixture.scheduler.getEpochMillis());
    fixture.scheduler.scheduleMillis(
        40_000, fixture.cluster.getBroker().addOutage(p -> p.topic().contains(topicPart)));
    CompletableFuture<IngestReply> attempt;
    do {
      attempt = fixture.sendBatch(1, batch);
      fixture.scheduler.runUntil(attempt::isDone, 60_000);
    } while (attempt.isCompletedExceptionally());
    assertThat(attempt.join().acceptedCount()).isEqualTo(1);
    assertThat(fixture.listCountedKeys()).hasSize(3);
  }

  @Test
  void keepsABacklogOnTimeThroughARestartOfAllGateways() {
    postCurrentRows(createHeaders("a", 0), 2);
    long backlogMillis = fixture.scheduler.getEpochMillis();
    fixture.scheduler.runFor(8_000);
    List.of(0, 1).forEach(index -> fixture.getGateway(index).killProcess());
    fixture.scheduler.runFor(60_000);
    List.of(0, 1).forEach(fixture::startGateway);
    fixture.scheduler.runFor(8_000);
    assertThat(fixture.postRows(createHeaders("a", 1), backlogMillis)).isEmpty();
  }

  @Test
  void waitsOneTimeoutForAProducerThatStopsWithAMissingSequence() {
    postCurrentRows(createHeaders("a", 0), 2);
    postCurrentRows(createHeaders("a", 2), 2);
    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 2_000)).isEqualTo(WINDOW_END_MILLIS);
  }

  @Test
  void turnsLiveAfterTheTimeoutIfTheOnlyRecordsWindowHadEnded() {
    fixture.postRows(null, START_EPOCH_MILLIS - 30_000);
    assertThat(fixture.runAndGetSealed(9_000)).isZero();
    assertThat(fixture.runAndGetSealed(2_000)).isEqualTo(WINDOW_END_MILLIS);
  }

  @Test
  void closesOnTimeAfterAGatewayHasFailed() {
    postCurrentRows(null, 2);
    fixture.getGateway(0).killProcess();
    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 560)).isEqualTo(WINDOW_END_MILLIS);
  }

  @Test
  void closesWithoutAGatewayThatHasJustFrozen() {
    postCurrentRows(null, 2);
    runUntilAndGetSealed(WINDOW_END_MILLIS + 490);
    fixture.getGateway(0).pauseProcess(60_000);
    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 2_000)).isEqualTo(WINDOW_END_MILLIS);
    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 10_560))
        .isEqualTo(WINDOW_END_MILLIS + 10_000);
  }

  /** The steps of 2 ms include the time between the entry that closes and its manifests. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void sealsWithin300MillisOfAGatewaysFreeze(int frozenIndex) {
    for (long offsetMillis = 0; offsetMillis < 550; offsetMillis += offsetMillis < 500 ? 100 : 2) {
      IngestFixture run = new IngestFixture(offsetMillis, fixture.plan);
      startAdmitting(run, 2);
      run.scheduler.runFor(WINDOW_END_MILLIS + offsetMillis - run.scheduler.getEpochMillis());
      run.getGateway(frozenIndex).pauseProcess(60_000);

      assertThat(run.runAndGetSealed(Math.max(300, 560 - offsetMillis)))
          .as("sealed time after a freeze at offsetMillis=%d", offsetMillis)
          .isEqualTo(WINDOW_END_MILLIS);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void sealsOnTimeWhileDrainedGatewayIsPaused(int pausedIndex) {
    startAdmittingHeldBatches();
    runUntilAndGetSealed(WINDOW_END_MILLIS + 480);
    fixture.getGateway(pausedIndex).pauseProcess(100);

    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 515)).isEqualTo(WINDOW_END_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {290, 298, 300, 302, 304, 306, 400, 490})
  void waitsForSlowRequestThatFollowsEarlyDrain(int offsetMillis) {
    startAdmittingHeldBatches();
    runUntilAndGetSealed(WINDOW_END_MILLIS + offsetMillis);
    fixture.scheduler.scheduleMillis(
        400, fixture.cluster.getBroker().addOutage(p -> p.topic().contains("input")));
    IngestFixture.Batch batch = fixture.createBatch(null, WINDOW_END_MILLIS - 1);

    assertThat(fixture.postBatch(1, batch).acceptedCount()).isEqualTo(1);
    assertThat(fixture.runAndGetSealed(400)).isEqualTo(WINDOW_END_MILLIS);
    assertThat(fixture.listCountedKeys()).containsOnlyOnce(batch.firstKey());
  }

  @Test
  void commitsRowsOfEndedPaneWithoutWaitingForOtherRequests() {
    startAdmitting(fixture, 2);
    runUntilAndGetSealed(WINDOW_END_MILLIS + 100);
    fixture.postRows(null, WINDOW_END_MILLIS);
    fixture.scheduler.runFor(10);
    IngestService service = fixture.getGateway(0).getAgent().service();
    BatchExtent extent = new BatchExtent(WINDOW_END_MILLIS, WINDOW_END_MILLIS);
    fixture.<Admission>awaitResult(
        fixture.callGateway(
            0,
            (_, callback) -> {
              var _ = service.registerRequest(JOB_ID, null, true);
              service.admitBatch(JOB_ID, fixture.plan, new BatchRequest(null, 1), extent, callback);
            }));
    CompletableFuture<IngestReply> reply =
        fixture.sendBatch(0, fixture.createBatch(null, WINDOW_END_MILLIS - 1));

    fixture.scheduler.runFor(14);

    assertThat(reply).isCompleted();
  }

  @Test
  void countsSilenceDuringALedgerFailoverAgainstTheFrozenGatewayOnly() {
    fixture.startGateway(2);
    startAdmitting(fixture, 3);
    runUntilAndGetSealed(WINDOW_END_MILLIS + 480);
    Runnable endOutage = fixture.cluster.getBroker().addOutage(p -> p.topic().contains("ledger"));
    fixture.getGateway(2).pauseProcess(60_000);
    CompletableFuture<IngestReply> reply =
        fixture.sendBatch(1, fixture.createBatch(null, WINDOW_END_MILLIS - 1));
    fixture.scheduler.runFor(300);
    endOutage.run();

    // The simulated log repeats an append after up to 300 ms.
    assertThat(fixture.runAndGetSealed(330)).isEqualTo(WINDOW_END_MILLIS);
    assertThat(reply.resultNow().acceptedCount()).isEqualTo(1);
  }

  @Test
  void waitsForTheSlowRequestOfAGatewayThatIsOnlyUnreachable() {
    startAdmitting(fixture, 2);
    runUntilAndGetSealed(WINDOW_END_MILLIS);
    fixture
        .cluster
        .getNetwork()
        .addPartition(
            (sender, receiver) ->
                sender.role() == receiver.role() && sender.role() == Role.GATEWAY);
    runUntilAndGetSealed(WINDOW_END_MILLIS + 200);
    fixture.scheduler.scheduleMillis(
        900, fixture.cluster.getBroker().addOutage(p -> p.topic().contains("input")));

    assertThat(
            fixture.postBatch(1, fixture.createBatch(null, WINDOW_END_MILLIS - 1)).acceptedCount())
        .isEqualTo(1);
  }

  @Test
  void closesWithoutASlowAttemptWhoseHedgeHasBeenCommitted() {
    startAdmitting(fixture, 2);
    runUntilAndGetSealed(WINDOW_END_MILLIS);
    fixture.getGateway(1).getLog().setBlockedRequestPartitions(SimulatedBroker::isInputPartition);
    IngestFixture.Batch batch =
        fixture.createBatch(
            new ProducerHeaders("hedging", 0L, WINDOW_END_MILLIS), WINDOW_END_MILLIS - 1);
    var _ = fixture.sendBatch(1, batch);
    fixture.scheduler.runFor(200);
    assertThat(fixture.postBatch(0, batch).acceptedCount()).isEqualTo(1);

    assertThat(runUntilAndGetSealed(WINDOW_END_MILLIS + 1_000)).isEqualTo(WINDOW_END_MILLIS);
    assertThat(fixture.listCountedKeys()).containsOnlyOnce(batch.firstKey());
  }

  @Test
  void respondsToEveryRequestDefinitelyAroundACloseAndGroupsCommits() {
    List<CompletableFuture<IngestReply>> replies = new ArrayList<>();
    for (int index = 0; index < 6_000; index++) {
      long timeMillis = fixture.scheduler.getEpochMillis() - 490 - index % 20;
      replies.add(fixture.sendBatch(index % 2, fixture.createBatch(null, timeMillis)));
      fixture.scheduler.runFor(2);
    }
    fixture.scheduler.runFor(1_000);
    assertThat(fixture.listCountedKeys())
        .hasSize(replies.stream().mapToInt(reply -> reply.resultNow().acceptedCount()).sum());
    StoredPartition ledger =
        fixture.cluster.getBroker().findPartition(Topics.getLedger(IngestFixture.JOB_ID));
    assertThat(ledger.getOffsetRange().endOffset()).isLessThan(2 * 12 * 25);
  }

  /** Leaves both gateways admitting, after batches that their producer's watermark covered. */
  private void startAdmittingHeldBatches() {
    long timeMillis = WINDOW_END_MILLIS - 2_000;
    runUntilAndGetSealed(timeMillis);
    fixture.postHeartbeat("a", timeMillis);
    fixture.scheduler.runFor(100);
    for (int index = 0; index < 2; index++) {
      ProducerHeaders headers = new ProducerHeaders("a", (long) index, timeMillis);
      fixture.postBatch(index, fixture.createBatch(headers, timeMillis, timeMillis));
    }
    fixture.postHeartbeat("a", WINDOW_END_MILLIS);
  }

  private static void startAdmitting(IngestFixture run, int gatewayCount) {
    for (long timeMillis : new long[] {WINDOW_END_MILLIS - 5_000, WINDOW_END_MILLIS - 2_000}) {
      run.scheduler.runFor(timeMillis - run.scheduler.getEpochMillis());
      for (int index = 0; index < gatewayCount; index++) {
        run.postBatch(index, run.createBatch(null, timeMillis, timeMillis));
      }
    }
  }

  private List<Rejection.Reason> postCurrentRows(@Nullable ProducerHeaders producer, int rowCount) {
    long[] times = new long[rowCount];
    Arrays.fill(times, fixture.scheduler.getEpochMillis() + 500);
    return fixture.postRows(producer, times);
  }

  private long runUntilAndGetSealed(long epochMillis) {
    return fixture.runAndGetSealed(epochMillis - fixture.scheduler.getEpochMillis());
  }

  @Test
  @ExpectedToFail(
      value = "a slow gateway delays a live close for a producer that does not hedge",
      withExceptions = AssertionError.class)
  void closesLiveWindowInTimeWhileSlowGatewayEncodesBatch() {
    fixture.scheduler.runFor(19_000 - fixture.scheduler.getEpochMillis() % 10_000);
    long nowMillis = fixture.scheduler.getEpochMillis();
    fixture.postRows(createHeaders("a", 0), nowMillis, nowMillis, nowMillis, nowMillis);
    BatchRequest request = new BatchRequest(createHeaders("a", 1), 1);
    fixture.<Admission>awaitResult(
        fixture.callGateway(
            1,
            (gateway, callback) ->
                gateway
                    .service()
                    .admitBatch(
                        JOB_ID,
                        fixture.plan,
                        request,
                        new BatchExtent(nowMillis, nowMillis),
                        callback)));

    assertThat(fixture.runAndGetSealed(3_000)).isGreaterThan(nowMillis);
  }
}
