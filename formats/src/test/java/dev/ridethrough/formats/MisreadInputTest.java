package dev.ridethrough.formats;

import static dev.ridethrough.formats.TestSources.listValidRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.TextFormat;
import dev.ridethrough.core.plan.TimestampPattern;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A value is read as its sender meant it, or is rejected. */
class MisreadInputTest {
  private static TimestampParser createParser(String format, String zone) {
    return new TimestampParser(new TextFormat(',', format, zone, '.', List.of(), List.of()));
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/zone-literals.csv")
  @CsvSource(
      quoteCharacter = '~',
      value = {
        "dd/MM/yyyy HH:mm 'UTC (server)', 01/07/2026 12:00 UTC (server)",
        "dd/MM/yyyy HH:mm:ss.999'-00:00', 01/07/2026 12:00:00.999-00:00"
      })
  void readsAZoneLiteralUnlessItsPatternIsRefused(String pattern, String text) throws Exception {
    TimestampParser parser = createParser(pattern, "Europe/Berlin");

    // A submission refuses such a pattern, but the job of an earlier release may have it.
    if (TimestampPattern.findAmbiguousLiteral(pattern, "Europe/Berlin").isPresent()) {
      assertThatThrownBy(() -> parser.parseTimestamp(text))
          .hasMessageContaining("source.time_zone");
    } else {
      assertThat(Instant.ofEpochMilli(parser.parseTimestamp(text)))
          .isEqualTo("2026-07-01T12:00:00Z");
    }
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
  void rejectsSpreadsheetSerialsWithShortPanes() {
    RowBatch batch = TestSources.parseBody(InputFormat.CSV, TestSources.HEADER + "1,46393,1,1,a,t");

    assertThat(listValidRows(batch)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "enrgy_wh",
        "enegry_wh",
        "neergy_wh",
        "ennergyWh",
        "aenergy_wh",
        "e2nergy_wh",
        "en",
        "",
        "voltage"
      })
  void rejectsAnUndeclaredKeyBesideAnAbsentColumn(String key) {
    assertThat(listValidRows(parseRecordWithKey(key))).isEmpty();
  }

  @Test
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
