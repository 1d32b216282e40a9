package dev.ridethrough.formats;

import static dev.ridethrough.formats.TestMessages.createSchema;
import static dev.ridethrough.formats.TestMessages.parsePayloads;
import static dev.ridethrough.formats.TestSources.TIME_MILLIS;
import static dev.ridethrough.formats.TestSources.listValidRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.formats.WriterSchema.Document;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Conversions;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Avro's own writer produces the messages. */
class AvroMessageTest {
  private static final String METER =
      "{'type': 'record', 'name': 'Meter', 'fields': [{'name': 'serial', 'type': 'string'},"
          + " {'name': 'parent', 'type': ['null', 'Meter']}]}";

  @ParameterizedTest
  @MethodSource("listValues")
  void convertsEachType(String type, Object value, String columnType, Object expected) {
    WriterSchema.Avro writer = parseSchema("{'name': 'v', 'type': %s}".formatted(type));
    Schema valueSchema = writer.schema().getField("v").schema();
    Object datum =
        switch (valueSchema.getType()) {
          case ENUM -> new GenericData.EnumSymbol(valueSchema, value);
          case FIXED -> new GenericData.Fixed(valueSchema, (byte[]) value);
          default -> value;
        };
    InputSchema schema = createSchema(List.of(), "id BIGINT", "ts TIMESTAMP", "v " + columnType);

    RowBatch batch = parsePayloads(schema, writer, encodeRecord(writer, datum));

    assertThat(listValidRows(batch)).containsExactly(Arrays.asList(7L, TIME_MILLIS, expected));
  }

  static Stream<Arguments> listValues() {
    String decimal = "'logicalType': 'decimal', 'precision': 4, 'scale': 1";
    String uuid = "00112233-4455-6677-8899-aabbccddeeff";
    ByteBuffer bigDecimal =
        new Conversions.BigDecimalConversion().toBytes(new BigDecimal("-1.250"), null, null);
    return Stream.of(
        Arguments.of("'long'", Long.MIN_VALUE, "BIGINT", Long.MIN_VALUE),
        Arguments.of("'int'", -5, "VARCHAR", "-5"),
        Arguments.of("'float'", 230.1f, "DECIMAL", 23_010L),
        Arguments.of("'double'", 0.1 + 0.2, "DECIMAL", 30L),
        Arguments.of("'boolean'", true, "BOOLEAN", 1L),
        Arguments.of("'string'", "é😀", "VARCHAR", "é😀"),
        Arguments.of("'string'", "2027-01-15T08:00:00Z", "TIMESTAMP", TIME_MILLIS),
        Arguments.of("['null', 'long']", null, "BIGINT", null),
        Arguments.of("['string', 'null', 'long']", 3L, "BIGINT", 3L),
        Arguments.of("{'type': 'enum', 'name': 'E', 'symbols': ['A', 'B']}", "B", "VARCHAR", "B"),
        Arguments.of(formatLong("timestamp-millis"), 150_000_000L, "TIMESTAMP", 150_000_000L),
        Arguments.of(formatLong("timestamp-micros"), 5_999L, "TIMESTAMP", 5L),
        Arguments.of(formatLong("timestamp-nanos"), 5_999_999L, "TIMESTAMP", 5L),
        Arguments.of(formatLong("local-timestamp-millis"), 3_600_005L, "TIMESTAMP", 5L),
        Arguments.of("{'type': 'int', 'logicalType': 'date'}", 1, "TIMESTAMP", 23 * 3_600_000L),
        Arguments.of(
            "{'type': 'bytes', %s}".formatted(decimal),
            ByteBuffer.wrap(new byte[] {-1, 0}),
            "DECIMAL",
            -2_560L),
        Arguments.of(
            "{'type': 'fixed', 'name': 'F', 'size': 2, %s}".formatted(decimal),
            new byte[] {0, 15},
            "VARCHAR",
            "1.5"),
        Arguments.of(
            "{'type': 'bytes', 'logicalType': 'big-decimal'}", bigDecimal, "DECIMAL", -125L),
        Arguments.of(
            "{'type': 'fixed', 'name': 'F', 'size': 16, 'logicalType': 'uuid'}",
            HexFormat.of().parseHex(uuid.replace("-", "")),
            "VARCHAR",
            uuid));
  }

