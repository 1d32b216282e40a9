package dev.ridethrough.formats;

import static dev.ridethrough.formats.TestSources.listValidRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.TextFormat;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A value is read as its sender meant it, or is rejected. */
class MisreadInputTest {
  private static TimestampParser createParser(String format, String zone) {
    return new TimestampParser(new TextFormat(',', format, zone, '.', List.of(), List.of()));
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '~',
      value = {
        "yyyyMMdd'T'HHmmss['Z'], 20260701T120000Z",
        "yyyyMMdd'T'HHmmss['Z'], 20260701T140000",
        "dd/MM/yyyy HH:mm:ss+00, 01/07/2026 12:00:00+00",
        "dd/MM/yyyy HH:mm/'UTC', 01/07/2026 12:00/UTC",
        "HH:mm 'UTC' 'on' dd/MM/yyyy, 12:00 UTC on 01/07/2026",
        "HHmm'Z'/dd/MM/yyyy, 1200Z/01/07/2026",
        "dd/MM/yyyy HH:mm:ss.999'Z', 01/07/2026 12:00:00.999Z",
        "yyyyMMdd'T'HHmm'59Z', 20260701T120059Z",
        "dd/MM/yyyy HH:mm 'GMT'/'BST', 01/07/2026 14:00 GMT/BST",
        "dd/MM/yyyy HH:mm -0000, 01/07/2026 12:00 -0000",
        "dd/MM/yyyy HH-00, 01/07/2026 14-00",
        "dd/MM/yyyy-00:00 HH, 01/07/2026-00:00 14",
        "EEE MMM dd HH:mm:ss +0000 yyyy, Wed Jul 01 12:00:00 +0000 2026",
        "dd/MM/yyyy HH:mm[' MESZ']['Z'], 01/07/2026 14:00 MESZ",
        "dd/MM/yyyy HH:mm[' UTC+2'][' UTC'], 01/07/2026 14:00 UTC+2",
        "dd/MM/yyyy HH:mm 'UTC' '+02:00', 01/07/2026 14:00 UTC +02:00",
        "dd/MM/yyyy HH:mm 'UTC' + 2, 01/07/2026 14:00 UTC + 2",
        "dd/MM/yyyy HH:mm 'UTC' + 0, 01/07/2026 12:00 UTC + 0",
        "dd/MM/yyyy HH:mm 'GMT' + 00:00, 01/07/2026 12:00 GMT + 00:00",
        "dd/MM/yyyy HH:mm 'GMT' + 02:00, 01/07/2026 14:00 GMT + 02:00",
        "dd/MM/yyyy HH:mm:ss.999'+00', 01/07/2026 12:00:00.999+00",
        "dd/MM/yyyy HH:mm:ss.999'+00:00', 01/07/2026 12:00:00.999+00:00",
        "dd/MM/yyyy HH:mm:59 +0000, 01/07/2026 12:00:59 +0000",
        "dd/MM/yyyy HH:mm-'UTC', 01/07/2026 12:00-UTC",
        "EEE MMM dd HH:mm:ss 'UTC' yyyy, Wed Jul 01 12:00:00 UTC 2026",
        "dd/MM/yyyy HH:mm' (UTC)', 01/07/2026 12:00 (UTC)",
        "dd/MM/yyyy HH:mm'+00:00', 01/07/2026 12:00+00:00",
        "dd/MM/yyyy HH:mm:ss'.000Z', 01/07/2026 12:00:00.000Z",
        "dd/MM/yyyy HH:mm'_UTC', 01/07/2026 12:00_UTC",
        "dd/MM/yyyy HH:mm 'GMT +2', 01/07/2026 14:00 GMT +2",
        "dd/MM/yyyy HH:mm 'GMT'+02:00, 01/07/2026 14:00 GMT+02:00",
        "dd/MM/yyyy HH:mm 'GMT/BST', 01/07/2026 14:00 GMT/BST",
        "dd/MM/yyyy HH:mm '+0000 UTC', 01/07/2026 12:00 +0000 UTC",
        "dd/MM/yyyy HH:mm 'Z[UTC]', 01/07/2026 12:00 Z[UTC]",
        "dd/MM/yyyy HH:mm 'GMT+0000 (UTC)', 01/07/2026 12:00 GMT+0000 (UTC)",
        "dd/MM/yyyy HH:mm 'UTC+0', 01/07/2026 12:00 UTC+0",
        "dd/MM/yyyy HH:mm 'Etc/UTC', 01/07/2026 12:00 Etc/UTC",
        "dd/MM/yyyy HH:mm 'GMT+2', 01/07/2026 14:00 GMT+2"
      })
  void readsAUtcLiteralAnywhereInAPattern(String pattern, String text) throws Exception {
    assertThat(Instant.ofEpochMilli(createParser(pattern, "Europe/Berlin").parseTimestamp(text)))
        .isEqualTo("2026-07-01T12:00:00Z");
  }

