package dev.ridethrough.formats;

import static dev.ridethrough.formats.TestSources.HEADER;
import static dev.ridethrough.formats.TestSources.TIME_MILLIS;
import static dev.ridethrough.formats.TestSources.createSchema;
import static dev.ridethrough.formats.TestSources.listRejectedIndexes;
import static dev.ridethrough.formats.TestSources.listValidRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.TextFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputConversionTest {
  private static final TextFormat DECIMAL_COMMA =
      new TextFormat(',', null, null, ',', List.of(), List.of());
  private static final TextFormat ROUNDED =
      new TextFormat(',', null, null, '.', List.of(), List.of("price"));

  private static RowBatch parseCsv(TextFormat format, String body) {
    return BatchParser.parseBatch(InputFormat.CSV, body.getBytes(UTF_8), createSchema(format));
  }

  private static RowBatch parsePrice(TextFormat format, String price) {
    return parseCsv(format, HEADER + "1,1800000000000,2,\"" + price + "\",\"1,5\",true");
  }

  private static TextFormat createTimeFormat(String... fields) {
    return new TextFormat(',', null, "UTC", '.', List.of(fields), List.of());
  }

  @ParameterizedTest
  @CsvSource({"'1,25', 125", "'-0,5', -50", "7, 700", "'1,5E2', 15000"})
  void readsDecimalCommaOnlyInNumericColumns(String price, long expected) {
    assertThat(listValidRows(parsePrice(DECIMAL_COMMA, price)))
        .containsExactly(List.of(1L, TIME_MILLIS, 2L, expected, "1,5", 1L));
  }

  @ParameterizedTest
  @CsvSource({"1.25", "1.000", "'1.234,5'", "'1,2,3'"})
  void rejectsGroupingWithDecimalComma(String price) {
    assertThat(parsePrice(DECIMAL_COMMA, price).listRejections().getFirst().message())
        .contains(price, "source.csv_decimal_separator");
  }

  @ParameterizedTest
  @CsvSource({"time", "ts", "''"})
  void joinsEventTimeFieldsInDeclaredOrder(String timeName) {
    RowBatch batch =
        parseCsv(
            createTimeFormat("date", timeName),
            timeName
                + """
                ,id,Date,count,price,name,flag
                ,1,2027-01-15,2,0.5,a,true
                08:00:00,1,2027-01-15,2,0.5,a,true
                08:00:00,1
                25:00:00,1,2027-01-15,2,0.5,a,true
                08:00:00,1,2027-01-15,2,0.5,a,true,extra
                """);

    assertThat(listValidRows(batch)).containsExactly(List.of(1L, TIME_MILLIS, 2L, 50L, "a", 1L));
    assertThat(listRejectedIndexes(batch)).containsExactly(0, 2, 3, 4);
  }

  @Test
  void refusesAbsentOrDuplicateEventTimeField() {
    assertThatThrownBy(() -> parseCsv(createTimeFormat(""), HEADER))
        .hasMessageContaining("0 fields");
    assertThatThrownBy(() -> parseCsv(createTimeFormat(""), ",," + HEADER))
        .hasMessageContaining("2 fields");
  }

  @ParameterizedTest
  @CsvSource({"230.10000610351562, 23010", "0.125, 12", "0.135, 14", "-1.999, -200", "1e-9, 0"})
  void roundsHalfToEvenInCsvAndJson(String price, long expected) {
    byte[] json = "{\"id\":1,\"ts\":1800000000000,\"price\":%s}".formatted(price).getBytes(UTF_8);
    RowBatch jsonBatch = BatchParser.parseBatch(InputFormat.NDJSON, json, createSchema(ROUNDED));

    assertThat(listValidRows(jsonBatch).getFirst().get(3)).isEqualTo(expected);
    assertThat(listValidRows(parsePrice(ROUNDED, price)).getFirst().get(3)).isEqualTo(expected);
  }

  @Test
  void rejectsValueThatRoundsOutOfRange() {
    assertThat(listRejectedIndexes(parsePrice(ROUNDED, "99999999.999"))).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({"'1,25', source.csv_decimal_separator", "230.10000610351562, source.rounded_columns"})
  void namesSettingInRejection(String price, String setting) {
    assertThat(parsePrice(TextFormat.DEFAULT, price).listRejections().getFirst().message())
        .contains(setting);
  }

  @Test
  void namesSettingForMissingEventTime() {
    assertThatThrownBy(() -> parseCsv(TextFormat.DEFAULT, HEADER.replace("ts", "")))
        .hasMessageContaining("source.csv_event_time_fields");
  }
}