  @Test
  void readsPathsThroughReferencesArraysAndMapsAndSkipsTheRest() {
    WriterSchema.Avro writer =
        parseSchema(
            "{'name': 'skipped', 'type': {'type': 'map', 'values': {'type': 'array', 'items':"
                + " 'Meter'}}}",
            "{'name': 'meter', 'type': ['null', 'Meter']}",
            "{'name': 'phases', 'type': {'type': 'array', 'items': 'double'}}",
            "{'name': 'tags', 'type': {'type': 'map', 'values': 'string'}}");
    Schema meterSchema = writer.schema().getField("meter").schema().getTypes().getLast();
    GenericRecord meter = createRecord(meterSchema, "m", createRecord(meterSchema, "p", null));
    byte[] full =
        encodeRecord(
            writer,
            Map.of("k", List.of(meter)),
            meter,
            List.of(1.0, 2.5, 3.0),
            Map.of("a", "x", "Region", "north"));
    byte[] empty = encodeRecord(writer, Map.of(), null, List.of(), Map.of());
    InputSchema schema =
        createSchema(
            List.of(3),
            "id BIGINT",
            "ts TIMESTAMP",
            "meter.parent.serial VARCHAR",
            "phases.1 DECIMAL",
            "tags.region VARCHAR");

    assertThat(listValidRows(parsePayloads(schema, writer, full, empty)))
        .containsExactly(
            List.of(7L, TIME_MILLIS, "p", 250L, "north"),
            Arrays.asList(7L, TIME_MILLIS, null, null, null));
    TestMessages.assertOneRowForEachMutation(schema, writer, full);
  }

  @Test
  void readsEachMessageOfABatchWithItsOwnSchema() {
    List<WriterSchema.Avro> versions =
        List.of(
            parseSchema("{'name': 'wh', 'type': 'int'}"),
            parseSchema(
                "{'name': 'note', 'type': 'string'}",
                "{'name': 'energy', 'aliases': ['wh'], 'type': 'long'}"));
    InputSchema schema =
        createSchema(List.of(2), "id BIGINT", "ts TIMESTAMP", "wh BIGINT", "note VARCHAR");
    MessageParser parser =
        new MessageParser(
            schema,
            0,
            Map.<SchemaId, WriterSchema>of(
                    new SchemaId.Numeric(0),
                    versions.get(0),
                    new SchemaId.Numeric(1),
                    versions.get(1),
                    new SchemaId.Numeric(2),
                    new WriterSchema.Json(ConnectTypes.NONE))
                ::get);
    byte[] json = "{\"id\": 7, \"ts\": 5, \"wh\": 3}".getBytes(UTF_8);
    List<byte[]> payloads =
        List.of(
            encodeRecord(versions.get(0), 1), encodeRecord(versions.get(1), "n", 2L), json, json);
    for (int id = 0; id < payloads.size(); id++) {
      byte[] bytes =
          ByteBuffer.allocate(5 + payloads.get(id).length)
              .put((byte) 0)
              .putInt(id)
              .put(payloads.get(id))
              .array();
      parser.parseMessage(bytes, 0, bytes.length);
    }
    parser.parseMessage(json, 0, json.length);
    RowBatch batch = parser.buildBatch();

    assertThat(listValidRows(batch))
        .containsExactly(
            Arrays.asList(7L, TIME_MILLIS, 1L, null),
            List.of(7L, TIME_MILLIS, 2L, "n"),
            Arrays.asList(7L, 5L, 3L, null),
            Arrays.asList(7L, 5L, 3L, null));
    assertThat(batch.listRejections().getFirst().message()).contains("no schema with id=3");
  }

  @Test
  void namesTheCauseOfEachRejection() {
    WriterSchema.Avro writer =
        parseSchema("{'name': 'nulls', 'type': {'type': 'array', 'items': 'null'}}");
    byte[] valid = encodeRecord(writer, List.of());
    byte[] endless = Arrays.copyOf(valid, valid.length + 9);
    Arrays.fill(endless, valid.length - 1, endless.length - 2, (byte) 0xFE);
    endless[endless.length - 2] = 1;

    assertRejection(
        writer, "v BIGINT", List.of(2), valid, "missing the key v but has the undeclared 'nulls'");
    assertRejection(
        writer, "nulls BIGINT", List.of(), valid, "nulls is of type array, not a value");
    assertRejection(
        writer, "v BIGINT", List.of(), Arrays.copyOf(valid, 20), "bytes follow the record");
    assertRejection(writer, "v BIGINT", List.of(), endless, "too many empty or nested values");
  }

