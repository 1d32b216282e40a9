package dev.ridethrough.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.PaneLayout;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An update rounds the column {@code price} from the event time 1000 to 2000. */
class RoundingEpochTest {
  private static final InputSchema SCHEMA =
      new InputSchema(
          TestSources.SCHEMA.source(),
          6,
          List.of(
              createRules(0, List.of()),
              createRules(1_000, List.of("price")),
              createRules(2_000, List.of())));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CSV    | 1,%2$d,1,%1$s,a,true
          NDJSON | {"price": %s, "ts": %d, "id": 1}
          """)
  void roundsByEventTime(InputFormat format, String template) {
    String body =
        (format == InputFormat.CSV ? TestSources.HEADER : "")
            + LongStream.of(999, 1_000, 1_999, 2_000)
                .mapToObj(
                    offset -> template.formatted("1.256", TestSources.TIME_MILLIS + offset) + "\n")
                .collect(Collectors.joining());

    RowBatch batch = BatchParser.parseBatch(format, body.getBytes(StandardCharsets.UTF_8), SCHEMA);

    assertThat(TestSources.listRejectedIndexes(batch)).containsExactly(0, 3);
    assertThat(batch.listRejections())
        .allMatch(rejection -> rejection.toString().contains("more fractional digits"));
    assertThat(TestSources.listValidRows(batch))
        .extracting(row -> row.get(3))
        .containsExactly(126L, 126L);
    // A commit of this batch is outdated by an update that might accept its last row.
    assertThat(batch.getMaxPlanRejectedTimeMillis()).isEqualTo(TestSources.TIME_MILLIS + 2_000);
  }

  private static EpochRules createRules(long offsetMillis, List<String> roundedColumns) {
    return new EpochRules(
        offsetMillis == 0 ? 0 : TestSources.TIME_MILLIS + offsetMillis,
        InputEpoch.CURRENT_PARSER_VERSION,
        Set.of(),
        List.of(),
        roundedColumns,
        PaneLayout.createUniform(1_000),
        false);
  }
}
