package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.formats.SchemaId;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.formats.WriterSchema;
import dev.ridethrough.gateway.entry.TableFailure;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.MessageCursor;
import dev.ridethrough.runtime.kafka.SourcePosition;
import dev.ridethrough.runtime.result.ApiJson;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A tombstone deletes the row that an upsert with the same message key has written. */
class TableMessagesTest {
  private static final String JOB_FILE =
      """
      name: job
      source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, partition_key: id, event_time: ts}
      tables:
        meters: {columns: {%1$smeter_id: %2$s, %1$sfeeder_id: INT}, primary_key: %1$smeter_id}
      queries:
        counts:
          sql: >
            SELECT window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_end
      """;
  private static final int SCHEMA_ID = 9;
  private static final String KEY_RECORD =
      "{'type':'record','name':'Key','fields':[{'name':'ID','type':'long'}%s]}";
  private static final Map<Integer, WriterSchema> SCHEMAS_BY_ID =
      Map.of(
          SCHEMA_ID,
          WriterSchema.parseJson(List.of(new WriterSchema.Document("key", "{}"))),
          1,
          parseAvro("'long'"),
          2,
          parseAvro(KEY_RECORD.formatted("")),
          3,
          parseAvro(KEY_RECORD.formatted(",{'name':'site','type':'long'}")),
          4,
          parseProtobuf());

  private final SchemaResolver registry =
      id ->
          Objects.requireNonNull(SCHEMAS_BY_ID.get(((SchemaId.Numeric) id).value()), id.toString());
  private JobPlan plan = planJob("BIGINT");
  private int encodingBits;

  static Stream<Named<LongFunction<byte[]>>> streamIntegerSerializers() {
    return Stream.of(
        Named.of("int", TableMessagesTest::encodeInt),
        Named.of("long", key -> ByteBuffer.allocate(Long.BYTES).putLong(key).array()),
        Named.of("text", key -> Long.toString(key).getBytes(UTF_8)),
        Named.of("JSON string", key -> encodeJson(Long.toString(key))),
        Named.of("JSON object", TableMessagesTest::encodeRow),
        Named.of("registry", TableMessagesTest::encodeFramedRow),
        Named.of("another field name", key -> encodeText("{'ID':%d}".formatted(key))),
        Named.of("Connect value", key -> encodeText("{'schema':{},'payload':%d}".formatted(key))),
        Named.of(
            "Connect struct",
            key -> encodeText("{'payload':{'id':%d},'schema':null}".formatted(key))),
        Named.of("Connect text", key -> encodeText("Struct{id=%d}".formatted(key))),
        Named.of("Avro long", key -> startFrame(1).writeSignedVarLong(key).toByteArray()),
        Named.of("Avro record", key -> startFrame(2).writeSignedVarLong(key).toByteArray()),
        Named.of(
            "Protobuf",
            key -> startFrame(4).writeByte(0).writeByte(8).writeVarLong(key).toByteArray()));
  }

  /** That is how ksqlDB writes a table, and Flink with {@code EXCEPT_KEY}. */
  @ParameterizedTest
  @MethodSource("streamIntegerSerializers")
  void takesThePrimaryKeyThatAValueLacksFromTheKey(LongFunction<byte[]> serializer) {
    for (long key : new long[] {7, 1234, 12345678, 825373492}) {
      TableMessage message = readMessage(serializer.apply(key), encodeText("{'FEEDER_ID':1}"));

      assertThat(message.primaryKey).isEqualTo(key);
      assertThat(message.isDeletion).isFalse();
      assertDeletion(serializer.apply(key), key);
    }
    assertThat(readMessage(null, encodeText("{'feeder_id':1}")).failure.cause())
        .contains("meter_id");
  }

  @Test
  void readsAKeyWhoseSchemaIdIsInAHeader() {
    Header header = new RecordHeader("__key_schema_id", startFrame(2).toByteArray());
    readMessage(new byte[] {14}, encodeRow(7), header);

    assertThat(readMessage(new byte[] {14}, null, header).primaryKey).isEqualTo(7L);
  }