  @Test
  @ExpectedToFail("other words in the literal may name a second zone, as in GMT (BST)")
  void readsAUtcLiteralThatHasOtherWords() throws Exception {
    readsAUtcLiteralAnywhereInAPattern(
        "dd/MM/yyyy HH:mm 'UTC (server)'", "01/07/2026 12:00 UTC (server)");
  }

  @Test
  @ExpectedToFail("-00:00 after constant digits may be a separator and a time of day")
  void readsANegativeZeroOffsetAfterConstantDigits() throws Exception {
    readsAUtcLiteralAnywhereInAPattern(
        "dd/MM/yyyy HH:mm:ss.999'-00:00'", "01/07/2026 12:00:00.999-00:00");
  }

  @Test
  void rejectsEpochSecondsThatASpreadsheetHasRounded() throws Exception {
    TimestampParser parser = createParser("epoch_seconds", null);

    assertThat(parser.parseTimestamp("1.76761234E9")).isEqualTo(1_767_612_340_000L);
    assertThat(parser.parseTimestamp("1.76761081e+09")).isEqualTo(1_767_610_810_000L);
    assertThatThrownBy(() -> parser.parseTimestamp("1.767611e+09"))
        .hasMessageContaining("lost digits");
    assertThatThrownBy(() -> parser.parseTimestamp("1.76761E+09"))
        .hasMessageContaining("lost digits");
  }

  @Test
  void rejectsABinaryLocalTimeWithoutAZone() throws Exception {
    assertThat(createParser(null, "UTC").convertLocalMillis(5)).isEqualTo(5);
    assertThatThrownBy(() -> createParser(null, null).convertLocalMillis(5))
        .hasMessageContaining("source.time_zone");
  }

  @Test
  void acceptsALineBreakInTheFirstField() {
    String body = "name,id,ts,count,price,flag\n\"two\nlines\",1,1000,1,1,t";

    assertThat(listValidRows(TestSources.parseBody(InputFormat.CSV, body))).hasSize(1);
  }

  @Test
  void rejectsAQuotedFieldThatEnclosesRecords() {
    String body =
        """
        id,ts,count,price,flag,name
        1,1000,1,1,t,"open
        2,2000,1,1,t,b
        3,3000,1,1,t,5"
        4,4000,1,1,t,"two
        lines, with, as, many, commas, too"
        """;

    RowBatch batch = TestSources.parseBody(InputFormat.CSV, body);

    assertThat(listValidRows(batch)).map(List::getFirst).containsExactly(4L);
    assertThat(batch.listRejections().getFirst().message()).contains("looks like another record");
  }

  @Test
  @ExpectedToFail("with short panes, spreadsheet serials cannot be told from milliseconds")
  void rejectsSpreadsheetSerialsWithShortPanes() {
    RowBatch batch = TestSources.parseBody(InputFormat.CSV, TestSources.HEADER + "1,46393,1,1,a,t");

    assertThat(listValidRows(batch)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"enrgy_wh", "enegry_wh", "neergy_wh", "ennergyWh"})
  void rejectsAKeyWithATypoInItsFirstLetters(String key) {
    assertThat(listValidRows(parseRecordWithKey(key))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"aenergy_wh", "e2nergy_wh", "en", "", "voltage"})
  void acceptsAnUndeclaredKeyBesideAnAbsentColumn(String key) {
    assertThat(listValidRows(parseRecordWithKey(key))).hasSize(1);
  }

  @Test
  @ExpectedToFail("a replaced letter also separates different names, such as weight and height")
  void rejectsAKeyWithAReplacedFirstLetter() {
    assertThat(listValidRows(parseRecordWithKey("anergy_wh"))).isEmpty();
  }

  private static RowBatch parseRecordWithKey(String key) {
    InputSchema schema =
        TestMessages.createSchema(List.of(2), "id BIGINT", "ts TIMESTAMP", "energy_wh BIGINT");
    byte[] body = "{\"id\": 1, \"ts\": 5, \"%s\": 7}".formatted(key).getBytes(UTF_8);
    return BatchParser.parseBatch(InputFormat.NDJSON, body, schema);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2026-01-07 12:00:00Z", "2026-07-01T12:00:00Z"})
  void prefersTheDeclaredOrderOfDayAndMonth(String text) throws Exception {
    Column column =
        TestMessages.createSchema(List.of(), "id BIGINT", "ts TIMESTAMP").source().columns().get(1);
    var format = new TextFormat(',', "yyyy-dd-MM HH:mm:ssXXX", null, '.', List.of(), List.of());
    ColumnVector vector = new ColumnVector(column.type(), 1);

    new ValueParser(column, format).appendText(vector, text.getBytes(UTF_8), 0, text.length());

    assertThat(Instant.ofEpochMilli(vector.getLong(0))).isEqualTo("2026-07-01T12:00:00Z");
  }

  @Test
  void acceptsAnIsoTimeThatIsInvalidInTheDeclaredOrder() {
    byte[] text = "2026-07-15 12:00:00Z".getBytes(UTF_8);

    assertThat(createParser("yyyy-dd-MM HH:mm:ssXXX", null).overridesIsoText(text, 0, text.length))
        .isFalse();
  }
}
