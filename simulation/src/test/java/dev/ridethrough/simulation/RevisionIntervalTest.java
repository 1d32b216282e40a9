package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RevisionIntervalTest {
  @Test
  @ExpectedToFail(
      value = "the revision interval doubles as revisions use up the milliseconds of one pane",
      withExceptions = AssertionError.class)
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
}
