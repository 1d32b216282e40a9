package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.JOB_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection.Reason;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.RejectedRecord;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.LedgerCommand.CommitSource;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.entry.TopicIdentity;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.ledger.RejectionTable;
import dev.ridethrough.gateway.rejection.RejectedPage;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A source's rejections are listed and counted exactly if their batch is committed. */
class SourceRejectionsTest {
  private static final long INVALID_TIME_MILLIS = -1;

  private final IngestFixture fixture =
      new IngestFixture(
          1, IngestFixture.planJob("kafka: {topic: input}\n  allowed_lateness: 0s", 10));
  private long nextVersion = 1;

  @BeforeEach
  void openTopic() {
    getSource(0)
        .openTopic(
            TopicRanges.createUnbounded(new TopicIdentity(null, "input"), List.of(0L)),
            Callback.ignoreOutcome());
    fixture.scheduler.runFor(200);
    fixture.awaitResult(sendMessage(0, HISTORY_MILLIS + 11_000));
    fixture.awaitResult(fixture.closeWindows(0, HISTORY_MILLIS + 10_000));
    fixture.scheduler.runFor(500);
  }

  @Test
  void omitsAFutureMessageThatIsAcceptedAfterAKillBeforeTheCommit() {
    long timeMillis = getSource(0).startCycle(null).clockMillis() + 62_000;
    var log = fixture.getGateway(0).getLog();
    runOnRejectedAppend(() -> log.setBlockedRequestPartitions(Topics.getLedger(JOB_ID)::equals));
    var attempt = sendMessage(0, timeMillis);
    assertThat(fixture.scheduler.runUntil(() -> getRejectedEndOffset() == 1, 1_000)).isTrue();
    fixture.getGateway(0).killProcess();
    fixture.scheduler.runFor(5_000);

    assertThat(attempt).isNotDone();
    assertThat(fixture.awaitResult(sendMessage(1, timeMillis)).acceptedCount()).isOne();
    assertThat(fixture.listCountedKeys()).containsExactlyInAnyOrder(0L, 1L);
    assertRejections(1);
  }

  @Test
  void listsAndCountsALateMessageAfterAKillThatFollowsTheCommit() {
    var log = fixture.getGateway(0).getLog();
    // An earlier block could hide a previous entry, without which the gateway sends no commit.
    fixture
        .cluster
        .getBroker()
        .addAppendListener(
            (partition, record) -> {
              if (partition.equals(Topics.getLedger(JOB_ID))
                  && LedgerCodec.decodeRecord(record.value()) instanceof LedgerRecord.Entry entry
                  && entry.commands().stream().anyMatch(CommitSource.class::isInstance)) {
                log.setBlockedReadPartitions(Set.of(partition));
              }
            });
    var attempt = sendMessage(0, HISTORY_MILLIS);
    assertThat(fixture.scheduler.runUntil(() -> getCommittedOffset(1, 0).offset() == 2, 2_000))
        .isTrue();
    fixture.getGateway(0).killProcess();
    fixture.startGateway(0);
    fixture.scheduler.runFor(2_000);

    assertThat(attempt).isNotDone();
    assertRejections(0, Reason.LATE);
    assertRejections(1, Reason.LATE);
    var window = fixture.plan.queries().getFirst().window();
    assertThat(readCounts(1).getLatePanes().findNewestWindow(window).lateRecordCount()).isOne();
  }

  @Test
  void omitsAnIgnoredAttemptBetweenCommitsOfTheSameGateway() {
    fixture.awaitResult(sendMessage(0, INVALID_TIME_MILLIS));
    var log = fixture.getGateway(0).getLog();
    log.setBlockedRequestPartitions(Topics.getRejected(JOB_ID)::equals);
    var attempt = sendMessage(0, HISTORY_MILLIS);
    fixture.scheduler.runFor(500);
    fixture.awaitResult(sendMessage(1, HISTORY_MILLIS));
    log.setBlockedRequestPartitions(_ -> false);
    fixture.scheduler.runFor(2_000);
    fixture.awaitResult(sendMessage(0, INVALID_TIME_MILLIS));
    fixture.awaitResult(sendMessage(0, INVALID_TIME_MILLIS));

    assertThat(attempt).isCompletedExceptionally();
    assertThat(getRejectedEndOffset()).isEqualTo(5);
    assertRejections(1, Reason.INVALID, Reason.LATE, Reason.INVALID, Reason.INVALID);
  }

