package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.JOB_ID;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.sql.UpdatePlanner;
import java.time.Instant;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What counts as a producer's progress, and how long its hold lasts without any. */
class ProducerProgressTest {
  private IngestFixture fixture = new IngestFixture(1, IngestFixture.planJob("", 1));
  private long nextSequence;

  @ParameterizedTest
  @CsvSource({"1, 30000", "1, 3000", "4, 30000", "4, 6000", "4, 3000"})
  void keepsHoldOnBacklogThatStartsWithRecordOfFastClock(int rowCount, long clockErrorMillis) {
    sendCurrentBatches(rowCount, 0);
    long stallMillis = fixture.scheduler.getEpochMillis();
    fixture.scheduler.runFor(6_000);
    long[] times = LongStream.range(stallMillis, stallMillis + rowCount).toArray();
    times[rowCount / 2] += clockErrorMillis;
    fixture.postRows(createNextHeaders(), times);
    fixture.scheduler.runFor(200);

    assertThat(fixture.postRows(createNextHeaders(), stallMillis + 100)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void keepsHoldOfLaggingProducerAfterRecordOfFastClock(int rowCount) {
    long lagMillis = 1_800;
    sendCurrentBatches(rowCount, lagMillis);
    long timeMillis = fixture.scheduler.getEpochMillis() - lagMillis;
    long[] times = LongStream.range(timeMillis, timeMillis + rowCount).toArray();
    times[rowCount / 2] += lagMillis;
    fixture.postRows(createNextHeaders(), times);
    fixture.scheduler.runFor(1_000);

    assertThat(fixture.postRows(createNextHeaders(), timeMillis + 100)).isEmpty();
  }

  @Test
  void keepsHoldWhileRaisedDelayPausesDerivedWatermark() {
    fixture.postHistory(createNextHeaders(), 1, 2);
    fixture.postHistory(null, 7_200, 7_201);
    String text = IngestFixture.formatJobFile("", 1);
    JobUpdate update =
        UpdatePlanner.planUpdate(text, fixture.plan, text.replace("500ms", "1h"), Set.of());
    fixture.<UpdateOutcome>awaitResult(
        fixture.callGateway(
            0,
            (gateway, callback) -> gateway.service().updatePlan(JOB_ID, update, 0, 0, callback)));

    assertHoldOfAdvancingProducer();
  }

  @Test
  void keepsHoldWhileRecordsWithoutHeaderAdvanceBelowDeclaredWatermark() {
    fixture =
        new IngestFixture(1, IngestFixture.planJob("mode: live\n  allowed_lateness: 1h", 3_600));
    long startMillis = fixture.scheduler.getEpochMillis();
    fixture.postHeartbeat("a", startMillis + 50_000);
    for (int second = 0; second < 9; second++) {
      fixture.postRows(createNextHeaders(), startMillis + second, startMillis + second);
      fixture.scheduler.runFor(1_000);
    }
    fixture.scheduler.runFor(5_000);

    assertThat(fixture.getStatus(0).producers().getFirst().state())
        .isEqualTo(IngestStatus.HoldState.ACTIVE);
  }

  @Test
  void keepsHighestDeclaredWatermarkAfterDeletionOfItsProducer() {
    fixture = new IngestFixture(1, IngestFixture.planJob("mode: backfill", 10));
    fixture.postHeartbeat("early", HISTORY_MILLIS + 20_000);
    fixture.postHeartbeat("late", HISTORY_MILLIS + 40_000);
    deleteProducer(new ProducerKey("late"));
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 20_000);
    deleteProducer(new ProducerKey("early"));

    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 40_000);
  }

  @Test
  void keepsHoldBetweenRetriesOfRefusedProducerWithShortTimeout() {
    fixture = new IngestFixture(1, IngestFixture.planJob("producer_timeout: 100ms", 1));
    fixture.postRows(new ProducerHeaders("a", 0L, HISTORY_MILLIS), HISTORY_MILLIS + 60_000);
    fixture.postHistory(null, 61, 62);
    for (int retry = 0; retry < 5; retry++) {
      fixture.callGateway(
          0, (gateway, _) -> gateway.service().renewProducer(JOB_ID, new ProducerKey("a")));
      fixture.scheduler.runFor(1_100);
    }

    assertThat(fixture.runAndGetSealed(0)).isEqualTo(HISTORY_MILLIS);
    assertThat(fixture.runAndGetSealed(2_000)).isGreaterThan(HISTORY_MILLIS);
  }

