package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.TextFormat;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Version1TimestampRulesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PT1H  |     | 46000 46001                   | spreadsheet
          PT10S | UTC | 46000                         | spreadsheet
          PT10S | UTC | 202701 202702                 | looks like a date
          PT10S |     | 202701061800 202701061815     | to yyyyMMddHHmm or
          PT10S |     | 270106180000 270106180010     | to yyMMddHHmmss or
          PT10S |     | 20270106180000 20270106180010 | to yyyyMMddHHmmss or
          """)
  void rejectsDatesWrittenAsNumbers(Duration pane, String zone, String times, String message) {
    RowBatch batch = parseTimes(pane, new TextFormat(',', null, zone), times);
    assertThat(batch.listRejections())
        .hasSize(batch.getRowCount())
        .allSatisfy(
            rejection -> assertThat(rejection.message()).contains(message, "timestamp_format"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PT1H  |              |     | 0 1000 60000             | 0
          PT1H  |              |     | 45000 46500              | 45000
          PT1H  |              |     | 59999                    | 59999
          PT1H  |              |     | 46001 5                  | 46001
          PT1H  | epoch_millis | UTC | 46001 46002              | 46001
          PT1H  | epoch_millis |     | 202701061800             | 202701061800
          PT1H  |              |     | 631152000000             | 631152000000
          PT1H  |              | UTC | 1970-01-01T00:00:46.001Z | 46001
          PT1H  |              |     | 1970-01-01T05:37:50.106Z | 20270106
          """)
  void readsOtherTimesNearEpoch(
      Duration pane, String format, String zone, String times, long expectedFirstMillis) {
    RowBatch batch = parseTimes(pane, new TextFormat(',', format, zone), times);
    assertThat(batch.listRejections()).isEmpty();
    assertThat(batch.listWarnings()).isEmpty();
    assertThat(batch.getEventTimeMillis(0)).isEqualTo(expectedFirstMillis);
  }

  @Test
  void acceptsPossibleSerialsWithWarningIfPaneIsShort() {
    RowBatch batch = parseTimes(Duration.ofMinutes(5), TextFormat.DEFAULT, "46001 46002");
    assertThat(batch.listRejections()).isEmpty();
    assertThat(batch.listWarnings()).singleElement().asString().contains("timestamp_format");
  }

  private static RowBatch parseTimes(Duration pane, TextFormat format, String times) {
    String records =
        Arrays.stream(times.split(" ")).map("1,%s,,,,\n"::formatted).collect(joining());
    return BatchParser.parseBatch(
        InputFormat.CSV,
        (TestSources.HEADER + records).getBytes(UTF_8),
        TestSources.createSchema(
            TestSources.createSchema(format).source(), 1, pane.toMillis(), List.of()));
  }
}
