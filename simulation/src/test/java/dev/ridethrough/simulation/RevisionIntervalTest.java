package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RevisionIntervalTest {
  @Test
  void keepsRevisionIntervalWhileWatermarkOfBackfillDoesNotAdvance() {
    RevisionFixture fixture = new RevisionFixture(1, 1, 1);
    fixture.closeWindows(120);

    // More revisions than a pane has milliseconds.
    for (int rowCount = 1; rowCount <= 1_100; rowCount++) {
      fixture.postRows(LongStream.of(100));
      fixture.scheduler.runFor(1_500);

      assertThat(fixture.readExactRowCount(0, 101)).isEqualTo(rowCount);
    }
  }

  @Test
  void countsRowsOfEveryStepOnceAfterRestartsAndClose() {
    RevisionFixture fixture = new RevisionFixture(1, 2, 1);
    fixture.closeWindows(120);
    for (int rowCount = 1; rowCount <= 2_200; rowCount++) {
      fixture.postRows(LongStream.of(100, 101 + rowCount % 2));
      if (rowCount == 2_180) {
        fixture.closeWindows(121);
      }
      if (rowCount == 1_050 || rowCount == 2_190) {
        fixture.worker.killProcess();
        fixture.startWorker();
        fixture.scheduler.runFor(15_000);
      }
      fixture.scheduler.runFor(1_500);

      assertThat(fixture.readExactRowCount(0, 101)).isEqualTo(rowCount);
      assertThat(fixture.readExactRowCount(0, 102)).isEqualTo(rowCount / 2);
      if (rowCount == 2_170) {
        assertThat(fixture.job.getRevisions().getPosition().step()).isGreaterThan(1_100);
      }
    }
  }
}