  @Test
  void listsAMessageOnAGatewayThatHasNotYetReadItsCommit() {
    var log = fixture.getGateway(1).getLog();
    log.setBlockedReadPartitions(Set.of(Topics.getLedger(JOB_ID)));
    fixture.awaitResult(sendMessage(0, INVALID_TIME_MILLIS));
    CompletableFuture<RejectedPage> page = readPage(1);
    fixture.scheduler.runFor(500);
    log.setBlockedReadPartitions(Set.of());

    assertThat(fixture.awaitResult(page).records()).hasSize(1);
  }

  @Test
  void listsAMessageOnceIfTheLogRepeatsItsAppend() {
    fixture.awaitResult(sendMessage(0, INVALID_TIME_MILLIS));
    var partition = fixture.cluster.getBroker().findPartition(Topics.getRejected(JOB_ID));
    LogRecord record = partition.getRecord(0);
    partition.restoreRecord(new LogRecord(1, record.timestampMillis(), record.value()));

    assertRejections(1, Reason.INVALID);
  }

  @Test
  void marksAMessageWithoutALabelAsUnconfirmed() {
    fixture.awaitResult(sendMessage(0, INVALID_TIME_MILLIS));
    // Version 1, no producer, and one entry: message, index, origin, reason and text.
    ByteWriter writer = new ByteWriter().writeByte(1).writeBoolean(false);
    writer.writeBoolean(true).writeString("too early").writeVarLong(0);
    writer.writeBoolean(true).writeString("input-0@1").writeByte(Reason.FUTURE.ordinal());
    fixture
        .cluster
        .getBroker()
        .findPartition(Topics.getRejected(JOB_ID))
        .restoreRecord(new LogRecord(1, 0, writer.writeString("{}").toByteArray()));

    assertThat(fixture.awaitResult(readPage(1)).records())
        .extracting(RejectedRecord::unconfirmed)
        .containsExactly(false, true);
  }

  @Test
  void endsAPageBeforeAnAttemptThatMayStillCommit() {
    fixture.awaitResult(sendMessage(0, INVALID_TIME_MILLIS));
    startBlockedAttempt();
    RejectedPage lastPage = fixture.awaitResult(readPage(1));
    assertThat(lastPage.records()).hasSize(1);
    assertThat(lastPage.nextOffset()).isNull();

    fixture.awaitResult(sendMessage(1, 1, INVALID_TIME_MILLIS));
    RejectedPage firstPage = fixture.awaitResult(readPage(1));
    assertThat(firstPage.records()).hasSize(1);
    CompletableFuture<RejectedPage> secondPage = readPage(1, firstPage.nextOffset());
    fixture.scheduler.runFor(200);
    fixture.getGateway(0).getLog().setBlockedRequestPartitions(_ -> false);

    assertThat(fixture.awaitResult(secondPage).records())
        .extracting(RejectedRecord::reason)
        .containsExactly(Reason.LATE, Reason.INVALID);
  }

  @Test
  void skipsAKilledAttemptOnceItsMessagesAreReadAgain() {
    startBlockedAttempt();
    fixture.getGateway(0).killProcess();
    fixture.awaitResult(sendMessage(1, 1, INVALID_TIME_MILLIS));
    CompletableFuture<RejectedPage> page = readPage(1);
    fixture.scheduler.runFor(500);
    fixture.awaitResult(sendMessage(1, HISTORY_MILLIS));

    assertThat(fixture.awaitResult(page).records())
        .extracting(RejectedRecord::reason)
        .containsExactly(Reason.INVALID, Reason.LATE);
  }

  @Test
  void skipsAKilledAttemptOfAReplacedTopic() {
    startBlockedAttempt();
    fixture.getGateway(0).killProcess();
    fixture.awaitResult(sendMessage(1, 1, INVALID_TIME_MILLIS));
    getSource(1)
        .openTopic(
            TopicRanges.createUnbounded(new TopicIdentity(null, "replacement"), List.of(0L)),
            Callback.ignoreOutcome());

    assertRejections(1, Reason.INVALID);
  }

