package dev.ridethrough.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoadWatermarkTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long DAY_MILLIS = 86_400_000;
  private static final long START_MILLIS = 19_000 * DAY_MILLIS;

  @Test
  void passesNightsAndWeekends() {
    LongStream times =
        LongStream.range(0, 28).filter(day -> day % 7 < 5).flatMap(day -> createMinutes(day, 480));

    assertThat(findLastWatermark(10, times)).isGreaterThan(START_MILLIS + 23 * DAY_MILLIS);
  }

  @Test
  void stopsAtGapAlthoughSomeRecordsHaveWrongEarlierTimes() {
    LongStream times =
        LongStream.concat(
            LongStream.range(0, 50),
            LongStream.concat(createMinutes(0, 1_440), createMinutes(30, 1_440)));

    assertThat(findLastWatermark(10, times))
        .isBetween(START_MILLIS + DAY_MILLIS - 2 * MINUTE_MILLIS, START_MILLIS + DAY_MILLIS);
  }

  @Test
  void passesGapAndLatestTenthIfLogCannotHoldTheirRecords() {
    LongStream times = LongStream.concat(createMinutes(0, 1_440), createMinutes(30, 1_440));

    // A quarter of the default log holds 15 of these records.
    assertThat(findLastWatermark(1 << 30, times))
        .isGreaterThan(START_MILLIS + 31 * DAY_MILLIS - 20 * MINUTE_MILLIS);
  }

  private static LongStream createMinutes(long day, int minuteCount) {
    return LongStream.range(0, minuteCount)
        .map(minute -> START_MILLIS + day * DAY_MILLIS + minute * MINUTE_MILLIS);
  }

  private static long findLastWatermark(int textLength, LongStream sortedTimes) {
    LoadWatermark watermark = new LoadWatermark(LoadFixture.PLAN.source());
    RecordList records = new RecordList();
    sortedTimes.forEach(
        timeMillis -> {
          watermark.addRecord(timeMillis, textLength);
          records.add(new FileRecord(timeMillis, 0, 0, new byte[0], 0, 0));
        });
    watermark.addBatch(records);
    return Objects.requireNonNull(watermark.findWatermark(0, records.getLast().timeMillis()))
        .toEpochMilli();
  }
}