  @Test
  void appliesTheEventsAndTheTombstoneOfDebezium() {
    plan = JobPlanner.planJob(JOB_FILE.formatted("after.", "BIGINT"), new ClusterSize(1, 1));
    byte[] key = encodeRow(7);
    String row = "{'meter_id':7,'feeder_id':1}";

    assertThat(
            readMessage(key, encodeText("{'before':null,'after':%s,'op':'c'}".formatted(row)))
                .isDeletion)
        .isFalse();
    assertDeletion(
        readMessage(null, encodeText("{'before':%s,'after':null,'op':'d'}".formatted(row))), 7L);
    assertDeletion(readMessage(key, encodeText("{'before':null,'after':null,'op':'d'}")), 7L);
    assertDeletion(key, 7L);
    assertThat(
            readMessage(key, encodeText("{'before':null,'after':null,'op':'t'}")).failure.cause())
        .contains("op=t");
  }

  /** Kafka Connect's JsonConverter writes these for a null value, with schemas.enable. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          payload.       | {'schema':null,'payload':null}
          payload.       | {'payload':null,'schema':{'type':'struct','optional':true}}
          payload.after. | {'schema':null,'payload':null}
          """)
  void deletesTheKeyOfAConnectEnvelopeWithoutAPayload(String prefix, String value) {
    plan = JobPlanner.planJob(JOB_FILE.formatted(prefix, "BIGINT"), new ClusterSize(1, 1));

    assertDeletion(readMessage(encodeRow(7), encodeText(value)), 7L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'schema':null,'payload':{}}",
        "{'schema':null,'payload':{'feeder_id':null}}",
        "{'payload':null}",
        "{'schema':null,'payload':null,'site':1}",
        "{'schema':null,'payload':null,'payload.feeder_id':1}"
      })
  void upsertsAnyOtherValueWithoutAPrimaryKey(String value) {
    plan = JobPlanner.planJob(JOB_FILE.formatted("payload.", "BIGINT"), new ClusterSize(1, 1));

    assertThat(readMessage(encodeRow(7), encodeText(value)).isDeletion).isFalse();
  }

  @Test
  void deletesARowThatDebeziumHasRewrittenAsDeleted() {
    assertThat(readMessage(null, encodeText("{'meter_id':7,'__deleted':'false'}")).isDeletion)
        .isFalse();
    assertDeletion(readMessage(null, encodeText("{'meter_id':7,'__deleted':'true'}")), 7L);
  }

  @Test
  void refusesADeletionEventWithACompositeKey() {
    byte[] key = encodeText("{'feeder_id':1,'meter_id':7}");

    TableMessage message = readMessage(key, encodeText("{'meter_id':7,'__deleted':'true'}"));

    assertThat(message.primaryKey).isNull();
    assertThat(message.failure.kind()).isEqualTo(TableFailure.Kind.AMBIGUOUS);
  }

  @Test
  void refusesATombstoneWithACompositeAvroKey() {
    byte[] key = startFrame(3).writeSignedVarLong(7).writeSignedVarLong(1).toByteArray();
    assertThat(readMessage(key, encodeRow(7)).failure).isNull();

    assertAmbiguousDeletion(key, "primary_key=meter_id");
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
  void ignoresAnUnreadableTombstoneBeforeTheFirstUpsert() {
    TableMessage message = readMessage(encodeText("north"), null);

    assertThat(message.primaryKey).isNull();
    assertThat(message.failure).isNull();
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

    TableMessage message = readMessage("ABCD".getBytes(UTF_8), null);

    assertThat(message.primaryKey).isNull();
    assertThat(message.failure.cause()).contains("the key of a deletion");
  }

  @Test
  void refusesOnlyAKeyWithTwoReadingsInATopicWithTwoEncodings() {
    readMessage("1234".getBytes(UTF_8), encodeRow(1234));
    readMessage(encodeInt(7), encodeRow(7));

    assertDeletion(encodeInt(7), 7L);
    assertDeletion("123".getBytes(UTF_8), 123L);
    assertAmbiguousDeletion("1234".getBytes(UTF_8), "0x31323334");
  }

  @Test
  void refusesAKeyWithTwoReadingsIfNoUpsertHasAKey() {
    readMessage(null, encodeRow(1234));

    assertDeletion(encodeInt(7), 7L);
    assertAmbiguousDeletion("1234".getBytes(UTF_8), "names no single row");
  }

  @ParameterizedTest
  @CsvSource({
    "BIGINT, 1",
    "BIGINT, '\"1\"'",
    "BIGINT, north",
    "VARCHAR, 1",
    "BIGINT, '{\"meter_id\":1}'",
    "BIGINT, '{\"meter_id\":2,\"feeder_id\":1}'",
    "BIGINT, '{\"meter_id\":12}'",
    "BIGINT, '{\"meter_id\":-2}'",
    "BIGINT, '{\"feeder_id\":1,\"meter_id\":2}'",
    "VARCHAR, '{\"meter_id\":\"12\"}'",
    "VARCHAR, '{\"a\":\"1\",\"meter_id\":\"2\"}'",
    "DOUBLE, 1.5"
  })
  void refusesATombstoneInATopicWithAnotherKey(String keyType, String messageKey) {
    plan = planJob(keyType);
    readMessage(messageKey.getBytes(UTF_8), encodeRow("2"));

    assertAmbiguousDeletion(messageKey.getBytes(UTF_8), "primary_key=meter_id");
  }

  @Test
  void deletesANumberWithLeadingZeros() {
    readMessage("00001234".getBytes(UTF_8), encodeRow(1234));

    assertDeletion("00001234".getBytes(UTF_8), 1234L);
  }

  private void assertDeletion(byte[] messageKey, Object expectedKey) {
    assertDeletion(readMessage(messageKey, null), expectedKey);
  }

  private static void assertDeletion(TableMessage message, Object expectedKey) {
    assertThat(message.failure).isNull();
    assertThat(message.isDeletion).isTrue();
    assertThat(message.primaryKey).isEqualTo(expectedKey);
  }

  private void assertAmbiguousDeletion(byte[] messageKey, String expectedCause) {
    TableMessage message = readMessage(messageKey, null);

    assertThat(message.primaryKey).isNull();
    assertThat(message.failure.kind()).isEqualTo(TableFailure.Kind.AMBIGUOUS);
    assertThat(message.failure.cause()).contains(expectedCause);
  }

  /** Reads a batch of one message. */
  private TableMessage readMessage(byte[] key, byte[] value, Header... headers) {
    TablePlan table = plan.tables().getFirst();
    var records =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, key, value, headers));
    var encodings = new TableKeyEncodings(table.getKeyColumn().type(), true, encodingBits);
    try (var messages =
            new TableMessages(
                table, registry, registry, new MemoryPool(1 << 20).createReservation("table"));
        var cursor = new MessageCursor()) {
      cursor.retainKeys();
      cursor.openRecords(
          CommittedRecords.fromResponse(
              new PartitionData().setRecords(records), new SourcePosition(0, null)));
      cursor.advanceMessage();
      messages.addMessage(0, cursor);
      TableMessage message = messages.resolveMessages(encodings).getFirst();
      encodingBits = encodings.getObservedBits();
      return message;
    }
  }

  private static WriterSchema parseAvro(String schema) {
    return WriterSchema.parseAvro(
        List.of(new WriterSchema.Document("key", schema.replace('\'', '"'))));
  }

  private static WriterSchema parseProtobuf() {
    var field =
        FieldDescriptorProto.newBuilder()
            .setName("id")
            .setNumber(1)
            .setType(FieldDescriptorProto.Type.TYPE_INT64);
    byte[] file =
        FileDescriptorProto.newBuilder()
            .addMessageType(DescriptorProto.newBuilder().setName("Key").addField(field))
            .build()
            .toByteArray();
    return WriterSchema.parseProtobuf(
        List.of(new WriterSchema.Document("key", Base64.getEncoder().encodeToString(file))));
  }

  private static ByteWriter startFrame(int schemaId) {
    return new ByteWriter().writeRawBytes(new byte[4], 0, 4).writeByte(schemaId);
  }

  private static byte[] encodeText(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private static JobPlan planJob(String keyType) {
    return JobPlanner.planJob(JOB_FILE.formatted("", keyType), new ClusterSize(1, 1));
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
