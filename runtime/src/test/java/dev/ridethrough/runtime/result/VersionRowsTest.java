package dev.ridethrough.runtime.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.WindowResult.Bounds;
import dev.ridethrough.core.result.WindowResult.Group;
import dev.ridethrough.core.result.WindowResult.Row;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.gateway.serving.PayloadReader;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VersionRowsTest {
  private static final QueryHandle QUERY = new SampleResult(0, 0, 0).encodeResult(1).query();
  private static final RowLayout LAYOUT = RowLayout.fromQuery(QUERY);
  private static final String WINDOW = "1970-01-01T00:00:00Z,1970-01-01T00:00:01Z,";

  @Test
  void writesBoundsAndUnavailableGroupAndKeepsFormulaAsText() throws IOException {
    Row row =
        new Row(
            List.of("=1+1", BigDecimal.valueOf(-5)),
            Arrays.asList(null, new Bounds(BigDecimal.valueOf(-6), BigDecimal.valueOf(-4))));
    ServedResult result =
        encodeResult(
            ResultStatus.APPROXIMATE,
            new Group(List.of(BigDecimal.ONE), ResultStatus.APPROXIMATE, List.of(row)),
            new Group(List.of(BigDecimal.TWO), ResultStatus.UNAVAILABLE, List.of()));

    assertThat(formatCsv(result, KeyFilter.ALL_KEYS, null))
        .containsExactly(
            "window_start,window_end,shop,item,total,status,version,total_lower,total_upper",
            WINDOW + "1,'=1+1,-5,approximate,7,-6,-4",
            WINDOW + "2,,,unavailable,7,,");
  }

  @Test
  void keepsUnavailableWindowUnderKeyFilter() throws IOException {
    assertThat(formatCsv(encodeResult(ResultStatus.UNAVAILABLE), createFilter(3), null))
        .endsWith(WINDOW + ",,,unavailable,7,,");
  }

  @Test
  void selectsSameRowsWithIndexAcrossBlocksAndFragments() throws IOException {
    ServedResult result = new SampleResult(60_000, 2, 3).encodeResult(7);
    KeyRangeIndex index =
        KeyRangeIndex.buildIndex(
            new PayloadReader(result, result.records()::get, null),
            1,
            Integer.MAX_VALUE,
            Integer.MAX_VALUE);
    KeyFilter filter = createFilter(-1, 0, 127, 128, 384, 41_111, 59_999, 60_000);

    assertThat(result.records()).hasSizeGreaterThan(2);
    assertThat(formatCsv(result, filter, index))
        .hasSize(1 + 6 * 2)
        .isEqualTo(formatCsv(result, filter, null));
  }

  private static KeyFilter createFilter(int... shops) {
    return new KeyFilter(
        Map.of(0, IntStream.of(shops).<Object>mapToObj(BigDecimal::valueOf).toList()));
  }

  private static ServedResult encodeResult(ResultStatus status, Group... groups) {
    List<byte[]> records =
        new ResultRecordCodec(QUERY.plan())
            .encodeCandidate(new WindowResult(0, 1_000, 2_000, status, null, List.of(groups)), 1);
    return new ServedResult(
        QUERY, new ResultVersion(1_000, 7, status, 2_000, 2_000, List.of(0L), 0), records);
  }

  private static List<String> formatCsv(ServedResult result, KeyFilter filter, KeyRangeIndex index)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CsvWriter.writeRows(
        output, LAYOUT, new VersionRows(LAYOUT, result, result.records()::get, filter, index));
    return output.toString(UTF_8).lines().toList();
  }
}
