package dev.ridethrough.worker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.result.ResultStatus;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backfill whose workers have enough memory if each step has its own watermark. */
class WideCloseTest extends WorkerFixture {
  private static final int ROW_COUNT = 3_000;
  private static final int STEP_COUNT = 31;
  private static final int BACKLOG_STEP_COUNT = 19;
  private static final long STEP_MILLIS = 60_000;
  private static final String QUERY =
      "SELECT window_start, window_end, COUNT(*) AS k, SUM(e) AS e, SUM(n) AS n, SUM(x) AS x"
          + " FROM (SELECT window_start, window_end, id, SUM(amount) AS e, COUNT(*) AS n,"
          + " MAX(amount) AS x FROM TABLE(%s) GROUP BY window_start, window_end, id)"
          + " GROUP BY window_start, window_end";

  @Test
  void closesManyStepsWithOneWatermarkWithoutSuspension() {
    // The peak depends on the timing of the workers' messages, so no single size always shows it.
    for (int heapKibibytes = 2_750; heapKibibytes <= 3_100; heapKibibytes += 50) {
      new WideCloseTest().assertNoSuspension(heapKibibytes << 10, 10);
    }
  }

  @Test
  void closesManyStepsOnSmallestHeapWithoutSuspension() {
    assertNoSuspension(2_700 << 10, 14);
  }

  @Test
  @ExpectedToFail("the results take 6 s, for an untraced reason")
  void closesManyStepsOnSmallestHeapWithinFiveSeconds() {
    assertNoSuspension(2_700 << 10, 10);
  }

  private void assertNoSuspension(long heapBytes, int lastPollCount) {
    addWorkers(2, heapBytes);
    String[] queries =
        Stream.of(
                "CUMULATE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' MINUTE, INTERVAL '1' HOUR)",
                "HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '2' MINUTE, INTERVAL '6' MINUTE)",
                "TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' MINUTE)")
            .map(QUERY::formatted)
            .toArray(String[]::new);
    JobState job =
        submitJob(formatJob("job", 6, "  mode: backfill\n  allowed_lateness: 15m", queries));
    SplittableRandom random = new SplittableRandom(getSeed());
    for (int step = 0; step < STEP_COUNT; step++) {
      long timeMillis = step * STEP_MILLIS;
      long firstId = step * ROW_COUNT / 20;
      ingestRows(
          job,
          ROW_COUNT,
          _ -> List.of(firstId + random.nextLong(ROW_COUNT), random.nextLong(1_000), timeMillis));
      if (step < STEP_COUNT - BACKLOG_STEP_COUNT || step == STEP_COUNT - 1) {
        closeWindows(job, timeMillis + STEP_MILLIS);
        int maxPollCount = step == STEP_COUNT - 1 ? lastPollCount : 10;
        for (int pollCount = 0; pollCount < maxPollCount; pollCount++) {
          scheduler.runFor(500);
          assertThat(fetchStatus(job).suspensionReason()).as("step=%d", step).isNull();
        }
      }
    }
    assertThat(listResults(job, 0))
        .hasSize(STEP_COUNT)
        .allMatch(result -> result.status() == ResultStatus.EXACT);
  }
}
