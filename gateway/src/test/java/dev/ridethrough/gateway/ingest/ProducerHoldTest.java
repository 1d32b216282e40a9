package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.JOB_ID;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A named producer that sends in order loses no record to a close. */
class ProducerHoldTest {
  private final IngestFixture fixture = new IngestFixture();

  @Test
  void keepsDeclaredWatermarkAfterMalformedRequest() {
    fixture.postHistory(new ProducerHeaders("a", 0L, HISTORY_MILLIS), 1, 41, 42);
    fixture.callGateway(
        0, (gateway, _) -> gateway.service().skipSequence(JOB_ID, new ProducerKey("a"), 1));

    assertThat(fixture.runAndGetSealed(2_000)).isEqualTo(HISTORY_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(longs = {9_000, 12_000})
  void givesMissingSequenceWholeTimeoutAfterIdlePeriod(long idleMillis) {
    fixture.postHistory(createHeaders("a", 0), 1, 2);
    fixture.scheduler.runFor(idleMillis);
    fixture.postHistory(createHeaders("a", 2), 31, 32);
    fixture.scheduler.runFor(8_000);

    assertThat(fixture.postHistory(createHeaders("a", 1), 3, 4)).isEmpty();
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 30_000);
  }

  @Test
  void holdsUnchangedDeclaredWatermarkOfResumingProducer() {
    fixture.postHeartbeat("a", HISTORY_MILLIS);
    fixture.scheduler.runFor(12_000);
    fixture.postHistory(new ProducerHeaders("a", 0L, HISTORY_MILLIS), 1, 41, 42);

    assertThat(fixture.runAndGetSealed(8_000)).isEqualTo(HISTORY_MILLIS);
  }

  @Test
  void holdsUnchangedDeclaredWatermarkWhileBackfillStoresRecords() {
    for (long sequence = 0; sequence < 30; sequence++) {
      assertThat(fixture.postHistory(new ProducerHeaders("a", sequence, HISTORY_MILLIS), 1, 41, 42))
          .isEmpty();
      fixture.scheduler.runFor(1_000);
    }

    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS);
    assertThat(fixture.runAndGetSealed(11_000)).isEqualTo(HISTORY_MILLIS + 40_000);
  }

