package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.merge.MergeMessage;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of a leaf's 36 inputs has a partial of several KB, with mostly the same groups. */
class LargeEarlyPartialTest {
  private static final int ROW_COUNT = 72_000;

  @ParameterizedTest
  @CsvSource({"64,true", "3,false"})
  void mergesEarlyOnlyIfAllInputsFitAMerger(int heapMebibytes, boolean mergesEarly) {
    LiveJobFixture fixture =
        new LiveJobFixture(
            72,
            1,
            """
              remainders:
                sql: >
                  SELECT MOD(item, 1000) AS remainder, SUM(item * item) AS total, MIN(item * item) AS first_square
                  FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                  GROUP BY window_start, window_end, MOD(item, 1000)
            """);
    fixture.workers.forEach(worker -> worker.setHeapBytes((long) heapMebibytes << 20));
    long endMillis = fixture.selectWindowEnd();
    AtomicLong maxEarlyBytes = new AtomicLong();
    fixture.setMergeListener(
        (message, messageBytes) -> {
          if (message instanceof MergeMessage.EarlyDelivery) {
            maxEarlyBytes.accumulateAndGet(messageBytes, Math::max);
          }
        });
    CountingJob.postRows(fixture.gateway, fixture.job, endMillis - 1, ROW_COUNT);

    assertThat(fixture.measureDelayMillis(endMillis, ROW_COUNT + 1)).isLessThan(100);
    assertThat(
            fixture.scheduler.runUntil(
                () -> fixture.job.getFinishedEnds(1).containsTime(endMillis), 400))
        .isTrue();
    assertThat(maxEarlyBytes.get() > 1_000)
        .as("maxEarlyBytes=%s", maxEarlyBytes)
        .isEqualTo(mergesEarly);
  }
}