  @Test
  void skipsAKilledAttemptOfADeletedTopic() {
    startBlockedAttempt();
    fixture.getGateway(0).killProcess();
    fixture.awaitResult(sendMessage(1, 1, INVALID_TIME_MILLIS));
    getSource(1).openTopic(TopicRanges.MISSING, Callback.ignoreOutcome());
    fixture.scheduler.runFor(60_000);
    CompletableFuture<RejectedPage> page = readPage(1);
    fixture.scheduler.runFor(15_000);

    assertThat(page).isCompletedWithValueMatching(value -> value.records().size() == 1);
  }

  /** Adds partition 1. Gateway 0 then lists a late message of partition 0, but cannot commit. */
  private void startBlockedAttempt() {
    getSource(0)
        .openTopic(
            TopicRanges.createUnbounded(new TopicIdentity(null, "input"), List.of(0L, 0L)),
            Callback.ignoreOutcome());
    fixture.scheduler.runFor(500);
    long endOffset = getRejectedEndOffset();
    fixture.getGateway(0).getLog().setBlockedRequestPartitions(Topics.getLedger(JOB_ID)::equals);
    var attempt = sendMessage(0, HISTORY_MILLIS);
    assertThat(fixture.scheduler.runUntil(() -> getRejectedEndOffset() > endOffset, 1_000))
        .isTrue();
    assertThat(attempt).isNotDone();
  }

  private void runOnRejectedAppend(Runnable action) {
    fixture
        .cluster
        .getBroker()
        .addAppendListener(
            (partition, _) -> {
              if (partition.equals(Topics.getRejected(JOB_ID))) {
                action.run();
              }
            });
  }

  private void assertRejections(int gatewayIndex, Reason... expectedReasons) {
    assertThat(fixture.awaitResult(readPage(gatewayIndex)).records())
        .extracting(RejectedRecord::reason)
        .containsExactly(expectedReasons);
    for (RejectionTable.Total total : readCounts(gatewayIndex).listTotals()) {
      assertThat(total.recordCount())
          .as("recordCount of reason=%s", total.reason())
          .isEqualTo(Collections.frequency(List.of(expectedReasons), total.reason()));
    }
  }

  private CompletableFuture<RejectedPage> readPage(int gatewayIndex) {
    return readPage(gatewayIndex, 0);
  }

  private CompletableFuture<RejectedPage> readPage(int gatewayIndex, long startOffset) {
    return fixture.callGateway(
        gatewayIndex,
        (gateway, callback) -> gateway.service().readRejectedPage(JOB_ID, startOffset, callback));
  }

  private RejectionTable readCounts(int gatewayIndex) {
    return fixture.awaitResult(
        fixture.callGateway(
            gatewayIndex,
            (gateway, callback) -> gateway.service().readRejections(JOB_ID, callback)));
  }

  /** Sends the message at the gateway's committed offset, with its offset as the key. */
  private CompletableFuture<IngestReply> sendMessage(int gatewayIndex, long timeMillis) {
    return sendMessage(gatewayIndex, 0, timeMillis);
  }

  private CompletableFuture<IngestReply> sendMessage(
      int gatewayIndex, int partitionIndex, long timeMillis) {
    CommittedSourceOffset previous = getCommittedOffset(gatewayIndex, partitionIndex);
    var next = new CommittedSourceOffset(nextVersion++, previous.offset() + 1, null, 0);
    var steps = List.of(new SourceAdvance.Step(partitionIndex, previous.version(), next));
    var request =
        new BatchRequest(null, next.version(), null, new SourceAdvance("input", null, steps));
    RowBatch rows =
        RowBatch.fromRows(fixture.plan, List.of(List.of(previous.offset(), timeMillis)));
    return fixture.callGateway(
        gatewayIndex,
        (gateway, callback) -> gateway.service().ingestBatch(JOB_ID, request, rows, callback));
  }

  private long getRejectedEndOffset() {
    return fixture
        .cluster
        .getBroker()
        .findPartition(Topics.getRejected(JOB_ID))
        .getOffsetRange()
        .endOffset();
  }

  private CommittedSourceOffset getCommittedOffset(int gatewayIndex, int partitionIndex) {
    return getSource(gatewayIndex)
        .startCycle(null)
        .partitions()
        .get(partitionIndex)
        .committedOffset();
  }

  private SourceIngest getSource(int gatewayIndex) {
    return fixture.getGateway(gatewayIndex).getAgent().service().findSource(JOB_ID).orElseThrow();
  }
}