  @Test
  void holdsOpenWindowsAtEachRefusalOfProducerWithoutRecords() {
    for (long second = 0; second < 100; second += 50) {
      fixture.postHistory(null, second + 1, second + 2);
      fixture.scheduler.runFor(200);
      fixture.callGateway(
          0, (gateway, _) -> gateway.service().renewProducer(JOB_ID, new ProducerKey("a")));
      fixture.postHistory(null, second + 21, second + 22);
      fixture.scheduler.runFor(5_000);

      assertThat(fixture.postHistory(null, second + 11)).isEmpty();
      assertThat(fixture.runAndGetSealed(7_000)).isEqualTo(HISTORY_MILLIS + (second + 20) * 1_000);
    }
  }

  @Test
  void acceptsRetryOfAnonymousBatchThatFullJobHasRefused() {
    IngestService service = fixture.getGateway(0).getAgent().service();
    fixture.postHistory(null, 1, 2);
    service.setResultRefusal(JOB_ID, "at limit");
    var _ = fixture.sendBatch(0, fixture.createBatch(null, HISTORY_MILLIS + 11_000));
    fixture.scheduler.runFor(200);
    service.setResultRefusal(JOB_ID, null);
    fixture.postHistory(null, 21, 22);
    fixture.scheduler.runFor(800);

    assertThat(fixture.postHistory(null, 11)).isEmpty();
  }

