package dev.ridethrough.gateway.ingest;

import static dev.ridethrough.gateway.ingest.IngestFixture.JOB_ID;
import static dev.ridethrough.gateway.ingest.IngestFixture.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import org.junit.jupiter.api.Test;

class LogSizeLimitTest {
  private final IngestFixture fixture =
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
  void refusesALoneProducerAtTheLimit() {
    fixture.postHistory(createHeaders("slow", 0), 1);

    addLimitToLog();

    assertThat(isRefused("slow")).isTrue();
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
