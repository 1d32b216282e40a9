package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.core.block.Rejection.Reason.LATE;
import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.RejectedRecord;
import dev.ridethrough.gateway.rejection.RejectedPage;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Batches that are repeated after the 10 minutes for which every response is kept. */
class ExpiredResponseTest {
  private static final long OPEN_MILLIS = HISTORY_MILLIS + 3_601_000;

  private IngestFixture fixture = new IngestFixture();

  @Test
  void repeatsResponseOfCountedBatchAfterItsWindowHasClosed() {
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("file-a", 0), HISTORY_MILLIS);
    IngestReply firstReply = fixture.postBatch(0, batch);
    closeFirstHour();
    expireResponses();

    assertThat(fixture.postBatch(0, batch)).isEqualTo(firstReply);
  }

  @Test
  void repeatsPartlyLateResponseOnGatewayThatStartsFromSnapshot() {
    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS + 10_000));
    IngestFixture.Batch batch =
        fixture.createBatch(
            createHeaders("a", 0), HISTORY_MILLIS, HISTORY_MILLIS + 10_000, OPEN_MILLIS);
    IngestReply firstReply = fixture.postBatch(0, batch);
    closeFirstHour();
    expireResponses();
    startGatewayFromSnapshot();

    assertThat(firstReply.acceptedCount()).isEqualTo(2);
    assertThat(fixture.postBatch(2, batch)).isEqualTo(firstReply);
    assertThat(fixture.listCountedKeys()).doesNotContain(batch.firstKey()).doesNotHaveDuplicates();
    assertThat(fixture.postHistory(createHeaders("a", 0), 1)).containsExactly(LATE);
  }

  @Test
  void countsBatchOfOpenWindowOnceAfterItsResponseHasExpired() {
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("file-a", 0), OPEN_MILLIS);
    IngestReply firstReply = fixture.postBatch(0, batch);
    closeFirstHour();
    sendLaterBatches();
    expireResponses();

    assertThat(fixture.postBatch(1, batch)).isEqualTo(firstReply);
    assertThat(fixture.listCountedKeys()).containsOnlyOnce(batch.firstKey());
  }

  @Test
  void reportsCountedRowOfFinalWindowAsUnconfirmedOnceItsResponseHasExpired() {
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("a", 5), HISTORY_MILLIS + 1_000);
    fixture.postBatch(0, batch);
    closeFirstHour();
    sendLaterBatches();
    expireResponses();
    startGatewayFromSnapshot();

    for (int gatewayIndex : List.of(2, 0, 0)) {
      IngestReply reply = fixture.postBatch(gatewayIndex, batch);
      assertThat(reply.rejections()).extracting(Rejection::reason).containsExactly(LATE);
      assertThat(reply.isUnconfirmed()).isTrue();
    }
    for (IngestFixture.Batch newBatch :
        List.of(
            fixture.createBatch(createHeaders("a", 6), HISTORY_MILLIS),
            fixture.createBatch(createHeaders("b", 5), HISTORY_MILLIS),
            fixture.createBatch(createHeaders("a", 5), HISTORY_MILLIS + 2_000))) {
      assertThat(fixture.postBatch(2, newBatch).isUnconfirmed()).isFalse();
    }
    assertThat(fixture.listCountedKeys()).containsOnlyOnce(batch.firstKey());
  }

  @Test
  void repeatsResponseUntilTheLastWindowOfItsBatchHasClosed() {
    fixture =
        new IngestFixture(
            1,
            JobPlanner.planJob(
                IngestFixture.formatJobFile("", 10, 20).replace("'20' SECOND", "'1' DAY"),
                new ClusterSize(3, 3)));
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS);
    IngestReply firstReply = fixture.postBatch(0, batch);
    closeFirstHour();
    sendLaterBatches();
    expireResponses();
    startGatewayFromSnapshot();

    assertThat(fixture.postBatch(2, batch)).isEqualTo(firstReply);
    assertThat(fixture.listCountedKeys()).containsOnlyOnce(batch.firstKey());
  }

  @Test
  void trimsLedgerWithinLatenessAndStillRecognizesRepeat() {
    fixture = new IngestFixture(1, IngestFixture.planJob("allowed_lateness: 24h", 10));
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS);
    IngestReply firstReply = fixture.postBatch(0, batch);
    closeFirstHour();
    sendLaterBatches();
    expireResponses();
    startGatewayFromSnapshot();

    assertThat(fixture.postBatch(2, batch)).isEqualTo(firstReply);
    assertThat(fixture.listCountedKeys()).containsOnlyOnce(batch.firstKey());
  }

  @Test
  void refusesRepeatOfExpiredBatchThatAnUpdateWouldAdmitAsLate() {
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("a", 0), OPEN_MILLIS);
    fixture.postBatch(0, batch);
    sendLaterBatches();
    expireResponses();
    JobUpdate update =
        new JobUpdate(
            "",
            IngestFixture.planJob("allowed_lateness: 24h", 10),
            List.of(),
            List.of(),
            List.of(),
            InputEpoch.CURRENT_PARSER_VERSION);
    fixture.<UpdateOutcome>awaitResult(
        fixture.callGateway(
            0,
            (gateway, callback) ->
                gateway.service().updatePlan(IngestFixture.JOB_ID, update, 0, 0, callback)));
    fixture.awaitResult(fixture.closeWindows(0, OPEN_MILLIS + 20_000));

    assertThatThrownBy(() -> fixture.postBatch(0, batch))
        .hasCauseInstanceOf(IngestRefusedException.class);
    assertThat(fixture.postHistory(createHeaders("a", 1), 3_601)).isEmpty();
  }

  @Test
  void refusesOnlyPossibleRepeatsOfEvictedBatch() {
    fixture = new IngestFixture(1, IngestFixture.planJob("allowed_lateness: 24h", 10));
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS);
    IngestReply firstReply = fixture.postBatch(0, batch);
    closeFirstHour();
    sendLaterBatches();
    expireResponses();
    MemoryPool pool = fixture.getGateway(0).getMemoryPool();
    long capacityBytes = pool.getCapacityBytes();
    pool.setCapacityBytes(1);
    fixture.scheduler.runFor(2_000);
    pool.setCapacityBytes(capacityBytes);

    assertThat(fixture.postHistory(createHeaders("a", 1), 0)).isEmpty();
    assertThat(fixture.postHistory(createHeaders("a", 0), 0, 3_601, 3_601)).isEmpty();
    assertThatThrownBy(() -> fixture.postBatch(0, batch))
        .hasCauseInstanceOf(IngestRefusedException.class)
        .hasMessageContaining("unused Producer-Id");
    assertThat(fixture.postBatch(1, batch)).isEqualTo(firstReply);
    assertThat(fixture.listCountedKeys()).containsOnlyOnce(batch.firstKey());
  }

  @Test
  void keepsResponseWithInvalidRowWhileItsWindowIsOpen() {
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("a", 0), OPEN_MILLIS, -1);
    IngestReply firstReply = fixture.postBatch(0, batch);
    closeFirstHour();
    sendLaterBatches();
    expireResponses();
    startGatewayFromSnapshot();
    // The same body, as it is parsed once the query that rejected a row has been discarded.
    IngestFixture.Batch repeat =
        new IngestFixture.Batch(
            batch.producer(), batch.firstKey(), List.of(OPEN_MILLIS, OPEN_MILLIS));

    assertThat(fixture.postBatch(2, repeat)).isEqualTo(firstReply);
    assertThat(fixture.listCountedKeys())
        .containsOnlyOnce(batch.firstKey())
        .doesNotContain(batch.firstKey() + 1);
  }

  @Test
  void respondsToNewBodiesOfRestartedProducerWhoseResponsesAreForgotten() {
    for (int sequence = 0; sequence < 5; sequence++) {
      fixture.postHistory(createHeaders("a", sequence), 2);
    }
    closeFirstHour();
    sendLaterBatches();
    expireResponses();

    assertThat(fixture.postHistory(createHeaders("a", 1), 1)).containsExactly(LATE);
    assertThat(fixture.postHistory(createHeaders("a", 0), 1)).containsExactly(LATE);
    assertThat(fixture.postHistory(createHeaders("a", 2), 3_601)).isEmpty();
    assertThat(fixture.getStatus(0).producers())
        .extracting(IngestStatus.Producer::id, IngestStatus.Producer::nextSequence)
        .containsExactly(tuple("a", 3L));
  }

  @Test
  void repeatsOldResponseOfBatchThatSpansClosedAndOpenWindows() {
    IngestFixture.Batch batch =
        fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS, OPEN_MILLIS);
    IngestReply firstReply = fixture.postBatch(0, batch);
    closeFirstHour();
    sendLaterBatches();
    expireResponses();

    assertThat(fixture.postBatch(0, batch)).isEqualTo(firstReply);
  }

  @Test
  void countsRejectionOfForgottenBatchOnce() {
    closeFirstHour();
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("a", 0), HISTORY_MILLIS);
    fixture.postBatch(0, batch);
    IngestFixture.Batch invalid = fixture.createBatch(createHeaders("a", 1), -1);
    fixture.postBatch(0, invalid);
    IntStream.range(0, 4_096)
        .mapToObj(sequence -> fixture.createBatch(createHeaders("other", sequence), -1))
        .map(invalidBatch -> fixture.sendBatch(0, invalidBatch))
        .toList()
        .forEach(fixture::awaitResult);
    expireResponses();

    fixture.postBatch(0, batch);

    var rejections =
        fixture.getGateway(0).getAgent().service().findRejections(IngestFixture.JOB_ID);
    assertThat(rejections.orElseThrow().listTotals().getFirst().recordCount())
        .as("late records")
        .isOne();
    assertThat(rejections.orElseThrow().listTotals().getFirst().unconfirmedCount()).isOne();
    assertThat(
            rejections
                .orElseThrow()
                .getLatePanes()
                .findNewestWindow(fixture.plan.queries().getFirst().window())
                .lateRecordCount())
        .isOne();
    RejectedPage page =
        fixture.awaitResult(
            fixture.callGateway(
                0,
                (gateway, callback) ->
                    gateway.service().readRejectedPage(IngestFixture.JOB_ID, 4_097, callback)));
    assertThat(page.records()).extracting(RejectedRecord::unconfirmed).containsExactly(false, true);
    fixture.postBatch(0, invalid);
    assertThat(rejections.orElseThrow().listTotals().getLast().recordCount()).isEqualTo(4_097);
  }

  private void closeFirstHour() {
    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS + 3_600_000));
  }

  private void sendLaterBatches() {
    IntStream.range(0, 4_096)
        .mapToObj(sequence -> fixture.createBatch(createHeaders("other", sequence), OPEN_MILLIS))
        .map(batch -> fixture.sendBatch(0, batch))
        .toList()
        .forEach(fixture::awaitResult);
  }

  private void expireResponses() {
    // Only the time in which the ledger takes entries counts towards the 10 minutes.
    for (int step = 0; step < 1_600; step++) {
      fixture.postHistory(null, 3_601);
      fixture.scheduler.runFor(500);
    }
  }

  private void startGatewayFromSnapshot() {
    var ledger = fixture.cluster.getBroker().findPartition(Topics.getLedger(IngestFixture.JOB_ID));
    assertThat(ledger.getOffsetRange().startOffset()).isPositive();
    fixture.startGateway(2);
    fixture.scheduler.runFor(2_000);
  }
}
