package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.formats.MessageParser;
import dev.ridethrough.formats.SchemaId;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.formats.WriterSchema;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.MessageCursor;
import dev.ridethrough.runtime.kafka.SourcePosition;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceDecoderTest {
  private static final int TEXT_LENGTH = 1_000;
  private static final int MESSAGE_COUNT = 10_000;
  private static final String JOB_FILE =
      """
      name: expanding
      source:
        name: readings
        kafka: {topic: input}
        columns: {site: VARCHAR, ts: TIMESTAMP}
        partition_key: site
        event_time: ts
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, COUNT(DISTINCT site || '%s') AS site_count
            FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """
          .formatted("x".repeat(TEXT_LENGTH));

  @Test
  void readsOnlyTheMessagesWhoseDerivedTextItCanReserve() {
    MemoryPool pool = new MemoryPool(4 << 20);
    SimpleRecord[] messages = new SimpleRecord[MESSAGE_COUNT];
    Arrays.fill(
        messages, new SimpleRecord("{\"site\": \"a\", \"ts\": 1800000000000}".getBytes(UTF_8)));
    SourceDecoder.Output output =
        decodeMessages(MemoryRecords.withRecords(Compression.NONE, messages), null, pool);

    int rowCount = output.part().rows().getRowCount();
    assertThat(pool.getReservedBytes())
        .isGreaterThan((long) rowCount * TEXT_LENGTH)
        .isLessThanOrEqualTo(pool.getCapacityBytes());
    assertThat(output.next().offset()).isPositive().isEqualTo(rowCount);
    assertThat(output.failure()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip"})
  void readsASchemaGuidFromTheLastHeaderOrFromThePrefix(String compression) {
    WriterSchema schema =
        WriterSchema.parseAvro(
            List.of(
                new WriterSchema.Document(
                    "",
                    """
                    {"type": "record", "name": "R", "fields":
                      [{"name": "site", "type": "string"}, {"name": "ts", "type": "long"}]}
                    """)));
    byte[] frame = ByteBuffer.allocate(17).put((byte) 1).putLong(1).putLong(2).array();
    byte[] avro = {2, 'a', 10};
    String key = MessageParser.SCHEMA_ID_HEADER;
    Header invalid = new RecordHeader(key, new byte[3]);
    Header[] headers = {
      invalid,
      new RecordHeader("trace", new byte[200_000]),
      new RecordHeader(key, frame),
      new RecordHeader("empty", null)
    };
    MemoryRecords messages =
        MemoryRecords.withRecords(
            Compression.of(compression).build(),
            new SimpleRecord(0, null, avro, headers),
            new SimpleRecord(ByteBuffer.allocate(20).put(frame).put(avro).array()),
            new SimpleRecord(0, null, avro, new Header[] {invalid}));

    RowBatch batch =
        decodeMessages(
                messages,
                Map.<SchemaId, WriterSchema>of(new SchemaId.Guid(new UUID(1, 2)), schema)::get,
                new MemoryPool(4 << 20))
            .part()
            .rows()
            .batch();

    assertThat(List.of(batch.getEventTimeMillis(0), batch.getEventTimeMillis(1))).containsOnly(5L);
    assertThat(batch.listRejections()).singleElement().asString().contains("index=2", key);
  }

  @Test
  void listsAMessageWithASchemaHeaderInBase64() {
    Header[] headers = {new RecordHeader(MessageParser.SCHEMA_ID_HEADER, new byte[5])};
    var data =
        new PartitionData()
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(0, null, new byte[] {-1, -2}, headers)));
    try (MessageCursor cursor = new MessageCursor()) {
      cursor.openRecords(CommittedRecords.fromResponse(data, new SourcePosition(0, null)));
      cursor.advanceMessage();

      assertThat(SourceDecoder.formatValue(cursor, true)).isEqualTo("//4=");
    }
  }

  private static SourceDecoder.Output decodeMessages(
      MemoryRecords messages, SchemaResolver registry, MemoryPool pool) {
    var data = new PartitionData().setRecords(messages);
    var records = CommittedRecords.fromResponse(data, new SourcePosition(0, null));
    var decoder =
        new SourceDecoder(
            JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1)),
            registry,
            () -> pool.createReservation("source", 1));

    return decoder
        .decodeInputs(
            List.of(new SourceDecoder.Input(0, records, Long.MAX_VALUE)),
            0,
            pool.createReservation("source", 1))
        .getFirst();
  }
}
