package dev.ridethrough.simulation.ingest;

import static dev.ridethrough.simulation.ingest.IngestFixture.HISTORY_MILLIS;
import static dev.ridethrough.simulation.ingest.IngestFixture.JOB_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.gateway.ingest.SourceIngest;
import dev.ridethrough.core.gateway.ingest.SourceReport;
import dev.ridethrough.core.gateway.ingest.SourceReport.EventTimes;
import dev.ridethrough.core.gateway.ingest.SourceReport.IdleTime;
import dev.ridethrough.core.gateway.ingest.SourceReport.WritePattern;
import dev.ridethrough.core.gateway.ingest.SourceStatus.HoldReason;
import dev.ridethrough.core.node.Callback;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The effect of a reader's reports on a job. */
class SourceIngestTest {
  private final IngestFixture fixture =
      new IngestFixture(1, IngestFixture.planJob("kafka: {topic: input}", 10, 30));

  @BeforeEach
  void openTopic() {
    getSource().openTopic("input", List.of(0L, 0L), Callback.ignoreOutcome());
    fixture.scheduler.runFor(200);
  }

  @Test
  void closesTheLastWindowsOfABackfillOnceItsTopicIsIdle() {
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
}
