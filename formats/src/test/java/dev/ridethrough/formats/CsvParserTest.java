package dev.ridethrough.formats;

import static dev.ridethrough.formats.TestSources.HEADER;
import static dev.ridethrough.formats.TestSources.SCHEMA;
import static dev.ridethrough.formats.TestSources.TIME_MILLIS;
import static dev.ridethrough.formats.TestSources.createSchema;
import static dev.ridethrough.formats.TestSources.listRejectedIndexes;
import static dev.ridethrough.formats.TestSources.listValidRows;
import static dev.ridethrough.formats.TestSources.parseBody;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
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

class CsvParserTest {
  private static final String VALID_ROW = "1,1800000000000,2,0.5,a,true\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + VALID_ROW,
        "\uFEFFid,ts,count,price,name,flag\r\n1,1800000000000,2,0.5,a,true",
        "id,ts,count,price,name,flag\r1,1800000000000,2,0.5,a,true\r",
        "\n \n" + HEADER + "\n\t\n" + VALID_ROW + "\n\n",
        " Flag , NAME,extra,price,count,\"ts\",id,\n"
            + " true , a ,\"x,\n"
            + "y\", 0.50 ,\" 2\", \"2027-01-15T08:00:00Z\" ,\"1\",\n"
      })
  void ignoresLayout(String body) {
    RowBatch batch = parseBody(InputFormat.CSV, body);
    assertThat(batch.listRejections()).isEmpty();
    assertThat(listValidRows(batch)).containsExactly(List.of(1L, TIME_MILLIS, 2L, 50L, "a", 1L));
  }

  @ParameterizedTest
  @CsvSource({
    "20240229, 20270106, 2",
    "20240229, 20270100, 1",
    "20230229, 20270106, 1",
    "0, 60000, 0"
  })
  void rejectsEachEventTimeThatIsACompactDate(long first, long second, int expectedCount) {
    RowBatch batch =
        parseBody(InputFormat.CSV, HEADER + "1,%d,,,,\n2,%d,,,,".formatted(first, second));
    assertThat(batch.listRejections())
        .hasSize(expectedCount)
        .allMatch(rejection -> rejection.message().contains("yyyyMMdd"));
  }

  @ParameterizedTest
  @CsvSource({"yyyyMMdd, 1709164800000", "epoch_millis, 20240229"})
  void readsACompactDateInTheDeclaredFormat(String format, long expectedMillis) {
    byte[] body = (HEADER + "1,20240229,,,,").getBytes(UTF_8);
    RowBatch batch =
        BatchParser.parseBatch(
            InputFormat.CSV, body, createSchema(new TextFormat(',', format, "UTC")));
    assertThat(listValidRows(batch).getFirst().get(1)).isEqualTo(expectedMillis);
  }

  @Test
  void readsEmptyFieldsAsNullWithTabSeparator() {
    byte[] body = (HEADER + "1,5,,\"\", ,").replace(',', '\t').getBytes(UTF_8);
    RowBatch batch =
        BatchParser.parseBatch(
            InputFormat.CSV, body, createSchema(new TextFormat('\t', null, null)));
    assertThat(listValidRows(batch)).containsExactly(Arrays.asList(1L, 5L, null, null, null, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,5,1,234,0.5,a,true | 7 fields
          1,5,2                | 3 fields
          ,5,2,0.5,a,true      | partition key
          1,,2,0.5,a,true      | event time
          1,-5,2,0.5,a,true    | before 1970
          1,5,x,0.5,a,true     | count='x'
          1,5,2,0.5,"a,true    | not closed
          1,5,2,0.5,"a"b,true  | closing quote
          """)
  void rejectsOnlyBadRecordAndKeepsItsText(String record, String expectedMessage) {
    String quotedRow = VALID_ROW.replace("a", "\"a\"");
    RowBatch batch =
        parseBody(InputFormat.CSV, HEADER + VALID_ROW + record + "\r\n" + VALID_ROW + quotedRow);
    assertThat(listRejectedIndexes(batch)).containsExactly(1);
    assertThat(batch.listRejections().getFirst().message()).contains(expectedMessage);
    assertThat(batch.getRowText(1)).isEqualTo(record);
    assertThat(listValidRows(batch)).hasSize(3).containsOnly(listValidRows(batch).getFirst());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id,ts,count,price,name         | missing the column flag
          id;ts;count;price;name;flag    | set source.csv_separator to ";"
          id,ts,count,price,name,flag,ID | column id twice
          Monthly report                 | remove any title
          """)
  void namesCauseOfUnusableHeader(String header, String expectedMessage) {
    assertThatThrownBy(() -> parseBody(InputFormat.CSV, header + "\n" + VALID_ROW))
        .isInstanceOf(MalformedBatchException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsValueThatIsNotUtf8() {
    byte[] body = (HEADER + "1,5,2,0.5,Zoë,true").getBytes(ISO_8859_1);
    RowBatch batch = BatchParser.parseBatch(InputFormat.CSV, body, SCHEMA);
    assertThat(batch.listRejections().getFirst().message()).contains("not valid UTF-8");
  }

  @Test
  void listsEveryRejectionButBoundsTheirText() {
    String longRecord = "1,5,2,0.5," + "x".repeat(100_000) + ",true\n";
    RowBatch batch = parseBody(InputFormat.CSV, HEADER + longRecord + "bad\n".repeat(20_000));
    assertThat(batch.listRejections()).hasSize(20_001);
    assertThat(batch.listRejections().getFirst().message()).contains("limit of 65536");
    assertThat(batch.getRowText(0)).hasSize(RowBatch.MAX_ROW_TEXT_LENGTH);
  }
}