  @Test
  void holdsUnchangedDeclaredWatermarkOfUnsortedBackfillThatEndsAtCurrentTime() {
    long endMillis = fixture.scheduler.getEpochMillis();
    for (long sequence = 0; sequence < 30; sequence++) {
      ProducerHeaders headers = new ProducerHeaders("a", sequence, HISTORY_MILLIS);
      assertThat(fixture.postRows(headers, HISTORY_MILLIS, endMillis, endMillis)).isEmpty();
      fixture.scheduler.runFor(1_000);
    }

    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS);
    assertThat(fixture.runAndGetSealed(11_000)).isGreaterThan(endMillis);
  }

  @Test
  void timesOutUnchangedDeclaredWatermarkOfCurrentRecordsDespiteReorderedSequences() {
    long startMillis = fixture.scheduler.getEpochMillis();
    postCurrentRows(new ProducerHeaders("a", 0L, HISTORY_MILLIS));
    assertThat(fixture.runAndGetSealed(2_000)).isEqualTo(HISTORY_MILLIS);
    for (long sequence = 1; sequence < 24; sequence += 2) {
      postCurrentRows(new ProducerHeaders("a", sequence + 1, HISTORY_MILLIS));
      postCurrentRows(new ProducerHeaders("a", sequence, HISTORY_MILLIS));
      fixture.scheduler.runFor(1_000);
    }

    assertThat(fixture.runAndGetSealed(200)).isGreaterThan(startMillis);
  }

  @Test
  @ExpectedToFail(
      value = "a stopped clock is indistinguishable from a backfill",
      withExceptions = AssertionError.class)
  void turnsLiveAlthoughFirstProducerDeclaresItsStoppedClock() {
    postRowsOfStoppedAndCurrentClocks();

    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  private void postRowsOfStoppedAndCurrentClocks() {
    for (long sequence = 0; sequence < 40; sequence++) {
      fixture.postHistory(new ProducerHeaders("stopped", sequence, HISTORY_MILLIS), 0, 0);
      postCurrentRows(createHeaders("current", sequence));
      fixture.scheduler.runFor(1_000);
    }
  }

  private void postCurrentRows(ProducerHeaders headers) {
    fixture.postRows(
        headers, LongStream.generate(fixture.scheduler::getEpochMillis).limit(4).toArray());
  }

  @Test
  void timesOutProducerWhoseWatermarkStandsStillDespiteReorderedSequences() {
    fixture.postHistory(createHeaders("a", 0), 2, 3);
    fixture.postHistory(null, 41, 42);
    postCurrentRows(createHeaders("current", 0));
    deleteProducer("current");
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS);
    for (long sequence = 1; sequence < 24; sequence += 2) {
      fixture.postHistory(createHeaders("a", sequence + 1), 2);
      fixture.postHistory(createHeaders("a", sequence), 2);
      fixture.scheduler.runFor(1_000);
    }

    assertThat(fixture.runAndGetSealed(200)).isGreaterThan(HISTORY_MILLIS + 40_000);
  }

  @Test
  void renewsMoreProducersThanFitInOneEntry() {
    List<String> ids = IntStream.range(0, 2_500).mapToObj(index -> "p" + index).toList();
    fixture.callGateway(
        0,
        (gateway, _) ->
            ids.forEach(id -> gateway.service().renewProducer(JOB_ID, new ProducerKey(id))));
    fixture.scheduler.runFor(1_500);

    assertThat(fixture.getStatus(1).producers().size()).isEqualTo(ids.size());
  }

  @Test
  void restartsTimeoutsWhenCloseTimesOutSilentGateway() {
    fixture.postHeartbeat("a", HISTORY_MILLIS + 20_000);
    fixture.scheduler.runFor(6_000);
    fixture.postBatch(
        1, fixture.createBatch(null, HISTORY_MILLIS + 51_000, HISTORY_MILLIS + 52_000));
    fixture.postHeartbeat("b", HISTORY_MILLIS + 40_000);
    fixture.scheduler.runFor(3_000);
    fixture.getGateway(1).pauseProcess(60_000);
    fixture.postHeartbeat("a", HISTORY_MILLIS + 50_000);

    assertThat(fixture.runAndGetSealed(9_000)).isEqualTo(HISTORY_MILLIS + 40_000);
    assertThat(fixture.runAndGetSealed(6_000)).isEqualTo(HISTORY_MILLIS + 50_000);
  }

  @Test
  void waitsForFirstBatchOfBackfillThatArrivesSecondsAfterSecond() {
    fixture.postHistory(createHeaders("a", 1), 21, 22, 23, 24);
    fixture.scheduler.runFor(8_000);

    assertThat(fixture.postHistory(createHeaders("a", 0), 1, 2)).isEmpty();
    assertThat(fixture.runAndGetSealed(200)).isEqualTo(HISTORY_MILLIS + 20_000);
  }

  @Test
  @ExpectedToFail(
      value = "an abandoned attempt registers a deleted producer again",
      withExceptions = AssertionError.class)
  void keepsProducerDeletedWhenPausedGatewayResumesItsAbandonedAttempt() {
    IngestFixture.Batch batch =
        fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS, HISTORY_MILLIS);
    fixture.getGateway(1).pauseProcess(3_000);
    CompletableFuture<IngestReply> abandoned = fixture.sendBatch(1, batch);
    fixture.postBatch(0, batch);
    deleteProducer("a");

    fixture.awaitResult(abandoned);
    fixture.callGateway(
        1, (gateway, _) -> gateway.service().renewProducer(JOB_ID, new ProducerKey("a")));
    fixture.scheduler.runFor(1_000);

    assertThat(fixture.getStatus(0).producers()).isEmpty();
  }

  @Test
  void holdsWindowsForRefusedFirstRequestOfDeletedProducer() {
    fixture.postHeartbeat("a", HISTORY_MILLIS);
    deleteProducer("a");
    fixture.scheduler.runFor(200);
    fixture.getGateway(1).getAgent().service().setResultRefusal(JOB_ID, "at limit");

    var _ =
        fixture.sendBatch(
            1, fixture.createBatch(new ProducerHeaders("a", 0L, HISTORY_MILLIS), HISTORY_MILLIS));
    fixture.scheduler.runFor(1_000);
    fixture.postHistory(null, 41, 42);

    assertThat(fixture.runAndGetSealed(5_000)).isEqualTo(HISTORY_MILLIS);
  }

  @Test
  void holdsWindowsForDeletedProducerThatRestartsWithRepeatedBatch() {
    IngestFixture.Batch batch =
        fixture.createBatch(new ProducerHeaders("a", 0L, HISTORY_MILLIS), HISTORY_MILLIS);
    fixture.postBatch(0, batch);
    deleteProducer("a");
    fixture.postBatch(0, batch);
    fixture.postHistory(null, 41, 42);

    assertThat(fixture.runAndGetSealed(5_000)).isEqualTo(HISTORY_MILLIS);
  }

  @Test
  void closesLiveWindowsWhileNewProducersStartWithStaleBatches() {
    fixture.postRows(
        null, LongStream.generate(fixture.scheduler::getEpochMillis).limit(4).toArray());
    for (int index = 0; index < 8; index++) {
      fixture.postHistory(createHeaders("p" + index, 7), 1, 2);
      fixture.scheduler.runFor(5_000);
    }

    assertThat(fixture.runAndGetSealed(0))
        .isGreaterThan(fixture.scheduler.getEpochMillis() - 12_000);
  }

  @Test
  void keepsHoldOfBackfillWhoseBatchEndsWithCurrentTimestamps() {
    int wrongSequence = 2;
    for (int sequence = 0; sequence < 8; sequence++) {
      long[] times = new long[54];
      Arrays.fill(times, HISTORY_MILLIS + sequence * 30_000L);
      if (sequence == wrongSequence) {
        Arrays.fill(times, 50, 54, fixture.scheduler.getEpochMillis());
      }

      assertThat(fixture.postRows(createHeaders("slow", sequence), times)).isEmpty();
      fixture.postHistory(createHeaders("fast", sequence), sequence * 60L, sequence * 60L);
      fixture.scheduler.runFor(100);
    }
  }

  private void deleteProducer(String id) {
    fixture.<IngestStatus>awaitResult(
        fixture.callGateway(
            0,
            (gateway, callback) ->
                gateway.service().deleteProducer(JOB_ID, new ProducerKey(id), callback)));
  }

  @Test
  void keepsHoldWhileIdleGatewayOfProducerCannotReachTheLedger() {
    fixture.postBatch(
        1,
        fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS + 1_000, HISTORY_MILLIS + 2_000));
    fixture.postHistory(null, 41, 42);
    fixture.scheduler.runFor(7_500);
    fixture.getGateway(1).pauseProcess(20_000);
    fixture.scheduler.runFor(10_000);

    assertThat(fixture.postHistory(createHeaders("a", 1), 3, 4)).isEmpty();
    assertThat(fixture.runAndGetSealed(11_500)).isEqualTo(HISTORY_MILLIS + 40_000);
  }

  @Test
  void keepsHoldWhenGatewayFailsJustBeforeProducerTimeout() {
    fixture.postBatch(
        1,
        fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS + 1_000, HISTORY_MILLIS + 2_000));
    fixture.postHistory(null, 41, 42);
    fixture.scheduler.runFor(9_000);
    fixture.getGateway(1).pauseProcess(20_000);
    fixture.scheduler.runFor(10_000);

    assertThat(fixture.postHistory(createHeaders("a", 1), 3, 4)).isEmpty();
  }
}
