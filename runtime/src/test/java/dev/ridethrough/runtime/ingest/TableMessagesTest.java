package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.formats.SchemaId;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.formats.WriterSchema;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.SourcePosition;
import dev.ridethrough.runtime.result.ApiJson;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.EpochEndOffset;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A tombstone deletes the row that an upsert with the same message key has written. */
class TableMessagesTest {
  private static final String JOB_FILE =
      """
      name: job
      source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, partition_key: id, event_time: ts}
      tables:
        meters: {columns: {meter_id: %s}, primary_key: meter_id}
      queries:
        counts:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_end
      """;
  private static final int SCHEMA_ID = 9;
  private static final int LEADER_EPOCH = 3;

  private JobPlan plan = planJob("BIGINT");
  private TableTopic topic = TableTopic.UNREAD;
  private final SchemaResolver registry =
      id -> {
        assertThat(id).isEqualTo(new SchemaId.Numeric(SCHEMA_ID));
        return WriterSchema.parseJson(new WriterSchema.Document("key", "{}"));
      };

  static Stream<Named<LongFunction<byte[]>>> streamIntegerSerializers() {
    return Stream.of(
        Named.of("int", TableMessagesTest::encodeInt),
        Named.of("long", key -> ByteBuffer.allocate(Long.BYTES).putLong(key).array()),
        Named.of("text", key -> Long.toString(key).getBytes(UTF_8)),
        Named.of("JSON string", key -> encodeJson(Long.toString(key))),
        Named.of("JSON object", TableMessagesTest::encodeRow),
        Named.of("registry", TableMessagesTest::encodeFramedRow));
  }

  @ParameterizedTest
  @MethodSource("streamIntegerSerializers")
  void deletesTheIntegerKeyOfEverySerializer(LongFunction<byte[]> serializer) {
    // As binary integers, the last four are 1234, ABCD, "12" and {123.
    List<Long> keys =
        List.of(7L, 12L, -1L, 1234L, 12345678L, 825373492L, 1094861636L, 573649442L, 2066821683L);
    keys.forEach(key -> readMessage(serializer.apply(key), encodeRow(key)));

    keys.forEach(key -> assertDeletion(serializer.apply(key), key));
  }

  static Stream<Named<Function<String, byte[]>>> streamTextSerializers() {
    return Stream.of(
        Named.of("text", key -> key.getBytes(UTF_8)),
        Named.of("JSON string", TableMessagesTest::encodeJson),
        Named.of("JSON object", TableMessagesTest::encodeRow),
        Named.of("registry", TableMessagesTest::encodeFramedRow));
  }

  @ParameterizedTest
  @MethodSource("streamTextSerializers")
  void deletesTheTextKeyOfEverySerializer(Function<String, byte[]> serializer) {
    plan = planJob("VARCHAR");
    List<String> keys = List.of("a", "\"a\"", "{6f96-19ff}", "1234");
    keys.forEach(key -> readMessage(serializer.apply(key), encodeRow(key)));

    keys.forEach(key -> assertDeletion(serializer.apply(key), key));
  }

  @Test
  void ignoresATombstoneBeforeTheFirstUpsert() {
    assertThat(readMessage(new byte[Long.BYTES], null).rowCount()).isZero();
    assertThat(topic.invalidCount()).isZero();
  }

  @Test
  void keepsTheEncodingAfterAnUpsertWithoutAKey() {
    readMessage("1234".getBytes(UTF_8), encodeRow(1234));
    readMessage(null, encodeRow(5));

    assertDeletion("1234".getBytes(UTF_8), 1234L);
  }

  @Test
  void countsAKeyThatIsNoNumberInATopicWithTextKeys() {
    readMessage("1234".getBytes(UTF_8), encodeRow(1234));

    assertThat(readMessage("ABCD".getBytes(UTF_8), null).rowCount()).isZero();
    assertThat(topic.lastInvalidMessage()).contains("the key of a deletion");
  }

  @Test
  void refusesOnlyAKeyWithTwoReadingsInATopicWithTwoEncodings() {
    readMessage("1234".getBytes(UTF_8), encodeRow(1234));
    readMessage(encodeInt(7), encodeRow(7));

    assertDeletion(encodeInt(7), 7L);
    assertDeletion("123".getBytes(UTF_8), 123L);
    assertThatThrownBy(() -> readMessage("1234".getBytes(UTF_8), null))
        .hasMessageContaining("key=0x31323334");
  }

