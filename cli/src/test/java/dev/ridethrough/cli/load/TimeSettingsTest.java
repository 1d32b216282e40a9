package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.BatchParser;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parses times for a planned job with {@code timestamp_format} and {@code time_zone}. */
class TimeSettingsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          yyyyMMdd HHmm'Z'             |               | 20260701 1200Z
          yyyyMMdd HHmm 'UTC'          | Europe/Berlin | 20260701 1200 UTC
          yyyyMMdd HHmm'+00:00'        | Europe/Berlin | 20260701 1200+00:00
          yyyy-MM-dd HH:mm:00 'MESZ'   | Europe/Berlin | 2026-07-01 14:00:00 MESZ
          yyyyMMdd HHmm 'UTC (server)' | UTC           | 20260701 1200 UTC (server)
          yyyyMMdd HHmm 'GMT+2'        | +02:00        | 20260701 1400 GMT+2
          yyyyMMdd HHmm O              |               | 20260701 1400 GMT+2
          """)
  void acceptsAPatternWithOneMeaning(String pattern, String zone, String text) {
    assertTime(
        parseTime(planJob(pattern, zone, "HOUR", "COUNT(*)"), text),
        Instant.parse("2026-07-01T12:00:00Z"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          yyyyMMdd HHmm 'UTC (server)' | Europe/Berlin | source.time_zone
          yyyyMMdd HHmm 'UTC (server)' | +02:00        | source.time_zone
          yyyyMMdd HHmmss.999'-00:00'  | Europe/Berlin | source.time_zone
          yyyyMMdd HHmm 'GMT+2'        | Europe/Berlin | source.time_zone
          DD/MM/YYYY HH:mm             | UTC           | dd/MM/yyyy
          %d/%m/%Y %H:%M               | UTC           | dd/MM/yyyy
          """)
  void refusesAnAmbiguousOrUnusablePattern(String pattern, String zone, String correction) {
    assertThatThrownBy(() -> planJob(pattern, zone, "HOUR", "COUNT(*)"))
        .hasMessageContainingAll("timestamp_format", correction);
  }

  @ParameterizedTest
  @CsvSource({"2024-11-03 01:30, 2024-11-03T05:30:00Z", "2024-03-10 02:30, 2024-03-10T06:30:00Z"})
  void acceptsATimeInAClockChangeOnlyIfBothMeaningsGiveTheSameResults(
      String text, Instant expected) {
    String pattern = "yyyy-MM-dd HH:mm";
    String zone = "America/New_York";

    assertTime(parseTime(planJob(pattern, zone, "DAY", "COUNT(*)"), text), expected);
    assertThat(parseTime(planJob(pattern, zone, "HOUR", "COUNT(*)"), text).listRejections())
        .singleElement()
        .asString()
        .contains("clock change");
    assertThat(parseTime(planJob(pattern, zone, "DAY", "MAX(ts)"), text).listRejections())
        .singleElement()
        .asString()
        .contains("clock change");
  }

  private static void assertTime(RowBatch batch, Instant expected) {
    assertThat(batch.listRejections()).isEmpty();
    assertThat(batch.getEventTimeMillis(0)).isEqualTo(expected.toEpochMilli());
  }

  private static RowBatch parseTime(JobPlan plan, String text) {
    return BatchParser.parseBatch("text/csv", ("id,ts\n1," + text).getBytes(UTF_8), plan);
  }

  private static JobPlan planJob(String pattern, String zone, String windowUnit, String aggregate) {
    return TestPlans.planJob(
        """
        name: job
        source:
          name: events
          columns: {id: BIGINT, ts: TIMESTAMP}
          partition_key: id
          event_time: ts
          timestamp_format: "%s"
          %s
        queries:
          totals:
            sql: >
              SELECT window_start, window_end, %s AS total
              FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' %s))
              GROUP BY window_start, window_end
        """
            .formatted(
                pattern, zone == null ? "" : "time_zone: '" + zone + "'", aggregate, windowUnit));
  }
}
