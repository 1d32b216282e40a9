package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.LatePanes;
import dev.ridethrough.gateway.batch.RejectedRecord;
import dev.ridethrough.gateway.ledger.RejectionTable;
import dev.ridethrough.gateway.rejection.RejectedPage;
import dev.ridethrough.simulator.LinkConditions;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The ledger's counts of rejected records. Totals are in the order late, future, invalid. */
class RejectionCountTest {
  @Test
  void countsEachReasonAndEachWindowOnEveryGateway() {
    IngestFixture fixture = createFixture();
    long futureMillis = fixture.scheduler.getEpochMillis() + 3_600_000;

    fixture.postRows(null, HISTORY_MILLIS, HISTORY_MILLIS + 35_000, futureMillis, -1, -2);
    fixture.postHistory(null, 9, 25);
    fixture.scheduler.runFor(200);

    for (int gatewayIndex : List.of(0, 1)) {
      assertThat(listTotals(fixture, gatewayIndex)).containsExactly(3L, 1L, 2L);
      assertThat(listLateCounts(fixture, gatewayIndex, 0)).containsExactly(2L, 1L);
      // The 60-second window is still open, but omits these records too.
      assertThat(listLateCounts(fixture, gatewayIndex, 1)).containsExactly(3L);
    }
  }

  @Test
  void listsNoFutureRecordOfAFailedAnonymousAttempt() {
    IngestFixture fixture = new IngestFixture();
    long timeMillis = fixture.scheduler.getEpochMillis() + 62_000;
    IngestFixture.Batch batch = fixture.createBatch(null, HISTORY_MILLIS, timeMillis);

    assertThat(listRejectionsAfterRetry(fixture, batch, batch)).isEmpty();
  }

  @Test
  void listsNoInvalidRecordOfAFailedAttemptThatAnUpdateHasMadeValid() {
    IngestFixture fixture = new IngestFixture();
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("p", 0), HISTORY_MILLIS, -1);
    var retry =
        new IngestFixture.Batch(
            batch.producer(), batch.firstKey(), List.of(HISTORY_MILLIS, HISTORY_MILLIS));