  private static void assertRejection(
      WriterSchema writer,
      String column,
      List<Integer> aggregated,
      byte[] payload,
      String expected) {
    RowBatch batch =
        parsePayloads(
            createSchema(aggregated, "id BIGINT", "ts TIMESTAMP", column), writer, payload);
    assertThat(batch.listRejections())
        .singleElement()
        .extracting(Rejection::message)
        .asString()
        .contains(expected);
  }

  private static String formatLong(String logicalType) {
    return "{'type': 'long', 'logicalType': '%s'}".formatted(logicalType);
  }

  /** Returns a record of id, ts and {@code fields}, which may refer to the type Meter. */
  private static WriterSchema.Avro parseSchema(String... fields) {
    String text =
        ("{'type': 'record', 'name': 'Reading', 'fields': [{'name': 'id', 'type': 'long'}, {'name':"
                + " 'ts', 'type': 'long'}, %s]}")
            .formatted(String.join(",", fields));
    return (WriterSchema.Avro)
        WriterSchema.parseAvro(
            Stream.of(METER, text).map(json -> new Document("", json.replace('\'', '"'))).toList());
  }

  private static GenericRecord createRecord(Schema schema, Object... values) {
    GenericRecord record = new GenericData.Record(schema);
    IntStream.range(0, values.length).forEach(index -> record.put(index, values[index]));
    return record;
  }

