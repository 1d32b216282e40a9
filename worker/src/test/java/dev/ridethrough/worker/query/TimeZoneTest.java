package dev.ridethrough.worker.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.sql.PlanExplainer;
import dev.ridethrough.sqloracle.JobFileTemplate;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeZoneTest {
  private static final long LONG_DAY_START_MILLIS =
      OffsetDateTime.parse("2024-10-27T00:00+02:00").toInstant().toEpochMilli();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          COUNT(*)                                                       | 25
          COUNT(*) FILTER (WHERE EXTRACT(HOUR FROM ts) = 2)              | 2
          COUNT(DISTINCT EXTRACT(DAY FROM ts))                           | 1
          COUNT(*) FILTER (WHERE ts >= TIMESTAMP '2024-10-27 23:00:00')  | 1
          EXTRACT(DAY FROM window_start)                                 | 27
          EXTRACT(HOUR FROM MAX(ts))                                     | 23
          window_time                                                    | 2024-10-27T22:59:59.999Z
          """)
  void evaluatesQueryInItsZone(String item, String expectedValue) {
    List<? extends List<?>> hourlyRecords =
        LongStream.range(-3, 30)
            .mapToObj(hour -> LONG_DAY_START_MILLIS + hour * 3_600_000)
            .map(timeMillis -> Arrays.asList(1L, timeMillis, null, null, null, null))
            .toList();
    InProcessJob job = new InProcessJob(formatDailyJob(item, "Europe/Berlin"), hourlyRecords);

    var row = job.computeExactResult(0, LONG_DAY_START_MILLIS).groups().getFirst().rows();

    assertThat(row.getFirst().values().getFirst()).hasToString(expectedValue);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          TUMBLE | INTERVAL '1' DAY, INTERVAL '16' HOUR                    | 24
          TUMBLE | INTERVAL '1' DAY, INTERVAL '-8' HOUR                    | 24
          TUMBLE | INTERVAL '1' DAY, INTERVAL -'8' HOUR                    | 24
          TUMBLE | INTERVAL '1' DAY, INTERVAL '40' HOUR                    | 24
          HOP    | INTERVAL '1' DAY, INTERVAL '2' DAY, INTERVAL '16' HOUR  | 48
          """)
  void readsOffsetModuloSlide(String function, String intervals, long sizeHours) {
    String sql =
        "SELECT COUNT(*) FROM TABLE(%s(TABLE events, DESCRIPTOR(ts), %s)) GROUP BY window_end";

    assertThat(
            TestPlans.planQueries(sql.formatted(function, intervals)).queries().getFirst().window())
        .isEqualTo(new SlidingWindow(sizeHours * 3_600_000, 86_400_000, 57_600_000, null));
  }

  @Test
  void readsNamedOffset() {
    String sql =
        "SELECT COUNT(*) FROM TABLE(TUMBLE(DATA => TABLE events, TIMECOL => DESCRIPTOR(ts),"
            + " OFFSET => INTERVAL '1' SECOND, SIZE => INTERVAL '5' SECOND)) GROUP BY window_end";

    assertThat(TestPlans.planQueries(sql).queries().getFirst().window())
        .isEqualTo(new SlidingWindow(5_000, 5_000, 1_000, null));
  }

  @Test
  void explainsZoneByName() {
    String jobFile = formatDailyJob("MAX(EXTRACT(HOUR FROM ts))", "Europe/Berlin");

    assertThat(PlanExplainer.explainPlan(TestPlans.planFile(jobFile)))
        .contains("tumbling, 1d in Europe/Berlin", "ts AT TIME ZONE 'Europe/Berlin')");
  }

  @Test
  void refusesUnknownZone() {
    assertThatThrownBy(() -> TestPlans.planFile(formatDailyJob("COUNT(*)", "Europe/Berln")))
        .hasMessageContaining("'Europe/Berln' is not a time zone");
  }

  private static String formatDailyJob(String item, String zoneId) {
    String window = "TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' DAY))";
    return JobFileTemplate.formatJobFile(
            "SELECT %s FROM %s GROUP BY window_end".formatted(item, window))
        + "    time_zone: %s\n".formatted(zoneId);
  }
}