  @Test
  void keepsHoldOfSuccessorAfterDelayedRequestsOfEarlierInstance() {
    fixture.postRows(new ProducerHeaders("a", null, HISTORY_MILLIS + 20_000, 2L));
    fixture.postRows(new ProducerHeaders("a", null, HISTORY_MILLIS + 40_000, 1L));
    deleteProducer(new ProducerKey("a", 1L));
    assertThat(fixture.runAndGetSealed(2_000)).isEqualTo(HISTORY_MILLIS + 20_000);
    deleteProducer(new ProducerKey("a"));

    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 40_000);
  }

  @Test
  void restoresInstancesAndHighestDeclaredWatermarkFromSnapshot() {
    fixture.postRows(new ProducerHeaders("a", null, HISTORY_MILLIS + 20_000, 2L));
    fixture.postRows(new ProducerHeaders("a", null, HISTORY_MILLIS + 40_000, 1L));
    deleteProducer(new ProducerKey("a", 1L));
    for (int second = 0; second < 900; second++) {
      fixture.callGateway(0, (gateway, _) -> gateway.service().renewAllProducers());
      fixture.scheduler.runFor(1_000);
    }
    fixture.startGateway(2);
    fixture.scheduler.runFor(2_000);
    deleteProducer(new ProducerKey("a", 2L));
    fixture.scheduler.runFor(1_000);

    assertThat(
            fixture
                .cluster
                .getBroker()
                .findPartition(Topics.getLedger(JOB_ID))
                .getOffsetRange()
                .startOffset())
        .isPositive();
    assertThat(fixture.getStatus(2).producers()).isEmpty();
    assertThat(fixture.getStatus(2).watermark())
        .isEqualTo(Instant.ofEpochMilli(HISTORY_MILLIS + 40_000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "mode: live"})
  void closesWindowsWhileShortLivedProducersOverlap(String sourceSetting) {
    fixture = new IngestFixture(1, IngestFixture.planJob(sourceSetting, 1));
    for (int index = 0; index < 60; index++) {
      fixture.postRows(new ProducerHeaders("p" + (index + 2), null, null));
      fixture.scheduler.runFor(300);
      assertThat(
              fixture.postRows(createHeaders("p" + index, 0), fixture.scheduler.getEpochMillis()))
          .isEmpty();
      deleteProducer(new ProducerKey("p" + index));
    }

    assertThat(fixture.runAndGetSealed(0))
        .isGreaterThan(fixture.scheduler.getEpochMillis() - 4_000);
  }

  @Test
  void holdsEveryOpenWindowOnceFirstBatchOfRegisteredProducerIsInFlight() {
    fixture.postHeartbeat("slow", HISTORY_MILLIS);
    fixture.postHeartbeat("fast", HISTORY_MILLIS + 60_000);
    fixture.postRows(new ProducerHeaders("a", null, null));
    ProducerHeaders headers = createNextHeaders();
    fixture.callGateway(
        0, (gateway, _) -> gateway.service().registerRequest(JOB_ID, headers, true));
    fixture.scheduler.runFor(200);
    deleteProducer(new ProducerKey("slow"));
    fixture.scheduler.runFor(500);

    assertThat(fixture.postHistory(headers, 21, 22)).isEmpty();
  }

  @Test
  void holdsOpenWindowsForProducerThatRegistersWithoutWatermark() {
    fixture.postRows(new ProducerHeaders("a", null, null));
    fixture.postHeartbeat("b", HISTORY_MILLIS + 60_000);
    fixture.scheduler.runFor(5_000);

    assertThat(fixture.postHistory(createNextHeaders(), 21, 22)).isEmpty();
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 20_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_800, 6_000, 9_500})
  void keepsHoldOnBacklogThatStartsWithSingleRecordWhoseWrongTimeMatchesClock(long stallMillis) {
    sendCurrentBatches(1, 0);
    long backlogMillis = fixture.scheduler.getEpochMillis();
    fixture.scheduler.runFor(stallMillis);
    sendCurrentRecord();
    fixture.scheduler.runFor(700);

    assertThat(fixture.postRows(createNextHeaders(), backlogMillis + 100)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000, 3_500, 9_500})
  void keepsHoldOnBacklogThatFollowsSingleRecordAndSecondPause(long pauseMillis) {
    sendCurrentBatches(1, 0);
    long backlogMillis = fixture.scheduler.getEpochMillis();
    fixture.scheduler.runFor(6_000);
    sendCurrentRecord();
    fixture.scheduler.runFor(pauseMillis);

    assertThat(fixture.postRows(createNextHeaders(), backlogMillis + 100)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"700, 700", "1400, 1400", "3000, 2000", "4400, 4400", "9000, 9000", "1400, 9500"})
  void keepsHoldOnBacklogThatFollowsSingleRecordAtUsualInterval(
      long intervalMillis, long pauseMillis) {
    for (int index = 0; index < 10; index++) {
      long backlogMillis = sendCurrentRecord();
      fixture.scheduler.runFor(intervalMillis);
      if (index >= 3) {
        sendCurrentRecord();
        fixture.scheduler.runFor(pauseMillis);
        assertThat(fixture.postRows(createNextHeaders(), backlogMillis + 100)).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 30_000})
  void keepsHoldOfRegisteredProducerWhoseFirstRecordHasWrongTime(long clockErrorMillis) {
    fixture = new IngestFixture(1, IngestFixture.planJob("mode: live", 1));
    fixture.postRows(new ProducerHeaders("a", null, null));
    long backlogMillis = fixture.scheduler.getEpochMillis();
    fixture.scheduler.runFor(6_000);
    IngestFixture.Batch batch =
        fixture.createBatch(
            createNextHeaders(), fixture.scheduler.getEpochMillis() + clockErrorMillis);
    for (int attempt = 0; attempt < 2; attempt++) {
      fixture.postBatch(0, batch);
      fixture.scheduler.runFor(2_000);
    }

    assertThat(fixture.postRows(createNextHeaders(), backlogMillis + 100)).isEmpty();
  }

  @Test
  void closesWindowsOfProducerThatStartsNewRunWithEachRecord() {
    fixture = new IngestFixture(1, IngestFixture.planJob("mode: live", 1));
    for (int index = 0; index < 30; index++) {
      nextSequence = 0;
      sendCurrentRecord();
      fixture.scheduler.runFor(1_000);
    }

    assertThat(fixture.runAndGetSealed(0))
        .isGreaterThan(fixture.scheduler.getEpochMillis() - 4_000);
  }

  @ParameterizedTest
  @CsvSource({"0s, 6000, 10400", "0s, 9000, 10400", "1m, 6000, 1400"})
  void closesWindowsAfterSingleRecordThatEndsStall(
      String lateness, long stallMillis, long delayMillis) {
    fixture = new IngestFixture(1, IngestFixture.planJob("allowed_lateness: " + lateness, 1));
    sendCurrentBatches(1, 0);
    fixture.scheduler.runFor(stallMillis);
    long timeMillis = sendCurrentRecord();

    assertThat(fixture.runAndGetSealed(delayMillis)).isGreaterThan(timeMillis - 1_600);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 3_000, 6_000})
  void closesWindowsAtEachRecordOfSparseProducerIfLatenessAdmitsBacklog(long intervalMillis) {
    fixture = new IngestFixture(1, IngestFixture.planJob("allowed_lateness: 1m", 1));
    sendCurrentRecord();
    for (int index = 0; index < 10; index++) {
      fixture.scheduler.runFor(intervalMillis);
      long timeMillis = sendCurrentRecord();

      // The job's first jump to the clock takes a second.
      assertThat(fixture.runAndGetSealed(index == 0 ? 1_400 : 100))
          .isGreaterThan(timeMillis - 1_600);
    }
  }

  @ParameterizedTest
  @CsvSource({"500, ''", "1400, ''", "4400, ''", "9000, ''", "500, mode: live", "9000, mode: live"})
  void closesWindowsAtNextRecordOfSparseProducer(long intervalMillis, String sourceSetting) {
    fixture = new IngestFixture(1, IngestFixture.planJob(sourceSetting, 1));
    long previousMillis = sendCurrentRecord();
    for (int index = 0; index < 10; index++) {
      fixture.scheduler.runFor(intervalMillis);
      long timeMillis = sendCurrentRecord();

      // The job's first jump to the clock takes a second.
      assertThat(fixture.runAndGetSealed(index == 0 && sourceSetting.isEmpty() ? 1_400 : 100))
          .isGreaterThan(previousMillis - 1_500);
      previousMillis = timeMillis;
    }
  }

  @Test
  @ExpectedToFail(
      value = "a single record may have a wrong time, so the close waits for the next one",
      withExceptions = AssertionError.class)
  void closesWindowsWithinTwoSecondsForProducerWithOneRecordEachSecond() {
    fixture = new IngestFixture(1, IngestFixture.planJob("mode: live", 1));
    for (int tick = 0; tick < 300; tick++) {
      if (tick % 10 == 0) {
        sendCurrentRecord();
      }
      long nextEndMillis = fixture.runAndGetSealed(100) + 1_000;

      assertThat(tick < 20 || fixture.scheduler.getEpochMillis() - nextEndMillis < 2_000).isTrue();
    }
  }

  private long sendCurrentRecord() {
    long timeMillis = fixture.scheduler.getEpochMillis();
    assertThat(fixture.postRows(createNextHeaders(), timeMillis)).isEmpty();
    return timeMillis;
  }

  private void assertHoldOfAdvancingProducer() {
    for (long second = 3; second < 30; second++) {
      assertThat(fixture.postHistory(createNextHeaders(), second, second)).isEmpty();
      fixture.scheduler.runFor(1_000);
    }
    fixture.scheduler.runFor(11_000);
    assertThat(fixture.getStatus(0).closedUntil())
        .isAfterOrEqualTo(Instant.ofEpochMilli(HISTORY_MILLIS + 3_600_000));
  }

  private void sendCurrentBatches(int rowCount, long lagMillis) {
    for (int index = 0; index < 50; index++) {
      fixture.scheduler.runFor(100);
      long timeMillis = fixture.scheduler.getEpochMillis() - lagMillis;
      long[] times = LongStream.range(timeMillis - rowCount, timeMillis).toArray();
      assertThat(fixture.postRows(createNextHeaders(), times)).isEmpty();
    }
  }

  private ProducerHeaders createNextHeaders() {
    return createHeaders("a", nextSequence++);
  }

  private void deleteProducer(ProducerKey key) {
    fixture.<IngestStatus>awaitResult(
        fixture.callGateway(
            0, (gateway, callback) -> gateway.service().deleteProducer(JOB_ID, key, callback)));
  }
}
