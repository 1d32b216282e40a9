package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.gateway.ingest.IngestFixture.JOB_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.entry.SourceReport.EventTimes;
import dev.ridethrough.gateway.entry.SourceReport.IdleTime;
import dev.ridethrough.gateway.entry.SourceReport.WritePattern;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import dev.ridethrough.gateway.entry.TopicIdentity;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.rejection.RejectedPage;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The effect of a reader's reports on a job. */
class SourceIngestTest {
  private IngestFixture fixture;

  private void openTopic(String sourceSettings) {
    fixture = new IngestFixture(1, IngestFixture.planJob(sourceSettings, 10, 30));
    long stopOffset = sourceSettings.contains("end:") ? 2 : TopicRanges.UNBOUNDED_OFFSET;
    var range = new TopicRanges.Range(0, stopOffset);
    getSource()
        .openTopic(
            new TopicRanges(new TopicIdentity(null, "input"), List.of(range, range)),
            Callback.ignoreOutcome());
    fixture.scheduler.runFor(200);
  }

  @Test
  void finalizesTheLastWindowOfARemovedQueryAtTheEnd() {
    String settings = "kafka: {topic: input, end: latest}";
    openTopic(settings);
    commitMessage(0, 1);
    commitMessage(1, 2);
    JobUpdate update =
        UpdatePlanner.planUpdate(
            IngestFixture.formatJobFile(settings, 10, 30),
            fixture.plan,
            IngestFixture.formatJobFile(settings, 10),
            Set.of());
    fixture.<UpdateOutcome>awaitResult(
        fixture.callGateway(
            0,
            (gateway, callback) -> gateway.service().updatePlan(JOB_ID, update, 0, 0, callback)));
    fixture.scheduler.runFor(1_000);

    commitMessage(0, 3);
    commitMessage(1, 4);
    fixture.scheduler.runFor(2_000);

    assertThat(fixture.getStatus(0).lateUntil().toEpochMilli()).isEqualTo(HISTORY_MILLIS + 30_000);
  }

  @Test
  void keepsTheLastWindowsOfAPausedBackfillOpenByDefault() {
    openTopic("kafka: {topic: input}");
    fixture.postHistory(null, 1, 12, 12);
    IdleTime clock = new IdleTime(getSource().startCycle(null).clockMillis(), true);
    submitReport(0, 12, clock);
    submitReport(1, 12, clock);

    assertThat(fixture.runAndGetSealed(2_000)).isEqualTo(HISTORY_MILLIS + 10_000);
    assertThat(fixture.getStatus(0).kafkaSource().holdReason()).isEqualTo(HoldReason.TOPIC_SILENT);
    assertThat(fixture.postHistory(null, 13, 25)).isEmpty();
  }

  @Test
  void finalizesAllWindowsOnceEveryPartitionIsAtItsStopOffset() {
    openTopic("kafka: {topic: input, end: latest}");
    commitMessage(0, 1);
    commitMessage(0, 12);
    commitMessage(1, 2);
    assertThat(fixture.runAndGetSealed(2_000)).isZero();
    assertThat(fixture.getStatus(0).kafkaSource().ended()).isFalse();

    commitMessage(1, 3);
    fixture.scheduler.runFor(2_000);

    IngestStatus status = fixture.getStatus(0);
    assertThat(status.lateUntil().toEpochMilli()).isEqualTo(HISTORY_MILLIS + 30_000);
    assertThat(status.kafkaSource().ended()).isTrue();
    assertThat(status.holdingProducer()).isNull();
  }

