package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Recoveries whose replay is limited or blocked. Times are in seconds. */
class LimitedReplayTest {
  private static final String REPLAY_LIMIT = "replay: {max_records_per_second: 100}\n";

  @Test
  void replaysLiveWindowForRevisionAtNearlyTheLimit() {
    RevisionFixture fixture = new RevisionFixture(1, 4, 1, "'1' MINUTE", REPLAY_LIMIT);
    fixture.scheduler.runFor(Math.floorMod(-fixture.scheduler.getEpochMillis(), 60_000));
    long startSeconds = fixture.scheduler.getEpochMillis() / 1_000;
    for (long second = startSeconds; second < startSeconds + 180; second++) {
      postRows(fixture, 200, second);
      fixture.scheduler.runFor((second + 1) * 1_000 - fixture.scheduler.getEpochMillis());
    }
    fixture.scheduler.runFor(2_000);
    fixture.worker.killProcess();
    fixture.startWorker();

    postRows(fixture, 1, startSeconds);

    // The window's own rows take 120 s.
    assertThat(measureSecondsUntilRowCount(fixture, 0, startSeconds + 60, 12_001))
        .isBetween(115L, 140L);
  }

  @Test
  void appliesLimitToBackfillThatIsRecomputedWithoutBackup() {
    RevisionFixture fixture =
        new RevisionFixture(
            1, 1, 1, "'10' SECOND", RevisionFixture.formatQuery(1, "'5' MINUTE") + REPLAY_LIMIT);
    for (long second = 0; second < 290; second += 10) {
      postRows(fixture, 100, second);
    }
    fixture.closeWindows(290);
    fixture.worker.killProcess();
    fixture.startWorker();

    fixture.closeWindows(300);

    assertThat(measureSecondsUntilRowCount(fixture, 1, 300, 2_900)).isBetween(20L, 35L);
  }

  @Test
  void doesNotLimitFirstReadOfBackfillAfterQueryIsAdded() {
    RevisionFixture fixture = new RevisionFixture(1, 1, 1, "'10' SECOND", REPLAY_LIMIT);
    fixture.worker.killProcess();
    fixture.postRows(LongStream.range(0, 3_000).map(row -> row / 10));
    fixture.closeWindows(300);
    fixture.addQuery("'10' SECOND");

    fixture.startWorker();

    assertThat(measureSecondsUntilRowCount(fixture, 0, 250, 100)).isLessThan(10);
  }

  @Test
  void restoresLateRowsOfHoppingWindowFromBackups() {
    String jobFile =
        RevisionFixture.formatJob(1, 1, 1, "'10' SECOND, INTERVAL '60' SECOND")
                .replace("TUMBLE", "HOP")
            + "backup: {mode: full, interval: 1s}\n";
    RevisionFixture fixture = new RevisionFixture(jobFile);
    fixture.startStandby();
    postRows(fixture, 2, 101);
    fixture.closeWindows(120);
    postRows(fixture, 3, 102);
    postRows(fixture, 4, 125);
    fixture.closeWindows(130);
    fixture.cluster.getBroker().setReplayBlocked(true);

    fixture.worker.killProcess();
    fixture.closeWindows(170);

    assertThat(measureSecondsUntilRowCount(fixture, 0, 140, 9)).isLessThan(5);
    assertThat(fixture.readExactRowCount(0, 160)).isEqualTo(9);
    assertThat(fixture.readExactRowCount(0, 170)).isEqualTo(4);
  }

  private static void postRows(RevisionFixture fixture, int rowCount, long second) {
    fixture.postRows(LongStream.generate(() -> second).limit(rowCount));
  }

  /** Returns 600 on timeout. */
  private static long measureSecondsUntilRowCount(
      RevisionFixture fixture, int queryIndex, long endSeconds, long expectedCount) {
    long seconds = 0;
    while (seconds < 600 && fixture.readExactRowCount(queryIndex, endSeconds) != expectedCount) {
      fixture.scheduler.runFor(1_000);
      seconds++;
    }
    return seconds;
  }
}
