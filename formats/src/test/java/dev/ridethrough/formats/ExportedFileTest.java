package dev.ridethrough.formats;

import static dev.ridethrough.formats.TestSources.HEADER;
import static dev.ridethrough.formats.TestSources.TIME_MILLIS;
import static dev.ridethrough.formats.TestSources.createSchema;
import static dev.ridethrough.formats.TestSources.listValidRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.TextFormat;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The settings for files that spreadsheets, R and metrics agents write. */
class ExportedFileTest {
  private static final String RECORD = "{\"id\": 1, \"ts\": 1800000000000, \"name\": \"ü\"}";
  private static final TextFormat ENVELOPE =
      new TextFormat(',', null, null, '.', List.of(), List.of(), List.of(), null, false, "metrics");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          $   | . | '$0.12 '    | 12
          $   | . | -$1.05      | -105
          $   | . | $-1.05      | -105
          $   | . | ($1.05)     | -105
          $   | . | $1,234.50   | 123450
          $   | . | $1,234,567  | 123456700
          $   | . | 7           | 700
          €   | , | -1.234,50 € | -123450
          EUR | , | 0,5EUR      | 50
          """)
  void readsAmounts(String symbol, char decimalSeparator, String amount, long expected) {
    assertThat(listValidRows(parsePrice(createCurrencyFormat(symbol, decimalSeparator), amount)))
        .containsExactly(List.of(1L, TIME_MILLIS, 2L, expected, "$a", 1L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"€1.05", "$1,234", "$12,34.50", "$", "$$1", "(-$1)", "(1)", "$1$"})
  void rejectsOtherCurrenciesAndAmbiguousAmounts(String amount) {
    assertThat(parsePrice(createCurrencyFormat("$", '.'), amount).getRejectedCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"$0.12, source.csv_currency_symbol", "?, source.csv_null_values"})
  void namesTheSettingThatReadsAValue(String price, String expected) {
    assertThat(parsePrice(TextFormat.DEFAULT, price).listRejections().getFirst().message())
        .contains(expected);
  }

  @Test
  void readsNullValuesInEveryType() {
    List<String> values = List.of("?", "-200");
    var format =
        new TextFormat(',', null, null, '.', List.of(), List.of(), values, null, false, null);

    RowBatch batch =
        parseCsv(format, HEADER + "1,1800000000000,-200, ? ,?,?\n1,1800000000000,-2001,2,??,t");

    assertThat(listValidRows(batch))
        .containsExactly(
            Arrays.asList(1L, TIME_MILLIS, null, null, null, null),
            List.of(1L, TIME_MILLIS, -2001L, 200L, "??", 1L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -999   | . | -999.0
          -999.0 | . | -999
          -999   | . | -9.99E+02
          -999   | . | ($999.00)
          -999   | , | -999,00
          -99,9  | , | -99,90
          """)
  void readsNumericNullValueInAnyNotation(String nullValue, char decimalSeparator, String price) {
    var format =
        new TextFormat(
            ',',
            null,
            null,
            decimalSeparator,
            List.of(),
            List.of(),
            List.of(nullValue),
            "$",
            false,
            null);

    assertThat(listValidRows(parsePrice(format, price)))
        .containsExactly(Arrays.asList(1L, TIME_MILLIS, 2L, null, "$a", 1L));
  }

  @Test
  void comparesNullValuesOfTextByTheirCharacters() {
    var format =
        new TextFormat(
            ',', null, null, '.', List.of(), List.of(), List.of("-9"), null, false, null);

    assertThat(listValidRows(parseCsv(format, HEADER + "1,1800000000000,-9.0,-9.01,-9.0,t")))
        .containsExactly(Arrays.asList(1L, TIME_MILLIS, null, -901L, "-9.0", 1L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\"\","})
  void skipsRowNames(String headerPrefix) {
    var format =
        new TextFormat(',', null, null, '.', List.of(), List.of(), List.of(), null, true, null);

    assertThat(listValidRows(parseCsv(format, headerPrefix + HEADER + "9,1,1800000000000,2,3,a,t")))
        .containsExactly(List.of(1L, TIME_MILLIS, 2L, 300L, "a", 1L));
  }

  @Test
  void namesTheSettingForRowNames() {
    RowBatch batch = parseCsv(TextFormat.DEFAULT, HEADER + "9,1,1800000000000,2,3,a,t");

    assertThat(batch.listRejections().getFirst().message()).contains("source.csv_row_names");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFF {\"é\": {\"metrics\": [1]}, \"metrics\" : [%s, %s], \"next\": [2]} ",
        "[%s, %s]"
      })
  void readsRecordsOfAnEnvelope(String template) {
    assertThat(listValidRows(parseJson(ENVELOPE, template.formatted(RECORD, RECORD))))
        .hasSize(2)
        .containsOnly(Arrays.asList(1L, TIME_MILLIS, null, null, "ü", null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"data": [%s]}                   | has 0 arrays
          {"metrics": [%s], "metrics": []} | has 2 arrays
          {"price": 1, "metrics": [%s]}    | is outside the records
          {"metrics": [%s]} {}             | text follows
          {"metrics": [%s]                 | is not valid
          """)
  void refusesEnvelopeThatWouldLoseValues(String template, String expected) {
    assertThatThrownBy(() -> parseJson(ENVELOPE, template.formatted(RECORD)))
        .isInstanceOf(MalformedBatchException.class)
        .hasMessageContaining(expected);
  }

  @Test
  void namesTheSettingForAnEnvelope() {
    assertThatThrownBy(() -> parseJson(TextFormat.DEFAULT, "{\"metrics\": []}"))
        .hasMessageContaining("source.json_records_key");
  }

  private static TextFormat createCurrencyFormat(String symbol, char decimalSeparator) {
    return new TextFormat(
        ',', null, null, decimalSeparator, List.of(), List.of(), List.of(), symbol, false, null);
  }

  private static RowBatch parsePrice(TextFormat format, String price) {
    return parseCsv(format, HEADER + "1,1800000000000,2,\"" + price + "\",$a,true");
  }

  private static RowBatch parseCsv(TextFormat format, String body) {
    return BatchParser.parseBatch(InputFormat.CSV, body.getBytes(UTF_8), createSchema(format));
  }

  private static RowBatch parseJson(TextFormat format, String body) {
    return BatchParser.parseBatch(InputFormat.JSON, body.getBytes(UTF_8), createSchema(format));
  }
}
