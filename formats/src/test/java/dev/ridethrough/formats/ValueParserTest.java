package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.TextFormat;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BIGINT  | 9223372036854775807  | 9223372036854775807
          BIGINT  | -9223372036854775808 | -9223372036854775808
          BIGINT  | +007                 | 7
          BIGINT  | 12.0                 | 12
          BIGINT  | 1e+05                | 100000
          DECIMAL | 0.30000000000000004  | 30
          DECIMAL | -.5                  | -50
          DECIMAL | 1.2500               | 125
          DECIMAL | 99999999.99          | 9999999999
          DOUBLE  | 0.1                  | 4591870180066957722
          DOUBLE  | -1e-1                | -4591870180066957722
          DOUBLE  | 0.10000000000000001  | 4591870180066957722
          DOUBLE  | 1                    | 4607182418800017408
          DOUBLE  | -0.0                 | 0
          BOOLEAN | TRUE                 | 1
          TIMESTAMP | 1800000000000                    | 1800000000000
          TIMESTAMP | 0001-01-01T00:00:00Z             | -62135596800000
          TIMESTAMP | 9999-12-31T18:59:59.999-05:00    | 253402300799999
          TIMESTAMP | 9999-12-31T23:59:59-05:00        | 253402318799000
          TIMESTAMP | 9999-12-31T23:59:59-0500         | 253402318799000
          TIMESTAMP | 9999-12-31T23:59:59.999-18:00    | 253402365599999
          TIMESTAMP | 0001-01-01T00:00:00+01:00        | -62135600400000
          TIMESTAMP | 0000-01-01T00:00:00+18:00        | -62167284000000
          TIMESTAMP | 5000                             | 5000
          TIMESTAMP | 2027-01-15T08:00:00Z             | 1800000000000
          TIMESTAMP | 2027-01-15T13:30:00.123999+05:30 | 1800000000123
          TIMESTAMP | 2027-01-15 09:00:00 +0100        | 1800000000000
          TIMESTAMP | 2027-01-15 07:00-01              | 1800000000000
          TIMESTAMP | 2027-01-15 08:00:00 UTC          | 1800000000000
          """)
  void readsUnambiguousSpelling(Kind kind, String text, long expected) throws Exception {
    assertThat(parseValue(kind, TextFormat.DEFAULT, text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BIGINT  | 9223372036854775808  | outside the range
          BIGINT  | 18446744073709551617 | outside the range
          BIGINT  | 1.23457E+17          | lost digits
          BIGINT  | 9007199254740993.0   | lost digits
          BIGINT  | 1.000                | ambiguous
          BIGINT  | 1.5                  | DECIMAL(p,1)
          BIGINT  | 1,234                | without grouping
          BIGINT  | Null                 | empty field
          DOUBLE  | NaN                  | is not a valid DOUBLE
          DOUBLE  | 1e999                | outside the range of DOUBLE
          INT     | 2147483648           | outside the range of INT
          DECIMAL | 1.005                | DECIMAL(p,3)
          DECIMAL | 1.2500001            | more fractional digits
          DECIMAL | 1.0000000001         | DECIMAL(p,10)
          DECIMAL | 1e-12                | DECIMAL(p,12)
          DECIMAL | 100000000            | outside the range of DECIMAL(10,2)
          DECIMAL | NaN                  | not a valid DECIMAL
          BOOLEAN | 2                    | true or false
          TIMESTAMP | 1800000000           | epoch_seconds
          TIMESTAMP | -1000000000          | epoch_seconds
          TIMESTAMP | 1800000000.5         | epoch_seconds
          TIMESTAMP | 1800000000000000     | microseconds
          TIMESTAMP | 1.8E+12              | lost digits
          TIMESTAMP | 46402.333            | spreadsheet
          TIMESTAMP | 2027-01-15T08:00:00  | source.time_zone
          TIMESTAMP | 2027-02-30T08:00:00Z | not a valid ISO 8601
          TIMESTAMP | 01/02/2027 08:00     | source.timestamp_format
          TIMESTAMP | +10000-01-01T18:00:00Z    | outside the years 0 to 9999
          TIMESTAMP | -0001-12-31T05:59:59.999Z | outside the years 0 to 9999
          """)
  void namesCauseOfInvalidValue(Kind kind, String text, String expectedMessage) {
    assertThatThrownBy(() -> parseValue(kind, TextFormat.DEFAULT, text))
        .hasMessageStartingWith("value='" + text + "'")
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          epoch_seconds        |                  | 1800000000           | 1800000000000
          epoch_seconds        |                  | 1800000000.25        | 1800000000250
          epoch_millis         |                  | 1800000000           | 1800000000
                               | Europe/Amsterdam | 2027-01-15 09:00:00  | 1800000000000
                               | Europe/Amsterdam | 2027-01-15 08:00Z    | 1800000000000
          dd/MM/yyyy HH:mm     | Europe/Amsterdam | 15/01/2027 09:00     | 1800000000000
          yyyyMMddHHmmss       | UTC              | 20270115080000       | 1800000000000
          d MMM yyyy h:mm a X  |                  | 15 JAN 2027 8:00 am Z | 1800000000000
          yyyy-MM-dd           | -08:00           | 2027-01-15           | 1800000000000
          """)
  void readsDeclaredFormat(String pattern, String zone, String text, long expected)
      throws Exception {
    assertThat(parseValue(Kind.TIMESTAMP, new TextFormat(',', pattern, zone), text))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
                           | 2027-03-28 02:30 | does not exist
                           | 2027-10-31 02:30 | occurs twice
          epoch_seconds    | 1800000000000    | epoch_millis
          dd/MM/yyyy HH:mm | 01/15/2027 09:00 | dd/MM/yyyy HH:mm
          dd/MM/yyyy hh:mm | 15/01/2027 09:00 | incomplete time of day
          yyyy-MM-dd HH:mm z | 2027-07-15 12:00 BST | ambiguous zone name BST
          yyyy-MM-dd HH:mm z | 2027-07-15 12:00 IST | ambiguous zone name IST
          yyyy-MM-dd HH:mm z | 2027-01-15 12:00 CST | ambiguous zone name CST
          yyyy-MM-dd HH:mm zzzz | 2027-07-15 12:00 Eastern Standard Time | ambiguous zone name
          """)
  void rejectsTimeThatDeclaredFormatCannotResolve(String pattern, String text, String message) {
    TextFormat format = new TextFormat(',', pattern, "Europe/Amsterdam");
    assertThatThrownBy(() -> parseValue(Kind.TIMESTAMP, format, text))
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          HH:mm z     |                 | 01-15 12:00 AEST          | 01-15T02:00
          HH:mm z     | Europe/London   | 07-15 12:00 est           | 07-15T17:00
          HH:mm z     | America/Denver  | 07-15 12:00 MST           | 07-15T19:00
          HH:mm z     | Europe/London   | 07-15 12:00 BST           | 07-15T11:00
          HH:mm z     | Europe/London   | 07-15 12:00 GMT           | 07-15T12:00
          HH:mm z     | Asia/Kolkata    | 07-15 12:00 IST           | 07-15T06:30
          HH:mm z     | Asia/Shanghai   | 07-15 12:00 CST           | 07-15T04:00
          HH:mm z     | America/Chicago | 11-07 01:30 CDT           | 11-07T06:30
          HH:mm z     | America/Chicago | 11-07 01:30 CST           | 11-07T07:30
          z HH:mm     |                 | 10-31 CEST 02:30          | 10-31T00:30
          HH:mm VV    |                 | 07-15 12:00 CET           | 07-15T11:00
          HH:mm z     |                 | 07-15 12:00 Europe/Berlin | 07-15T10:00
          HH:mm z     |                 | 07-15 12:00 GMT+02:00     | 07-15T10:00
          HH:mm[ z]   | UTC             | 07-15 12:00 EST           | 07-15T17:00
          HH:mm[ z]   | UTC             | 07-15 12:00               | 07-15T12:00
          HH:mm zzzz  |                 | 11-07 01:30 Eastern Standard Time | 11-07T06:30
          HH:mm'Z'    | Europe/London   | 07-15 12:00Z              | 07-15T12:00
          """)
  void readsZoneNameAsItsOffset(String pattern, String zone, String text, String expectedUtcTime)
      throws Exception {
    TextFormat format = new TextFormat(',', "yyyy-MM-dd " + pattern, zone);
    assertThat(Instant.ofEpochMilli(parseValue(Kind.TIMESTAMP, format, "2027-" + text)))
        .isEqualTo("2027-" + expectedUtcTime + ":00Z");
  }

  @ParameterizedTest
  @CsvSource({
    "98765.43199999999, 98765432000",
    "-2.78e-17, 0",
    "87654321.123456001, 87654321123456"
  })
  void readsPrintedDoubleAtScale6(String text, long expected) throws Exception {
    assertThat(NumberConverter.forType(new ColumnType(Kind.DECIMAL, 18, 6)).parseNumber(text))
        .isEqualTo(expected);
  }

  @Property(seed = "3", tries = 5000)
  void readsPrintedSumAndDifferenceOfDoubles(
      @ForAll @LongRange(max = 999_999_999) long firstWh,
      @ForAll @LongRange(max = 99_999) long differenceWh,
      @ForAll @IntRange(min = 3, max = 6) int scale)
      throws Exception {
    NumberConverter numbers = NumberConverter.forType(new ColumnType(Kind.DECIMAL, 18, scale));
    double firstKwh = firstWh / 1e3;
    double secondKwh = (firstWh + differenceWh) / 1e3;
    assertThat(
            BigDecimal.valueOf(numbers.parseNumber(Double.toString(secondKwh - firstKwh)), scale))
        .isEqualByComparingTo(BigDecimal.valueOf(differenceWh, 3));
    assertThat(
            BigDecimal.valueOf(numbers.parseNumber(Double.toString(secondKwh + firstKwh)), scale))
        .isEqualByComparingTo(BigDecimal.valueOf(2 * firstWh + differenceWh, 3));
  }

  @Test
  void suggestsOnlyRoundingForPrintedQuotient() {
    assertThatThrownBy(() -> parseValue(Kind.DECIMAL, TextFormat.DEFAULT, "0.0003333333333333333"))
        .hasMessageEndingWith(
            "round it to scale 2, or list a DECIMAL column in source.rounded_columns");
  }

  @Property(seed = "1", tries = 5000)
  void readsEveryLong(@ForAll long value, @ForAll @IntRange(max = 63) int shift) throws Exception {
    assertThat(parseValue(Kind.BIGINT, TextFormat.DEFAULT, Long.toString(value >> shift)))
        .isEqualTo(value >> shift);
  }

  @Property(seed = "2", tries = 5000)
  void readsIsoTimestampsLikeJavaTime(
      @ForAll @LongRange(max = 200_000_000_000L) long epochSecond,
      @ForAll @IntRange(max = 999_999_999) int nanos,
      @ForAll @IntRange(min = -1080, max = 1080) int offsetMinutes)
      throws Exception {
    Instant instant = Instant.ofEpochSecond(epochSecond, nanos);
    String text =
        DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
            instant.atOffset(ZoneOffset.ofTotalSeconds(60 * offsetMinutes)));
    assertThat(parseValue(Kind.TIMESTAMP, TextFormat.DEFAULT, text))
        .isEqualTo(instant.toEpochMilli());
  }

  private static long parseValue(Kind kind, TextFormat format, String text)
      throws InvalidRecordException {
    ColumnType type = kind == Kind.DECIMAL ? new ColumnType(kind, 10, 2) : ColumnType.of(kind);
    ColumnVector vector = new ColumnVector(type, 1);
    byte[] bytes = text.getBytes(UTF_8);
    new ValueParser(new Column("value", type), format).appendText(vector, bytes, 0, bytes.length);
    return vector.getLong(0);
  }
}
