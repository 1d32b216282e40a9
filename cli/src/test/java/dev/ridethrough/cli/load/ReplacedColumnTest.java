package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.MessageParser;
import dev.ridethrough.formats.WriterSchema;
import dev.ridethrough.sql.UpdatePlanner;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Parses messages after an update has discarded the only query that sums the column {@code wh}. */
class ReplacedColumnTest {
  private static final int MESSAGE_COUNT = 100;
  private static final String JOB_TEMPLATE =
      """
      name: job
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP, wh: BIGINT%s}
        partition_key: id
        event_time: ts
        timestamp_format: epoch_millis
      queries:
        %s:
          sql: >
            SELECT window_start, window_end, %s AS total
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """;
  private static final String AVRO_TEMPLATE =
      """
      {"type": "record", "name": "Reading", "fields": [{"name": "id", "type": "long"},
        {"name": "ts", "type": "long"}, {"name": "%s", "type": "long"}]}
      """;

  @ParameterizedTest
  @CsvSource({
    "SUM(joules), joules, 0",
    "SUM(joules), wh, 0",
    "COUNT(*), other, 0",
    "SUM(joules), other, 100"
  })
  void requiresAnAggregatedColumnOfAnyUpdateUnderParserVersion1(
      String aggregate, String field, int expectedRejectedCount) {
    String yaml = JOB_TEMPLATE.formatted("", "old_totals", "SUM(wh)");
    JobPlan submitted = TestPlans.planVersion1Job(yaml);
    JobPlan plan =
        UpdatePlanner.planUpdate(
                yaml,
                submitted,
                JOB_TEMPLATE.formatted(", joules: BIGINT", "totals", aggregate),
                Set.of("old_totals"))
            .createPlan(submitted, new JobUpdate.Position(10_000, 0, 0, 0));
    byte[] json =
        "{\"id\": 1, \"ts\": 1, \"%s\": 1, \"wh_limit\": 1}".formatted(field).getBytes(UTF_8);
    byte[] avro = {0, 0, 0, 0, 1, 2, 2, 2};
    WriterSchema schema =
        WriterSchema.parseAvro(
            List.of(new WriterSchema.Document("reading", AVRO_TEMPLATE.formatted(field))));
    for (byte[] message : List.of(json, avro)) {
      MessageParser parser = new MessageParser(InputSchema.fromPlan(plan), 0, _ -> schema);
      for (int index = 0; index < MESSAGE_COUNT; index++) {
        parser.parseMessage(message, 0, message.length);
      }
      assertThat(parser.buildBatch().getRejectedCount()).isEqualTo(expectedRejectedCount);
    }
  }
}
