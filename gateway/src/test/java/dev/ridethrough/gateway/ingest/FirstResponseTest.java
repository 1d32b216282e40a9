package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.ingest.IngestFixture.Batch;
import dev.ridethrough.gateway.rejection.RejectedPage;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first commit of a batch decides its response. A negative event time makes a row invalid. */
class FirstResponseTest {
  private final IngestFixture fixture = new IngestFixture();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsFirstResponseWhenParseChanges(boolean isFirstValid) {
    Batch valid = fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS, HISTORY_MILLIS);
    Batch invalid = replaceTimes(valid, HISTORY_MILLIS, -1L);

    IngestReply reply = fixture.postBatch(0, isFirstValid ? valid : invalid);

    assertThat(fixture.postBatch(0, isFirstValid ? invalid : valid)).isEqualTo(reply);
    assertThat(fixture.listCountedKeys()).hasSize(reply.acceptedCount());
  }

  @Test
  void refusesRepeatThatCannotTellWhichRowsWereLate() {
    fixture.postHistory(null, 11, 12);
    Batch batch =
        fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS, HISTORY_MILLIS + 13_000);
    IngestReply reply = fixture.postBatch(0, batch);

    assertThat(reply.acceptedCount()).isEqualTo(1);
    assertUnavailable(replaceTimes(batch, -1L, -1L));
  }

  @Test
  void refusesRepeatWithAnotherRowCount() {
    Batch batch = fixture.createBatch(createHeaders("a", 0), -1);
    fixture.postBatch(0, batch);

    assertUnavailable(replaceTimes(batch, HISTORY_MILLIS, HISTORY_MILLIS));
    assertThat(fixture.listCountedKeys()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "0,true", "1,true"})
  void givesConcurrentAttemptsOneResponse(int slowIndex, boolean differsInValidity) {
    long nowMillis = fixture.scheduler.getEpochMillis();
    Batch batch =
        differsInValidity
            ? fixture.createBatch(createHeaders("a", 0), nowMillis + 20_000, nowMillis + 25_000)
            : fixture.createBatch(
                createHeaders("a", 0), nowMillis + 20_000, nowMillis + 61_000, nowMillis + 90_000);
    Runnable endOutage = fixture.cluster.getBroker().addOutage(p -> p.topic().endsWith("input"));
    CompletableFuture<IngestReply> first =
        fixture.sendBatch(
            0, differsInValidity ? replaceTimes(batch, nowMillis + 20_000, -1L) : batch);
    fixture.scheduler.runFor(2_000);
    List<CompletableFuture<IngestReply>> attempts = List.of(first, fixture.sendBatch(1, batch));
    fixture.scheduler.runFor(300);
    fixture.getGateway(slowIndex).pauseProcess(1_000);
    endOutage.run();
    fixture.scheduler.runFor(3_000);

    IngestReply reply = fixture.awaitResult(attempts.get(1 - slowIndex));
    CompletableFuture<IngestReply> slowAttempt = attempts.get(slowIndex);
    if (!differsInValidity || !slowAttempt.isCompletedExceptionally()) {
      assertThat(fixture.awaitResult(slowAttempt)).isEqualTo(reply);
    }
    assertThat(fixture.postBatch(slowIndex, batch)).isEqualTo(reply);
    fixture.scheduler.runFor(120_000);
    assertThat(fixture.listCountedKeys()).hasSize(reply.acceptedCount());
  }

  private void assertUnavailable(Batch batch) {
    CompletableFuture<IngestReply> repeat = fixture.sendBatch(0, batch);
    fixture.scheduler.runFor(1_000);
    assertThat(repeat).isCompletedExceptionally();
    assertThat(repeat.exceptionNow())
        .isInstanceOf(IngestRefusedException.class)
        .hasMessageContaining("new sequence");
  }

  /** Returns another parse of the same body. */
  private static Batch replaceTimes(Batch batch, Long... times) {
    return new Batch(batch.producer(), batch.firstKey(), List.of(times));
  }

  @Test
  void listsRejectionOfConcurrentAttemptsOnce() {
    Batch batch = fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS, -1);
    Runnable endOutage = fixture.cluster.getBroker().addOutage(p -> p.topic().endsWith("input"));
    var attempts = List.of(fixture.sendBatch(0, batch), fixture.sendBatch(1, batch));
    fixture.scheduler.runFor(500);
    endOutage.run();
    attempts.forEach(fixture::awaitResult);

    RejectedPage page =
        fixture.awaitResult(
            fixture.callGateway(
                0,
                (gateway, callback) ->
                    gateway.service().readRejectedPage(IngestFixture.JOB_ID, 0, callback)));

    assertThat(page.records()).hasSize(1);
    RejectedPage laterPage =
        fixture.awaitResult(
            fixture.callGateway(
                1,
                (gateway, callback) ->
                    gateway.service().readRejectedPage(IngestFixture.JOB_ID, 1, callback)));
    assertThat(laterPage.records()).isEmpty();
  }

  @Test
  void restoresResponseOffTheEventLoop() {
    Batch batch = fixture.createBatch(createHeaders("a", 0), -1);
    IngestReply reply = fixture.postBatch(0, batch);
    long previousTaskCount = fixture.getGateway(0).getBackgroundTaskCount();

    assertThat(fixture.postBatch(0, replaceTimes(batch, HISTORY_MILLIS))).isEqualTo(reply);
    assertThat(fixture.getGateway(0).getBackgroundTaskCount()).isEqualTo(previousTaskCount + 1);
  }

  @Test
  void restoresResponseWithManyRejectionsWithinOneSecond() {
    fixture.postHistory(null, 11, 12);
    long[] times = new long[100_000];
    Arrays.fill(times, HISTORY_MILLIS);
    times[0] = -1;
    Batch batch = fixture.createBatch(createHeaders("a", 0), times);
    IngestReply reply = fixture.postBatch(0, batch);
    Long[] validTimes = batch.times().toArray(Long[]::new);
    validTimes[0] = HISTORY_MILLIS + 13_000;
    long startMillis = fixture.scheduler.getEpochMillis();

    assertThat(reply.rejections()).hasSize(times.length);
    assertThat(fixture.postBatch(0, replaceTimes(batch, validTimes))).isEqualTo(reply);
    assertThat(fixture.scheduler.getEpochMillis() - startMillis).isLessThan(1_000);
  }
}
