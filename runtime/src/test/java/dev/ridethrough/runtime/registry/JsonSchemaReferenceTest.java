package dev.ridethrough.runtime.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.MessageParser;
import dev.ridethrough.formats.WriterSchema.Document;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void convertsAConnectTypeOfAnotherSchema() {
    bodiesByTarget.put(
        "/subjects/time/versions/1?deleted=true",
        Map.of("schema", TIMESTAMP_SCHEMA, "schemaType", "JSON"));

    assertConvertedTimestamp(
        "{\"properties\": {\"ts\": {\"$ref\": \"time.json\"}}}",
        List.of(Map.of("name", "time.json", "subject", "time", "version", 1)));
  }

  @ParameterizedTest
  @CsvSource({
    "'', types/common.json, types/common.json#/$defs/the%20time",
    "'', ./types/common.json, types/common.json#time",
    "https://example.org/a/b.json, https://example.org/a/types/common.json, types/common.json#time",
    "https://example.org/a/b.json, types/common.json, /a/types/common.json#time",
    "urn:readings, common types, common types#/$defs/the time"
  })
  void followsAReferenceThroughTwoSchemas(String id, String name, String reference) {
    bodiesByTarget.put(
        "/subjects/time/versions/1?deleted=true",
        Map.of(
            "schema",
            "{\"$ref\": \"#/$defs/t\", \"$defs\": {\"t\": %s}}".formatted(TIMESTAMP_SCHEMA)));
    bodiesByTarget.put(
        "/subjects/common/versions/1?deleted=true",
        Map.of(
            "schema",
            "{\"$defs\": {\"the time\": {\"$anchor\": \"time\", \"$ref\": \"time.json\"}}}",
            "references",
            List.of(Map.of("name", "time.json", "subject", "time", "version", 1))));

    assertConvertedTimestamp(
        "{\"$id\": \"%s\", \"properties\": {\"ts\": {\"$ref\": \"%s\"}}}".formatted(id, reference),
        List.of(Map.of("name", name, "subject", "common", "version", 1)));
  }

  /** Earlier releases stored the fingerprint of the schema alone. */
  @Test
  void keepsTheFingerprintOfASchemaWithReferences() {
    var root = new Document("schema", "{\"$ref\": \"time.json\"}");
    Map<String, Long> earlier = new HashMap<>();
    Map<String, Long> current = new HashMap<>();

    new SchemaDefinition("JSON", "", List.of(root)).bindFingerprints("id=2", earlier::put);
    new SchemaDefinition("JSON", "", List.of(new Document("time.json", TIMESTAMP_SCHEMA), root))
        .bindFingerprints("id=2", current::put);

    assertThat(current).hasSize(2).containsAllEntriesOf(earlier);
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
