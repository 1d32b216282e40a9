package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The timing promises under settings that delay results. */
class ConflictingSettingsTest {
  @Test
  void becomesExactWithinFiveMinutesUnderLowReplayLimit() {
    RevisionFixture fixture =
        new RevisionFixture(1, 1, 1, "'5' MINUTE", "replay: {max_records_per_second: 100}\n");
    for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
      fixture.postRows(LongStream.generate(() -> 100).limit(1_000));
    }
    fixture.closeWindows(300);
    fixture.worker.killProcess();
    fixture.startWorker();

    fixture.postRows(LongStream.of(100));
    fixture.scheduler.runFor(300_000);

    assertThat(fixture.readExactRowCount(0, 300)).isEqualTo(40_001);
  }

  @Test
  void publishesWithinTwoSecondsOfCloseUnderLongWatermarkDelay() {
    RevisionFixture fixture =
        new RevisionFixture(
            RevisionFixture.formatJob(1, 1, 1, "'1' SECOND")
                .replace("watermark_delay: 0s", "watermark_delay: 10s"));
    long startSeconds = fixture.scheduler.getEpochMillis() / 1_000 + 20;
    fixture.postRows(LongStream.generate(() -> startSeconds).limit(8));

    // The window still accepts a row 9 s after its end, so no earlier result could be exact.
    fixture.scheduler.runFor((startSeconds + 10) * 1_000 - fixture.scheduler.getEpochMillis());
    fixture.postRows(LongStream.of(startSeconds));
    fixture.scheduler.runFor((startSeconds + 13) * 1_000 - fixture.scheduler.getEpochMillis());

    assertThat(fixture.readExactRowCount(0, startSeconds + 1)).isEqualTo(9);
  }
}
