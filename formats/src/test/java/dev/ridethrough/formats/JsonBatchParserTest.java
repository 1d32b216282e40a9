package dev.ridethrough.formats;

import static dev.ridethrough.formats.TestSources.listRejectedIndexes;
import static dev.ridethrough.formats.TestSources.listValidRows;
import static dev.ridethrough.formats.TestSources.parseBody;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.RowBatch;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonBatchParserTest {
  private static final String VALID_RECORD = "{\"id\":1,\"ts\":5,\"count\":2}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"id\":9007199254740993,\"ts\":5,\"price\":1.5,\"name\":\"12\"}",
        " { \"NAME\" : 12, \"price\": \"1.50\", \"Ts\": 5, \"id\": \"9007199254740993\" } ",
        "{\"x\":{\"id\":[2]},\"id\":9007199254740993,\"ts\":5,\"price\":15e-1,\"name\":\"\\u00312\"}",
        "{\"id\":9007199254740993,"
            + "\t\"ts\":5,\"count\":null,\"price\":1.5,\"name\":\"12\",\"flag\":null}"
      })
  void readsSameRowFromEverySpelling(String record) {
    List<Object> expected = Arrays.asList(9007199254740993L, 5L, null, 150L, "12", null);
    assertThat(listValidRows(parseBody(InputFormat.NDJSON, "\uFEFF" + record + "\r\n\n" + record)))
        .containsExactly(expected, expected);
    assertThat(listValidRows(parseBody(InputFormat.JSON, "[" + record + ",\n" + record + "]\n")))
        .containsExactly(expected, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id":1,"ts":5,"count":"x"}       | count='x'
          {"id":1,"ts":5,"count":[1]}       | object or array
          {"id":1,"ts":5,"ID":2}            | key id twice
          {"id":1,"ts":5,"_price":2}        | missing the key price
          {"id":1,"ts":5,"name":"\\ud800"}  | surrogate
          {"ts":5}                          | partition key
          {}                                | partition key
          17                                | not a JSON object
          "text"                            | not a JSON object
          [1, 2]                            | not a JSON object
          """)
  void rejectsOnlyBadRecordAndKeepsItsText(String record, String expectedMessage) {
    List<String> records = List.of(VALID_RECORD, record, VALID_RECORD);
    for (RowBatch batch :
        List.of(
            parseBody(InputFormat.NDJSON, String.join("\n", records)),
            parseBody(InputFormat.JSON, "[" + String.join(",", records) + "]"))) {
      assertThat(listRejectedIndexes(batch)).containsExactly(1);
      assertThat(batch.listRejections().getFirst().message()).contains(expectedMessage);
      assertThat(batch.getRowText(1)).isEqualTo(record);
      assertThat(listValidRows(batch))
          .hasSize(2)
          .containsOnly(Arrays.asList(1L, 5L, 2L, null, null, null));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"id\":1,\"ts\":5",
        "{\"id\":01,\"ts\":5}",
        "{\"id\":1,\"ts\":5,}",
        VALID_RECORD + VALID_RECORD,
        VALID_RECORD + ","
      })
  void rejectsLineButRefusesArrayWithSyntaxError(String record) {
    assertThat(listRejectedIndexes(parseBody(InputFormat.NDJSON, record + "\n" + VALID_RECORD)))
        .containsExactly(0);
    assertThatThrownBy(() -> parseBody(InputFormat.JSON, "[" + record + "]"))
        .isInstanceOf(MalformedBatchException.class)
        .hasMessageContaining("record index=");
  }

  @Test
  void namesNdjsonWhenBodyIsNotAnArray() {
    assertThatThrownBy(() -> parseBody(InputFormat.JSON, VALID_RECORD))
        .hasMessageContaining("application/x-ndjson");
  }

  @ParameterizedTest
  @EnumSource(InputFormat.class)
  void readsEmptyBodyAsNoRows(InputFormat format) {
    assertThat(parseBody(format, "").getRowCount()).isZero();
  }
}