  /** The blocking encoder also writes the sizes of blocks. */
  private static byte[] encodeRecord(WriterSchema.Avro writer, Object... values) {
    Object[] allValues = Stream.concat(Stream.of(7L, TIME_MILLIS), Arrays.stream(values)).toArray();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Encoder encoder = EncoderFactory.get().blockingBinaryEncoder(output, null);
    try {
      new GenericDatumWriter<>(writer.schema())
          .write(createRecord(writer.schema(), allValues), encoder);
      encoder.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  @Test
  void fillsTheColumnsOfANameAndOfItsAlias() {
    WriterSchema.Avro writer = parseSchema("{'name': 'energy', 'aliases': ['wh'], 'type': 'long'}");
    InputSchema schema =
        createSchema(List.of(2), "id BIGINT", "ts TIMESTAMP", "wh BIGINT", "energy VARCHAR");

    assertThat(listValidRows(parsePayloads(schema, writer, encodeRecord(writer, 5L))))
        .containsExactly(List.of(7L, TIME_MILLIS, 5L, "5"));
  }

  @Test
  void prefersTheExactSpellingAndRejectsAnAmbiguousOne() {
    WriterSchema.Avro writer =
        parseSchema(
            "{'name': 'mwh', 'type': 'long'}",
            "{'name': 'MWh', 'type': 'long'}",
            "{'name': 'tags', 'type': {'type': 'map', 'values': 'long'}}");
    byte[] payload = encodeRecord(writer, 5L, 0L, Map.of("kw", 1L, "KW", 2L));
    InputSchema schema = createSchema(List.of(), "id BIGINT", "ts TIMESTAMP", "mwh BIGINT");

    assertThat(listValidRows(parsePayloads(schema, writer, payload)))
        .containsExactly(List.of(7L, TIME_MILLIS, 5L));
    assertRejection(writer, "MWH BIGINT", List.of(2), payload, "several fields");
    assertRejection(writer, "tags.kw BIGINT", List.of(), payload, "has both");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'logicalType': 'decimal', 'scale': 2",
        "'logicalType': 'decimal', 'precision': 4, 'scale': '2'",
        "'doc': 'cents'"
      })
  void rejectsBytesWithoutAValidDecimalAnnotation(String annotation) {
    WriterSchema.Avro writer =
        parseSchema("{'name': 'v', 'type': {'type': 'bytes', %s}}".formatted(annotation));

    assertRejection(
        writer,
        "v DECIMAL",
        List.of(),
        encodeRecord(writer, ByteBuffer.wrap(new byte[] {53})),
        "decimal annotation");
  }

  @Test
  void readsTheValuesThatAvroWrites() {
    WriterSchema.Avro writer =
        parseSchema(
            "{'name': 'a', 'type': ['null', 'long', 'int']}",
            "{'name': 'skipped', 'type': {'type': 'array', 'items': 'string'}}",
            "{'name': 'b', 'type': {'type': 'bytes', 'logicalType': 'decimal', 'precision': 10,"
                + " 'scale': 2}}",
            "{'name': 'c', 'type': 'float'}",
            "{'name': 'd', 'type': {'type': 'array', 'items': 'double'}}",
            "{'name': 'e', 'type': {'type': 'map', 'values': 'string'}}");
    InputSchema schema =
        createSchema(
            List.of(),
            "id BIGINT",
            "ts TIMESTAMP",
            "a BIGINT",
            "b DECIMAL",
            "c DECIMAL",
            "d.1 DECIMAL",
            "e.k VARCHAR");
    Random random = new Random(1);
    for (int trial = 0; trial < 2000; trial++) {
      Long integer = trial % 5 == 0 ? null : random.nextLong() >> random.nextInt(64);
      long cents = random.nextInt() >> random.nextInt(32);
      long quarters = random.nextInt() >> random.nextInt(8, 32);
      String text = Character.toString(random.nextInt(0xD800)).repeat(random.nextInt(100));
      byte[] payload =
          encodeRecord(
              writer,
              integer,
              Collections.nCopies(trial % 4, text),
              ByteBuffer.wrap(BigInteger.valueOf(cents).toByteArray()),
              quarters / 4f,
              List.of(0.0, cents / 100.0),
              Map.of("j", "", "k", text));

      assertThat(listValidRows(parsePayloads(schema, writer, payload)))
          .containsExactly(
              Arrays.asList(7L, TIME_MILLIS, integer, cents, 25 * quarters, cents, text));
    }
  }

  @Test
  void rejectsASchemaThatSpellsAnAggregatedColumnDifferently() {
    WriterSchema.Avro writer = parseSchema("{'name': 'energyWh', 'type': 'long'}");

    assertRejection(
        writer,
        "energy_wh BIGINT",
        List.of(0, 2),
        encodeRecord(writer, 5L),
        "but has the undeclared 'energyWh'");
  }

  @Test
  void guessesNoZoneForALocalTimestamp() {
    var endpoint = new KafkaEndpoint("input", null, null, null, "http://registry");
    assertThat(listValidRows(parseLocalTimestamp(JsonCodec.encodeValue(1, endpoint)))).isEmpty();
  }

  @Test
  void acceptsASimilarFieldOnceAnUpdateHasReplacedTheColumn() {
    WriterSchema.Avro writer =
        parseSchema(
            "{'name': 'import_wh', 'type': 'long'}", "{'name': 'export_wh', 'type': 'long'}");
    InputSchema columns =
        createSchema(List.of(), "id BIGINT", "ts TIMESTAMP", "wh BIGINT", "import_wh BIGINT");
    InputSchema schema = TestSources.createSchema(columns.source(), 2, 10_000, List.of(3));

    assertThat(listValidRows(parsePayloads(schema, writer, encodeRecord(writer, 5L, 6L))))
        .containsExactly(Arrays.asList(7L, TIME_MILLIS, null, 5L));
  }

  @ParameterizedTest
  @CsvSource({"voltage_class", "volt_age"})
  void rejectsAnyFieldBesideAnAbsentColumn(String field) {
    WriterSchema.Avro writer = parseSchema("{'name': '%s', 'type': 'long'}".formatted(field));
    var source = createSchema(List.of(), "id BIGINT", "ts TIMESTAMP", "voltage BIGINT").source();
    InputSchema schema = TestSources.createSchema(source, 2, 10_000, List.of(0, 2));

    assertThat(listValidRows(parsePayloads(schema, writer, encodeRecord(writer, 5L)))).isEmpty();
  }

  private static RowBatch parseLocalTimestamp(byte[] storedEndpoint) {
    String text =
        "{'type': 'record', 'name': 'R', 'fields': [{'name': 'id', 'type': 'long'}, {'name': 'ts', 'type': %s}]}"
            .formatted(formatLong("local-timestamp-millis"));
    var writer =
        (WriterSchema.Avro)
            WriterSchema.parseAvro(List.of(new Document("", text.replace('\'', '"'))));
    var source =
        TestSources.SCHEMA
            .source()
            .withKafka(JsonCodec.decodeValue(1, storedEndpoint, KafkaEndpoint.class));
    return parsePayloads(TestSources.SCHEMA.withSource(source), writer, encodeRecord(writer));
  }
}
