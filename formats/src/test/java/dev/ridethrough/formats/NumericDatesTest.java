package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.TextFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NumericDatesTest {
  @ParameterizedTest
  @CsvSource({
    "46393, spreadsheet",
    "46400, spreadsheet",
    "46000, spreadsheet",
    "10000, days since 1970",
    "19919, days since 1970",
    "20270106, yyyyMMdd or",
    "202701061800, yyyyMMddHHmm or",
    "270106180000, yyMMddHHmmss or",
    "20270106180000, yyyyMMddHHmmss or"
  })
  void rejectsAPossibleDateAmongOtherTimesUnlessTheFormatIsDeclared(long number, String message) {
    RowBatch batch = parseAfterUsualTime(number, null);

    assertThat(TestSources.listRejectedIndexes(batch)).containsExactly(1);
    assertThat(batch.listRejections().getFirst().message()).contains(message, "timestamp_format");
    assertThat(parseAfterUsualTime(number, "epoch_millis").getEventTimeMillis(1)).isEqualTo(number);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5, 9_999, 55_001, 59_999, 60_000, 631_152_000_000L})
  void readsAnyOtherIntegerAsMilliseconds(long number) {
    RowBatch batch = parseAfterUsualTime(number, null);

    assertThat(batch.listRejections()).isEmpty();
    assertThat(batch.getEventTimeMillis(1)).isEqualTo(number);
  }

  private static RowBatch parseAfterUsualTime(long number, String format) {
    String records = "1,%d,,,,\n1,%d,,,,".formatted(TestSources.TIME_MILLIS, number);
    return BatchParser.parseBatch(
        InputFormat.CSV,
        (TestSources.HEADER + records).getBytes(UTF_8),
        TestSources.createSchema(new TextFormat(',', format, null)));
  }
}