  @Test
  void refusesAKeyWithTwoReadingsIfNoUpsertHasAKey() {
    readMessage(null, encodeRow(1234));

    assertDeletion(encodeInt(7), 7L);
    assertThatThrownBy(() -> readMessage("1234".getBytes(UTF_8), null))
        .hasMessageContaining("names no single row");
  }

  @ParameterizedTest
  @CsvSource({"BIGINT, 1", "BIGINT, '\"1\"'", "BIGINT, north", "VARCHAR, 1"})
  void refusesATombstoneInATopicWithAnotherKey(String keyType, String messageKey) {
    plan = planJob(keyType);
    readMessage(messageKey.getBytes(UTF_8), encodeRow("2"));

    assertThatThrownBy(() -> readMessage(messageKey.getBytes(UTF_8), null))
        .hasMessageContaining("primary_key=meter_id");
  }

  @Test
  void deletesANumberWithLeadingZeros() {
    readMessage("00001234".getBytes(UTF_8), encodeRow(1234));

    assertDeletion("00001234".getBytes(UTF_8), 1234L);
  }

  @Test
  void fetchesWithTheLeaderEpochOfTheLastMessage() {
    readMessage(null, encodeRow(1));

    assertThat(TableTopicReader.listPositions(topic, 2))
        .containsExactly(new SourcePosition(1, LEADER_EPOCH), new SourcePosition(0, null));
  }

  @Test
  void storesTheLossOfMessagesThatHaveBeenRead() {
    var diverged =
        new PartitionData().setDivergingEpoch(new EpochEndOffset().setEpoch(2).setEndOffset(1));
    ByteWriter writer = new ByteWriter();

    topic.recordLoss(TableTopicReader.findLoss(diverged, 4)).writeTo(writer);

    assertThat(TableTopic.readFrom(new ByteReader(writer.toByteArray())).lossMessage())
        .contains("before offset=4");
    assertThat(TableTopicReader.findLoss(new PartitionData(), 4)).isNull();
  }

  private void assertDeletion(byte[] messageKey, Object expectedKey) {
    ColumnVector keys = new ColumnVector(plan.tables().getFirst().getKeyColumn().type(), 1);
    keys.appendValue(expectedKey);

    assertThat(readMessage(messageKey, null))
        .as("key=%s", expectedKey)
        .usingRecursiveComparison()
        .isEqualTo(TableChange.encodeDeletion(plan, 0, keys));
  }

  /** Reads a batch of one message, and passes the topic's state through its stored form. */
  private TableChange readMessage(byte[] key, byte[] value) {
    var memory = new MemoryPool(1 << 20).createReservation("table");
    var messages = new TableMessages(plan.tables().getFirst(), topic, registry, registry, memory);
    var records =
        MemoryRecords.withRecords(0, Compression.NONE, LEADER_EPOCH, new SimpleRecord(key, value));
    SourcePosition end =
        messages.addMessages(
            0,
            CommittedRecords.fromResponse(
                new PartitionData().setRecords(records), new SourcePosition(0, null)));
    TableChange change = messages.encodeChange(plan, 0);
    ByteWriter writer = new ByteWriter();
    messages.advanceTopic(List.of(end), 0).writeTo(writer);
    topic = TableTopic.readFrom(new ByteReader(writer.toByteArray()));
    return change;
  }

  private static JobPlan planJob(String keyType) {
    return JobPlanner.planJob(JOB_FILE.formatted(keyType), new ClusterSize(1, 1));
  }

  private static byte[] encodeInt(long key) {
    return ByteBuffer.allocate(Integer.BYTES).putInt((int) key).array();
  }

  private static byte[] encodeJson(Object value) {
    return ApiJson.MAPPER.writeValueAsBytes(value);
  }

  private static byte[] encodeRow(Object key) {
    return encodeJson(Map.of("meter_id", key));
  }

  private static byte[] encodeFramedRow(Object key) {
    byte[] row = encodeRow(key);
    return ByteBuffer.allocate(1 + Integer.BYTES + row.length)
        .put((byte) 0)
        .putInt(SCHEMA_ID)
        .put(row)
        .array();
  }
}
