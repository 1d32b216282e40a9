package dev.ridethrough.simulation.ingest;

import static dev.ridethrough.simulation.environment.Scheduler.START_EPOCH_MILLIS;
import static dev.ridethrough.simulation.ingest.IngestFixture.HISTORY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.gateway.ingest.EventTimeSummary;
import dev.ridethrough.core.gateway.ingest.SourceCheckpoint;
import dev.ridethrough.core.gateway.ingest.SourceProgress;
import dev.ridethrough.core.gateway.ingest.SourceWatermark;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SourceWatermarkTest {
  private static final long DELAY_MILLIS = 500;

  private final SourceWatermark watermark =
      new SourceWatermark(IngestFixture.planJob("", 10).source());

  @BeforeEach
  void addPartitions() {
    watermark.addPartitions(2, START_EPOCH_MILLIS);
  }

  @Test
  void holdsForAPartitionWithAnUnreadBacklog() {
    addMessages(0, HISTORY_MILLIS, createProgress(60_000, false));
    assertThat(watermark.computeWatermark(true)).isZero();
  }

  @Test
  void passesAnIdlePartitionSoonerInALiveJob() {
    addMessages(0, HISTORY_MILLIS, createProgress(0, false));
    watermark.markCaughtUp(1, START_EPOCH_MILLIS + 1_000);
    assertThat(watermark.computeWatermark(false)).isZero();
    assertThat(watermark.computeWatermark(true)).isEqualTo(HISTORY_MILLIS - DELAY_MILLIS);
    watermark.markCaughtUp(1, START_EPOCH_MILLIS + 10_000);
    assertThat(watermark.computeWatermark(false)).isEqualTo(HISTORY_MILLIS - DELAY_MILLIS);
  }

  @Test
  void waitsForAllPartitionsWhenAnIdleBackfillResumes() {
    List.of(0, 1).forEach(index -> watermark.markCaughtUp(index, START_EPOCH_MILLIS + 20_000));
    addMessages(0, HISTORY_MILLIS, createProgress(20_000, false));
    assertThat(watermark.computeWatermark(false)).isZero();
  }

  @Test
  void pausesAllButTheSlowestPartitionNearTheLogLimit() {
    addMessages(0, HISTORY_MILLIS + 60_000, createProgress(0, false));
    addMessages(1, HISTORY_MILLIS, createProgress(0, false));
    assertThat(watermark.shouldPause(0, createProgress(0, false))).isFalse();
    assertThat(watermark.shouldPause(0, createProgress(0, true))).isTrue();
    assertThat(watermark.shouldPause(1, createProgress(0, true))).isFalse();
  }

  private void addMessages(int partition, long timeMillis, SourceProgress progress) {
    watermark.markActive(partition, progress);
    watermark.addAnsweredMessages(
        partition,
        new EventTimeSummary(timeMillis, timeMillis, timeMillis, 1),
        progress.clockMillis());
  }

  private static SourceProgress createProgress(long elapsedMillis, boolean isLogNearLimit) {
    return new SourceProgress(
        new SourceCheckpoint(0, 0, "", null, List.of()),
        false,
        isLogNearLimit,
        START_EPOCH_MILLIS + elapsedMillis);
  }
}
