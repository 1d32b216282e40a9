package dev.ridethrough.runtime.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.MessageParser;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads a Debezium timestamp whose type is behind a {@code $ref}. */
class JsonSchemaReferenceTest extends RegistryFixture {
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: readings
        columns: {meter: VARCHAR, ts: TIMESTAMP}
        partition_key: meter
        event_time: ts
        time_zone: '+02:00'
      queries:
        counts:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_end
      """;
  private static final String TIMESTAMP_SCHEMA =
      "{\"type\": \"integer\", \"title\": \"io.debezium.time.Timestamp\"}";
  private static final int SCHEMA_ID = 2;

  @Test
  void convertsAConnectTypeOfTheSameSchema() {
    String schema = "{\"properties\": {\"ts\": {\"$ref\": \"#/$defs/t\"}}, \"$defs\": {\"t\": %s}}";

    assertConvertedTimestamp(schema.formatted(TIMESTAMP_SCHEMA), List.of());
  }

  @Test
  @ExpectedToFail(
      value = "the references of a JSON Schema are not fetched",
      withExceptions = AssertionError.class)
  void convertsAConnectTypeOfAnotherSchema() {
    bodiesByTarget.put(
        "/subjects/time/versions/1?deleted=true",
        Map.of("schema", TIMESTAMP_SCHEMA, "schemaType", "JSON"));

    assertConvertedTimestamp(
        "{\"properties\": {\"ts\": {\"$ref\": \"time.json\"}}}",
        List.of(Map.of("name", "time.json", "subject", "time", "version", 1)));
  }

  private void assertConvertedTimestamp(String schema, List<Map<String, Object>> references) {
    bodiesByTarget.put(
        "/schemas/ids/" + SCHEMA_ID,
        Map.of("schema", schema, "schemaType", "JSON", "references", references));
    var inputSchema = InputSchema.fromPlan(JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1)));
    var parser = new MessageParser(inputSchema, 0, createRegistry(url, Map.of()));
    long localMillis = Instant.parse("2024-07-15T12:00:00Z").toEpochMilli();
    byte[] payload = "{\"meter\": \"a\", \"ts\": %d}".formatted(localMillis).getBytes(UTF_8);
    byte[] message =
        ByteBuffer.allocate(payload.length + 5)
            .put((byte) 0)
            .putInt(SCHEMA_ID)
            .put(payload)
            .array();

    parser.parseMessage(message, 0, message.length);

    RowBatch batch = parser.buildBatch();
    assertThat(batch.listRejections()).isEmpty();
    assertThat(batch.getColumn(1).getValue(0))
        .isEqualTo(Instant.parse("2024-07-15T10:00:00Z").toEpochMilli());
  }
}
