package dev.ridethrough.formats;

import static dev.ridethrough.formats.TestSources.SCHEMA;
import static dev.ridethrough.formats.TestSources.TIME_MILLIS;
import static dev.ridethrough.formats.TestSources.createSchema;
import static dev.ridethrough.formats.TestSources.listRejectedIndexes;
import static dev.ridethrough.formats.TestSources.listValidRows;
import static dev.ridethrough.formats.TestSources.readArrowFixture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.TextFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArrowStreamParserTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "plain",
        "three-batches",
        "legacy-framing",
        "other-types",
        "floats",
        "dictionary",
        "dictionary-deltas",
        "extra-columns",
        "polars"
      })
  void readsSameRowsFromEveryEncoding(String fixture) {
    TextFormat format = new TextFormat(',', null, "UTC", '.', List.of(), List.of());
    RowBatch batch =
        BatchParser.parseBatch(
            InputFormat.ARROW, readArrowFixture(fixture), TestSources.createSchema(format));
    assertThat(batch.listRejections()).isEmpty();
    assertThat(listValidRows(batch))
        .containsExactly(
            Arrays.asList(Long.MAX_VALUE, TIME_MILLIS, 1L, 125L, "Zoë", 1L),
            Arrays.asList(Long.MIN_VALUE, TIME_MILLIS, null, -300L, null, 0L),
            Arrays.asList(7L, TIME_MILLIS, 100L, null, "a name longer than twelve bytes", null));
  }

  @Test
  void readsAsciiStringsOfSeveralBatches() {
    assertThat(listValidRows(parseStream(readArrowFixture("ascii"))))
        .map(row -> row.get(4))
        .containsExactly("ab", "", "cde");
  }

  @Test
  void rejectsOnlyRowsWithInvalidValues() {
    RowBatch batch = parseStream(readArrowFixture("invalid-values"));
    assertThat(listRejectedIndexes(batch)).containsExactly(0, 1);
    assertThat(batch.listRejections().get(0).message()).contains("9223372036854775808", "range");
    assertThat(batch.listRejections().get(1).message()).contains("price='1.255'", "DECIMAL(p,3)");
  }

  @Test
  void readsTimestampsWithoutZoneInDeclaredZone() {
    RowBatch batch =
        BatchParser.parseBatch(
            InputFormat.ARROW,
            readArrowFixture("other-types"),
            createSchema(new TextFormat(',', null, "+01:00")));
    assertThat(batch.getEventTimeMillis(0)).isEqualTo(TIME_MILLIS - 3_600_000);
  }

  @ParameterizedTest
  @CsvSource({
    "compressed, compression ZSTD",
    "missing-column, missing the column price",
    "list-column, Arrow type List",
    "file-format, Feather"
  })
  void namesWhatIsUnsupported(String fixture, String expectedMessage) {
    assertThatThrownBy(() -> parseStream(readArrowFixture(fixture)))
        .isInstanceOf(MalformedBatchException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesTruncatedStreamAndTrailingBytes() {
    byte[] stream = readArrowFixture("plain");
    assertThatThrownBy(() -> parseStream(Arrays.copyOf(stream, stream.length - 20)))
        .hasMessageContaining("truncated");
    assertThatThrownBy(() -> parseStream(Arrays.copyOf(stream, stream.length + 8)))
        .hasMessageContaining("follow the end");
  }

  @ParameterizedTest
  @ValueSource(strings = {"three-batches", "legacy-framing", "dictionary", "dictionary-deltas"})
  void splitsStreamIntoPartsWithSameRows(String fixture) throws IOException {
    byte[] stream = readArrowFixture(fixture);
    assertThat(parseParts(stream)).hasSize(3).isEqualTo(listValidRows(parseStream(stream)));
  }

  @Test
  void splittingHidesNoFramingError() {
    byte[] stream = readArrowFixture("three-batches");
    for (int length : new int[] {2, 40, stream.length - 20, stream.length + 8}) {
      assertThatThrownBy(() -> parseParts(Arrays.copyOf(stream, length)))
          .isInstanceOf(MalformedBatchException.class);
    }
    assertThatThrownBy(() -> parseParts(readArrowFixture("file-format")))
        .hasMessageContaining("Feather");
  }

  private static List<List<Object>> parseParts(byte[] stream) throws IOException {
    ArrowStreamSplitter splitter = new ArrowStreamSplitter(new ByteArrayInputStream(stream), 1);
    List<List<Object>> rows = new ArrayList<>();
    while (splitter.hasNextPart()) {
      rows.addAll(listValidRows(parseStream(splitter.readPart())));
    }
    return rows;
  }

  private static RowBatch parseStream(byte[] body) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(2 * body.length).put(body).put(body);
    RowBatch rows =
        BatchParser.parseBatch(
            InputFormat.ARROW, buffer.clear().limit(body.length), SCHEMA, _ -> {}, _ -> {});
    rows.copyViews();
    buffer.put(new byte[body.length]);
    return rows;
  }
}
