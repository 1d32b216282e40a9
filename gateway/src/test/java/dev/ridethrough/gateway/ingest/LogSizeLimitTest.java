package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.JOB_ID;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogSizeLimitTest {
  private IngestFixture fixture =
      new IngestFixture(
          1,
          IngestFixture.planJob(
              "max_log_size: 64MiB\n  log_partitions: 1\n  producer_timeout: 1m", 10));

  @Test
  void admitsTheHolderBehindAnotherProducerUntilTheLogHasDoubled() {
    fixture.postHistory(createHeaders("slow", 0), 1);
    fixture.postHistory(createHeaders("fast", 0), 500, 500);

    addLimitToLog();
    assertThat(isRefused("fast")).isTrue();
    assertThat(isRefused("slow")).isFalse();

    addLimitToLog();
    assertThat(isRefused("slow")).isTrue();
  }

  @Test
  void admitsTheHolderBehindAnonymousInput() {
    fixture.postHistory(createHeaders("slow", 0), 1);
    fixture.postHistory(null, 500, 500);

    addLimitToLog();

    assertThat(isRefused(null)).isTrue();
    assertThat(isRefused("slow")).isFalse();
  }

  @Test
  void namesTheMissingWatermarkWhenItRefusesAJobInBackfillMode() {
    fixture =
        new IngestFixture(
            1,
            IngestFixture.planJob(
                "max_log_size: 64MiB\n  log_partitions: 1\n  mode: backfill", 10));
    fixture.postHistory(null, 1, 500, 500);

    addLimitToLog();

    assertThat(
            fixture
                .getGateway(0)
                .getAgent()
                .service()
                .registerRequest(JOB_ID, null, true)
                .orElseThrow())
        .contains("only Producer-Watermark or POST /watermark closes windows");
  }

  @Test
  void refusesALoneProducerAtTheLimit() {
    fixture.postHistory(createHeaders("slow", 0), 1);

    addLimitToLog();

    assertThat(isRefused("slow")).isTrue();
  }

  @Test
  void admitsNamedProducersOfALiveJobWhoseOpenWindowExceedsTheLimit() {
    startLiveWindow();

    for (int index = 0; index < 3; index++) {
      addLimitToLog();
      assertThat(isRefused("slow")).isFalse();
    }

    assertThat(isRefused(null)).isTrue();
    assertThat(fixture.getStatus(1).capacityProblem().cause()).contains("max_log_size=67108864");
  }

  @Test
  void refusesALiveJobWhileAFinalWindowAwaitsItsResult() {
    startLiveWindow();
    fixture.scheduler.runFor(11_000);
    fixture.postHeartbeat("slow", fixture.scheduler.getEpochMillis());

    addLimitToLog();

    assertThat(isRefused("slow")).isTrue();
    assertThat(fixture.getStatus(0).capacityProblem()).isNull();
  }

  @Test
  void reportsAFullBackfillOnEveryGatewayUntilAnUpdateRaisesTheLimit() {
    fixture.postHistory(createHeaders("slow", 0), 1);
    addLimitToLog();
    fixture.scheduler.runFor(10_000);
    for (int gatewayIndex = 0; gatewayIndex < 2; gatewayIndex++) {
      assertThat(IngestProblems.listProblems(fixture.getStatus(gatewayIndex)))
          .singleElement()
          .satisfies(problem -> assertThat(problem.remedy()).contains("raise source.max_log_size"));
    }

    JobPlan plan =
        IngestFixture.planJob(
            "max_log_size: 1GiB\n  log_partitions: 1\n  producer_timeout: 1m", 10);
    JobUpdate update = new JobUpdate("", plan, List.of(), List.of(), List.of(), null);
    fixture.<UpdateOutcome>awaitResult(
        fixture.callGateway(
            0,
            (gateway, callback) -> gateway.service().updatePlan(JOB_ID, update, 0, 0, callback)));

    assertThat(isRefused("slow")).isFalse();
    assertThat(fixture.getStatus(0).capacityProblem()).isNull();
  }

  /** Stores a row in a window of a live job, which the producer {@code slow} holds open. */
  private void startLiveWindow() {
    long nowMillis = fixture.scheduler.getEpochMillis();
    fixture.postRows(new ProducerHeaders("slow", 0L, nowMillis), nowMillis);
    fixture.scheduler.runFor(1_000);
    assertThat(fixture.getStatus(0).mode()).isEqualTo(IngestStatus.Mode.LIVE);
  }

  /** Appends 64 MiB, and returns once the gateway has measured them. */
  private void addLimitToLog() {
    var input = fixture.cluster.getBroker().findPartition(Topics.getInput(JOB_ID, 0));
    input.restoreRecord(new LogRecord(input.getOffsetRange().endOffset(), 0, new byte[64 << 20]));
    fixture.scheduler.runFor(2_500);
    isRefused(null);
    fixture.scheduler.runFor(500);
  }

  private boolean isRefused(String producerId) {
    ProducerHeaders headers = producerId == null ? null : createHeaders(producerId, 1);
    return fixture
        .getGateway(0)
        .getAgent()
        .service()
        .registerRequest(JOB_ID, headers, true)
        .isPresent();
  }
}