  @Test
  void closesTheWindowsOfADeclaredBackfillOnlyByItsTopic() {
    openTopic("kafka: {topic: input}\n  mode: backfill");
    IdleTime clock = new IdleTime(getSource().startCycle(null).clockMillis(), true);
    submitReport(0, 12, clock);
    submitReport(1, 0, clock);
    fixture.postHistory(null, 500, 500, 500, 500);

    assertThat(fixture.runAndGetSealed(15_000)).isEqualTo(HISTORY_MILLIS + 10_000);
    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.BACKFILL);
  }

  @Test
  void holdsTheWindowsOfADeclaredLiveJobForItsTopic() {
    openTopic("kafka: {topic: input}\n  mode: live");
    assertThat(fixture.runAndGetSealed(15_000)).isZero();
    submitReport(0, 12, null);
    submitReport(1, 25, null);

    assertThat(fixture.runAndGetSealed(2_000)).isEqualTo(HISTORY_MILLIS + 10_000);
    assertThat(getSource().startCycle(null).isLive()).isTrue();
  }

  @Test
  void closesTheLastWindowsOfABackfillOnceItsTopicIsIdle() {
    openTopic("kafka: {topic: input, idle_timeout: 5s}");
    fixture.postHistory(null, 1, 12, 12);
    submitReport(0, 12, null);
    submitReport(1, 12, null);
    assertThat(fixture.runAndGetSealed(2_000)).isEqualTo(HISTORY_MILLIS + 10_000);

    IdleTime clock = new IdleTime(getSource().startCycle(null).clockMillis(), true);
    submitReport(0, 12, clock);
    submitReport(1, 12, clock);
    assertThat(fixture.runAndGetSealed(2_000)).isEqualTo(HISTORY_MILLIS + 30_000);
    assertThat(fixture.postHistory(null, 31)).isEmpty();
  }

  @Test
  void readsTheSlowestPartitionBeyondTheLimitOfTheLogUntilThatHasDoubled() {
    openTopic("kafka: {topic: input}\n  max_log_size: 64MiB\n  log_partitions: 1");
    fixture.postHistory(null, 1, 500, 500);
    submitReport(0, 0, null);
    submitReport(1, 500, null);
    SourceProgress progress = addLimitToLog();
    assertThat(progress.isLogNearLimit()).isTrue();
    assertThat(progress.isPaused()).isFalse();
    assertThat(addLimitToLog().isPaused()).isTrue();
  }

  @Test
  void listsAnInvalidMessageOnceIfTwoGatewaysReadIt() {
    openTopic("kafka: {topic: input}");
    long previousVersion =
        getSource().startCycle(null).partitions().getFirst().committedOffset().version();
    for (int gatewayIndex = 0; gatewayIndex < 2; gatewayIndex++) {
      var next = new CommittedSourceOffset(previousVersion + 1 + gatewayIndex, 1, null, 0);
      var steps = List.of(new SourceAdvance.Step(0, previousVersion, next));
      var request = new BatchRequest(null, 0, null, new SourceAdvance("input", null, steps));
      RowBatch rows = RowBatch.fromRows(fixture.plan, List.of(List.of(0L, -1L)));
      var gateway = fixture.getGateway(gatewayIndex);
      gateway.submitTask(
          () ->
              gateway
                  .getAgent()
                  .service()
                  .ingestBatch(JOB_ID, request, rows, Callback.ignoreOutcome()));
    }
    fixture.scheduler.runFor(2_000);

    RejectedPage page =
        fixture.awaitResult(
            fixture.callGateway(
                0, (gateway, callback) -> gateway.service().readRejectedPage(JOB_ID, 0, callback)));
    assertThat(page.records()).hasSize(1);
  }

  /** Appends 64 MiB, and returns the progress once the gateway has measured them. */
  private SourceProgress addLimitToLog() {
    var input = fixture.cluster.getBroker().findPartition(Topics.getInput(JOB_ID, 0));
    byte[] value = new byte[1 << 20];
    for (int count = 0; count < 64; count++) {
      input.restoreRecord(new LogRecord(input.getOffsetRange().endOffset(), 0, value));
    }
    fixture.scheduler.runFor(2_500);
    getSource().startCycle(null);
    fixture.scheduler.runFor(500);
    return getSource().startCycle(null);
  }

  private SourceIngest getSource() {
    return fixture.getGateway(0).getAgent().service().findSource(JOB_ID).orElseThrow();
  }

  private void submitReport(int partitionIndex, long reachedSeconds, IdleTime idleTime) {
    long timeMillis = HISTORY_MILLIS + reachedSeconds * 1_000;
    EventTimes times = new EventTimes(timeMillis, timeMillis, 0, Long.MAX_VALUE);
    var report =
        new SourceReport(
            partitionIndex, 0, 0, times, 0, WritePattern.BUSY, idleTime, HoldReason.SILENT, 0);
    getSource().submitReports("input", List.of(report));
  }

  private void commitMessage(int partitionIndex, long seconds) {
    CommittedSourceOffset previous =
        getSource().startCycle(null).partitions().get(partitionIndex).committedOffset();
    var next = new CommittedSourceOffset(previous.version() + 1, previous.offset() + 1, null, 0);
    var steps = List.of(new SourceAdvance.Step(partitionIndex, previous.version(), next));
    var request = new BatchRequest(null, seconds, null, new SourceAdvance("input", null, steps));
    RowBatch rows =
        RowBatch.fromRows(
            getSource().startCycle(null).plan(),
            List.of(List.of(0L, HISTORY_MILLIS + seconds * 1_000)));
    fixture.<IngestReply>awaitResult(
        fixture.callGateway(
            0,
            (gateway, callback) -> gateway.service().ingestBatch(JOB_ID, request, rows, callback)));
  }
}
