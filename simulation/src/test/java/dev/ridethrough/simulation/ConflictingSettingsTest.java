package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Settings that a job may have although they rule out a timing promise. */
class ConflictingSettingsTest {
  @Test
  @ExpectedToFail(
      value = "replay keeps to max_records_per_second even if that takes over 5 minutes",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "a window closes only watermark_delay after its end",
      withExceptions = AssertionError.class)
  void publishesWithinTwoSecondsOfWindowEndUnderLongWatermarkDelay() {
    RevisionFixture fixture =
        new RevisionFixture(
            RevisionFixture.formatJob(1, 1, 1, "'1' SECOND")
                .replace("watermark_delay: 0s", "watermark_delay: 10s"));
    long startSeconds = fixture.scheduler.getEpochMillis() / 1_000 + 20;
    fixture.postRows(LongStream.generate(() -> startSeconds).limit(8));

    fixture.scheduler.runFor((startSeconds + 3) * 1_000 - fixture.scheduler.getEpochMillis());

    assertThat(fixture.readExactRowCount(0, startSeconds + 1)).isEqualTo(8);
  }
}