    assertThat(listRejectionsAfterRetry(fixture, batch, retry)).isEmpty();
  }

  /** Kills the gateway of the first attempt between its appends and its commit. */
  private static List<RejectedRecord> listRejectionsAfterRetry(
      IngestFixture fixture, IngestFixture.Batch batch, IngestFixture.Batch retry) {
    var log = fixture.getGateway(0).getLog();
    LogPartition ledger = Topics.getLedger(IngestFixture.JOB_ID);
    fixture
        .cluster
        .getBroker()
        .addAppendListener(
            (partition, _) -> {
              if (!partition.equals(ledger) && !partition.equals(Topics.CONTROL)) {
                log.setBlockedRequestPartitions(ledger::equals);
              }
            });
    var attempt = fixture.sendBatch(0, batch);
    fixture.scheduler.runFor(500);
    fixture.getGateway(0).killProcess();
    fixture.scheduler.runFor(5_000);
    if (attempt.isDone() || fixture.postBatch(1, retry).acceptedCount() != 2) {
      throw new IllegalStateException("the retry is not the first commit of both rows");
    }
    return fixture
        .<RejectedPage>awaitResult(
            fixture.callGateway(
                1,
                (gateway, callback) ->
                    gateway.service().readRejectedPage(IngestFixture.JOB_ID, 0, callback)))
        .records();
  }

  @Test
  void countsConcurrentAttemptsOnce() {
    IngestFixture fixture = createFixture();
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("p", 0), HISTORY_MILLIS, -1);

    List.of(fixture.sendBatch(0, batch), fixture.sendBatch(0, batch), fixture.sendBatch(1, batch))
        .forEach(fixture::awaitResult);
    fixture.scheduler.runFor(200);

    assertThat(listTotals(fixture, 0)).containsExactly(1L, 0L, 1L);
  }

  @Test
  void countsARetryOnceAfterThousandsOfOtherBatches() {
    IngestFixture fixture = createFixture();
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("p", 0), HISTORY_MILLIS);
    fixture.postBatch(0, batch);
    List<CompletableFuture<IngestReply>> replies =
        LongStream.rangeClosed(1, 5_000)
            .mapToObj(sequence -> fixture.createBatch(createHeaders("p", sequence), -1))
            .map(otherBatch -> fixture.sendBatch(0, otherBatch))
            .toList();
    replies.forEach(fixture::awaitResult);

    fixture.postBatch(1, batch);

    assertThat(listTotals(fixture, 1)).containsExactly(1L, 0L, 5_000L);
  }

  @Test
  void countsARetryOnceIfTheFirstCountArrivesAfterThousandsOfOthers() {
    IngestFixture fixture = createFixture();
    var log = fixture.getGateway(0).getLog();
    LogPartition ledger = Topics.getLedger(IngestFixture.JOB_ID);
    IngestFixture.Batch batch = fixture.createBatch(createHeaders("p", 0), HISTORY_MILLIS);
    AtomicBoolean isCut = new AtomicBoolean(true);
    AtomicBoolean isListed = new AtomicBoolean();
    fixture
        .cluster
        .getBroker()
        .addAppendListener(
            (partition, _) -> {
              // The commit follows the rejected list, and the count follows the commit.
              if (partition.equals(Topics.getRejected(IngestFixture.JOB_ID))) {
                isListed.set(true);
              } else if (partition.equals(ledger) && isListed.get()) {
                log.setBlockedRequestPartitions(each -> each.equals(ledger) && isCut.get());
              }
            });
    var attempt = fixture.sendBatch(0, batch);
    fixture.scheduler.runFor(500);
    assertThat(attempt).isNotDone();
    fixture.postBatch(1, batch);
    LongStream.rangeClosed(1, 5_000)
        .mapToObj(sequence -> fixture.createBatch(createHeaders("p", sequence), -1))
        .map(otherBatch -> fixture.sendBatch(1, otherBatch))
        .toList()
        .forEach(fixture::awaitResult);

    isCut.set(false);
    fixture.scheduler.runFor(20_000);

    assertThat(listTotals(fixture, 1)).containsExactly(1L, 0L, 5_000L);
  }

  @Test
  void splitsCountsThatExceedOneLedgerRecord() {
    IngestFixture fixture = createFixture();
    long[] timesMillis = LongStream.range(0, 10_000).map(index -> index * 10_000_000).toArray();

    // Each count takes 43 kB.
    LongStream.range(0, 80)
        .mapToObj(_ -> fixture.sendBatch(0, fixture.createBatch(null, timesMillis)))
        .toList()
        .forEach(fixture::awaitResult);

    assertThat(listTotals(fixture, 0)).containsExactly(800_000L, 0L, 0L);
    assertThat(getRejections(fixture, 0).getLatePanes().findRetentionStart()).isNotNull();
  }

  @Test
  void restoresTheCountsFromASnapshot() {
    IngestFixture fixture = createFixture();
    fixture.postHistory(createHeaders("p", 0), 1, 2, 11);
    List<RejectionTable.Total> expectedTotals = getRejections(fixture, 0).listTotals();
    var ledger = fixture.cluster.getBroker().findPartition(Topics.getLedger(IngestFixture.JOB_ID));
    long endOffset = ledger.getOffsetRange().endOffset();
    for (int step = 0; step < 1_000; step++) {
      fixture.postHeartbeat("p", HISTORY_MILLIS + 30_000);
      fixture.scheduler.runFor(900);
    }
    assertThat(ledger.getOffsetRange().startOffset()).isGreaterThan(endOffset);

    restartGateway(fixture, 0);
    fixture.scheduler.runFor(5_000);

    assertThat(getRejections(fixture, 0).listTotals()).isEqualTo(expectedTotals);
    assertThat(listLateCounts(fixture, 0, 0)).containsExactly(2L, 1L);
  }

  @Test
  void showsARefusalOnEveryGateway() {
    IngestFixture fixture = createFixture();
    fixture.getGateway(0).getAgent().service().setResultRefusal(IngestFixture.JOB_ID, "at limit");

    var reply = fixture.sendBatch(0, fixture.createBatch(null, HISTORY_MILLIS + 35_000));
    fixture.scheduler.runFor(500);

    assertThat(reply).isCompletedExceptionally();
    assertThat(getRejections(fixture, 1).findLastRefusal().message()).isEqualTo("at limit");
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("ingest.seedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void countsTheLateRecordsOfTheFinalResponsesUnderFaults(long seed) {
    IngestFixture fixture = new IngestFixture(seed, IngestFixture.planJob("", 2));
    SplittableRandom random = fixture.scheduler.getRandom();
    fixture.cluster.getBroker().setConditions(new LinkConditions(0.03, 0.05, 0.03, 6_000));
    List<IngestFixture.Batch> batches = new ArrayList<>();
    for (int sequence = 0; sequence < 200; sequence++) {
      long nowMillis = fixture.scheduler.getEpochMillis();
      long[] timesMillis = random.longs(4, nowMillis - 4_000, nowMillis).toArray();
      batches.add(fixture.createBatch(createHeaders("p", sequence), timesMillis));
      for (int index : List.of(sequence, Math.max(0, sequence - random.nextInt(10)))) {
        var _ = fixture.sendBatch(random.nextInt(2), batches.get(index));
      }
      switch (random.nextInt(40)) {
        case 0 -> restartGateway(fixture, random.nextInt(2));
        case 1 -> fixture.getGateway(random.nextInt(2)).pauseProcess(random.nextLong(100, 8_000));
        default -> {
          var _ = fixture.closeWindows(random.nextInt(2), nowMillis - 1_000);
        }
      }
      fixture.scheduler.runFor(random.nextLong(200));
    }
    fixture.cluster.getBroker().setConditions(LinkConditions.HEALTHY);
    fixture.scheduler.runFor(20_000);

    long expectedCount =
        batches.stream().mapToLong(batch -> fixture.postBatch(0, batch).rejections().size()).sum();
    fixture.scheduler.runFor(200);

    assertThat(expectedCount).isPositive();
    for (int gatewayIndex : List.of(0, 1)) {
      assertThat(listTotals(fixture, gatewayIndex)).containsExactly(expectedCount, 0L, 0L);
      assertThat(listLateCounts(fixture, gatewayIndex, 0).stream().reduce(0L, Long::sum))
          .isEqualTo(expectedCount);
    }
  }

  /** Returns a job with 10- and 60-second windows, of which the first 30 seconds have closed. */
  private static IngestFixture createFixture() {
    IngestFixture fixture = new IngestFixture(1, IngestFixture.planJob("", 10, 60));
    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS + 30_000));
    fixture.scheduler.runFor(200);
    return fixture;
  }

  private static void restartGateway(IngestFixture fixture, int gatewayIndex) {
    fixture.getGateway(gatewayIndex).cutPower();
    fixture.startGateway(gatewayIndex);
  }

  private static RejectionTable getRejections(IngestFixture fixture, int gatewayIndex) {
    return fixture
        .getGateway(gatewayIndex)
        .getAgent()
        .service()
        .findRejections(IngestFixture.JOB_ID)
        .orElseThrow();
  }

  private static List<Long> listTotals(IngestFixture fixture, int gatewayIndex) {
    return getRejections(fixture, gatewayIndex).listTotals().stream()
        .map(RejectionTable.Total::recordCount)
        .toList();
  }

  private static List<Long> listLateCounts(
      IngestFixture fixture, int gatewayIndex, int queryIndex) {
    return getRejections(fixture, gatewayIndex)
        .getLatePanes()
        .listWindows(fixture.plan.queries().get(queryIndex).window(), 0, Long.MAX_VALUE, 1_000)
        .stream()
        .map(LatePanes.Window::lateRecordCount)
        .toList();
  }

  @Test
  void readsCountOfCompletedBatchOnGatewayThatIsBehind() {
    IngestFixture fixture = createFixture();
    fixture.getGateway(1).pauseProcess(2_000);
    fixture.postHistory(null, 1);

    CompletableFuture<Long> lateCount =
        fixture.callGateway(
            1,
            (gateway, callback) ->
                gateway
                    .service()
                    .readRejections(
                        IngestFixture.JOB_ID,
                        Callback.of(
                            table ->
                                callback.handleSuccess(table.listTotals().getFirst().recordCount()),
                            callback::handleFailure)));

    assertThat(listTotals(fixture, 1)).containsExactly(0L, 0L, 0L);
    assertThat(fixture.awaitResult(lateCount)).isEqualTo(1);
  }
}
