package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.MergerId;
import dev.ridethrough.core.merge.MergeMessage;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each of a leaf's 36 inputs has a partial of several KB, with mostly the same groups. */
class LargeEarlyPartialTest {
  private static final int ROW_COUNT = 72_000;

  @ParameterizedTest
  @CsvSource({"64,true", "3,false"})
  void mergesEarlyOnlyIfAllInputsFitAMerger(int heapMebibytes, boolean mergesEarly) {
    LiveJobFixture fixture = createFixture(heapMebibytes);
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

  @Test
  @ExpectedToFail(
      value = "one merger receives every group from each of its inputs",
      withExceptions = AssertionError.class)
  void dividesTheGroupsOfLargePartialsAmongMergers() {
    LiveJobFixture fixture = createFixture(3);
    long endMillis = fixture.selectWindowEnd();
    Map<MergerId, IntSummaryStatistics> batchBytes = new HashMap<>();
    fixture.setMergeListener(
        (message, messageBytes) -> {
          if (message instanceof MergeMessage.Delivery delivery) {
            batchBytes
                .computeIfAbsent(delivery.target(), _ -> new IntSummaryStatistics())
                .accept(messageBytes);
          }
        });
    CountingJob.postRows(fixture.gateway, fixture.job, endMillis - 1, ROW_COUNT);
    fixture.scheduler.runUntil(
        () -> fixture.job.getFinishedEnds(1).containsTime(endMillis), 10_000);

    int allGroupsBytes =
        batchBytes.values().stream().mapToInt(IntSummaryStatistics::getMax).max().orElseThrow();
    assertThat(batchBytes.values()).allMatch(received -> received.getSum() < 4L * allGroupsBytes);
  }

  private static LiveJobFixture createFixture(int heapMebibytes) {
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
    return fixture;
  }
}
