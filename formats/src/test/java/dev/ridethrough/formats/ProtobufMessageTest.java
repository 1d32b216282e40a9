package dev.ridethrough.formats;

import static dev.ridethrough.formats.TestMessages.createSchema;
import static dev.ridethrough.formats.TestMessages.parsePayloads;
import static dev.ridethrough.formats.TestSources.listValidRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.formats.WriterSchema.Document;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Protobuf's own writer produces the messages. */
class ProtobufMessageTest {
  private static final String METER_FILE =
      """
      name: 'meter.proto' package: 'grid' syntax: 'proto2'
      message_type { name: 'Meter'
        field { name: 'serial' number: 1 type: TYPE_STRING }
        field { name: 'rating' number: 2 type: TYPE_UINT32 default_value: '4000000000' } }
      """;

  /** A registry does not list this file, nor Google's. */
  private static final String DECIMAL_FILE =
      """
      name: 'confluent/type/decimal.proto' package: 'confluent.type' syntax: 'proto3'
      message_type { name: 'Decimal'
        field { name: 'value' number: 1 type: TYPE_BYTES }
        field { name: 'scale' number: 3 type: TYPE_INT32 } }
      """;

  private static final String READING_FILE =
      """
      name: 'reading.proto' package: 'grid' syntax: 'proto3'
      dependency: ['meter.proto', 'confluent/type/decimal.proto', 'google/protobuf/timestamp.proto',
        'google/protobuf/wrappers.proto']
      enum_type { name: 'State' value { name: 'OFF' number: 0 } value { name: 'ON' number: 1 } }
      message_type { name: 'Short'
        field { name: 'id' number: 1 type: TYPE_INT64 }
        field { name: 'ts' number: 2 type: TYPE_INT64 } }
      message_type { name: 'Outer' nested_type { name: 'Reading'
        field { name: 'id' number: 1 type: TYPE_INT64 }
        field { name: 'ts' number: 2 type_name: '.google.protobuf.Timestamp' }
        field { name: 'int32' number: 3 type: TYPE_INT32 }
        field { name: 'sint32' number: 4 type: TYPE_SINT32 }
        field { name: 'uint64' number: 5 type: TYPE_UINT64 }
        field { name: 'fixed32' number: 6 type: TYPE_FIXED32 }
        field { name: 'sfixed32' number: 7 type: TYPE_SFIXED32 }
        field { name: 'sfixed64' number: 8 type: TYPE_SFIXED64 }
        field { name: 'float' number: 9 type: TYPE_FLOAT }
        field { name: 'bool' number: 10 type: TYPE_BOOL }
        field { name: 'string' number: 11 type: TYPE_STRING }
        field { name: 'state' number: 12 type_name: 'State' }
        field { name: 'wrapped' number: 13 type_name: 'google.protobuf.Int64Value' }
        field { name: 'decimal' number: 14 type_name: 'confluent.type.Decimal' }
        field { name: 'meter' number: 15 type_name: 'Meter' }
        field { name: 'phases' number: 16 type: TYPE_DOUBLE label: LABEL_REPEATED }
        field { name: 'meters' number: 17 type_name: 'Meter' label: LABEL_REPEATED }
        field { name: 'counts' number: 18 type_name: 'CountsEntry' label: LABEL_REPEATED }
        field { name: 'first' number: 19 type: TYPE_INT32 oneof_index: 0 }
        field { name: 'second' number: 20 type: TYPE_INT32 oneof_index: 0 }
        field { name: 'optional' number: 21 type: TYPE_INT32 oneof_index: 1 proto3_optional: true }
        oneof_decl { name: 'choice' } oneof_decl { name: '_optional' }
        nested_type { name: 'CountsEntry' options { map_entry: true }
          field { name: 'key' number: 1 type: TYPE_STRING }
          field { name: 'value' number: 2 type: TYPE_INT32 } } } }
      """;

  private static final String FULL_MESSAGE =
      """
      id: -7 ts { seconds: 3 nanos: 4999999 } int32: -1 sint32: -2 uint64: 18446744073709551615
      fixed32: 4294967295 sfixed32: -3 sfixed64: -4 float: 230.1 bool: true string: 'text' state: ON
      wrapped {} decimal { value: '\\377\\000' scale: 1 } meter { serial: 'm' } phases: [1, 2.5]
      meters { serial: 'a' } meters { serial: 'b' rating: 1 } counts { key: 'x' value: 8 }
      counts { key: 'y' value: 0 } first: 5 optional: 0
      """;

  /** The count and the indexes of Outer.Reading, in zigzag encoding. */
  private static final byte[] READING_INDEXES = {4, 2, 0};

  private final WriterSchema writer =
      WriterSchema.parseProtobuf(
          List.of(encodeFile("meter.proto", METER_FILE), encodeFile("root", READING_FILE)));

  @ParameterizedTest
  @CsvSource({
    "int32 INT, -1, 0",
    "sint32 INT, -2, 0",
    "uint64 VARCHAR, 18446744073709551615, 0",
    "fixed32 BIGINT, 4294967295, 0",
    "sfixed32 BIGINT, -3, 0",
    "sfixed64 BIGINT, -4, 0",
    "float DECIMAL, 23010, 0",
    "bool BOOLEAN, 1, 0",
    "string VARCHAR, text, ''",
    "state VARCHAR, ON, OFF",
    "state INT, 1, 0",
    "wrapped BIGINT, 0, null",
    "decimal DECIMAL, -2560, null",
    "meter.serial VARCHAR, m, null",
    "meter.rating BIGINT, null, null",
    "phases.1 DECIMAL, 250, null",
    "meters.1.serial VARCHAR, b, null",
    "counts.x INT, 8, null",
    "counts.y INT, 0, null",
    "first INT, 5, null",
    "optional INT, 0, null",
    "unknown INT, null, null"
  })
  void readsAFieldOrItsDefault(String column, String expected, String expectedDefault)
      throws Exception {
    InputSchema schema = createSchema(List.of(), "id BIGINT", "ts TIMESTAMP", column);

    RowBatch batch =
        parsePayloads(
            schema,
            writer,
            encodeReading(FULL_MESSAGE),
            encodeReading("ts {}"),
            encodeReading(FULL_MESSAGE));

    String fullRow = "[-7, 3004, " + expected + "]";
    assertThat(listValidRows(batch))
        .map(String::valueOf)
        .containsExactly(fullRow, "[0, 0, " + expectedDefault + "]", fullRow);
  }

  @Test
  void mergesConcatenatedMessages() throws Exception {
    InputSchema schema =
        createSchema(
            List.of(),
            "id BIGINT",
            "ts TIMESTAMP",
            "string VARCHAR",
            "first INT",
            "meter.serial VARCHAR");
    byte[] bytes =
        encodeReading(FULL_MESSAGE, "id: 9 string: 'later' second: 1 meter { rating: 2 }");

    assertThat(listValidRows(parsePayloads(schema, writer, bytes)))
        .containsExactly(Arrays.asList(9L, 3_004L, "later", null, "m"));
  }

  @Test
  void readsTheFirstTypeAndRejectsAnOmittedEventTime() {
    InputSchema schema = createSchema(List.of(), "id BIGINT", "ts TIMESTAMP");

    RowBatch batch =
        parsePayloads(
            schema, writer, new byte[] {0, 8, 1, 16, 2}, new byte[] {0, 8, 1}, new byte[] {2, 4});

    assertThat(listValidRows(batch)).containsExactly(List.of(1L, 2L));
    assertThat(batch.listRejections())
        .map(Rejection::message)
        .satisfiesExactly(
            message -> assertThat(message).contains("ts is the event time"),
            message -> assertThat(message).contains("index=2 is outside its 2 choices"));
  }

  @Test
  void givesOneRowForEachMutatedMessage() throws Exception {
    InputSchema schema =
        createSchema(
            List.of(),
            "id BIGINT",
            "ts TIMESTAMP",
            "decimal DECIMAL",
            "float DECIMAL",
            "counts.x INT",
            "phases.1 DECIMAL",
            "meters.0.serial VARCHAR");
    TestMessages.assertOneRowForEachMutation(schema, writer, encodeReading(FULL_MESSAGE));
  }

  @Test
  void refusesASchemaInTextForm() {
    assertThatThrownBy(
            () -> WriterSchema.parseProtobuf(List.of(new Document("root", "syntax = \"proto3\";"))))
        .hasMessageContaining("format=serialized");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "type_name: '.google.protobuf.Duration' | v.seconds BIGINT | 1a02081e | [1, 2, 30]",
        "type_name: '.google.type.Money' | v.units BIGINT | 1a021002 | [1, 2, 2]",
        "type: TYPE_ENUM type_name: '.google.type.DayOfWeek' | v VARCHAR | 1801 | [1, 2, MONDAY]",
        "type: TYPE_ENUM type_name: '.google.rpc.Code' | v INT | 1801 | does not define",
        "type_name: '.other.Power' | v.kw INT | 1a020801 | does not define",
        "type: TYPE_GROUP type_name: '.M' | v.id INT | 1b08011c | group encoding",
        "type: TYPE_BYTES | v INT | 1a0135 | of type bytes"
      })
  void readsABuiltInTypeAndRejectsAnUnreadableOne(
      String type, String column, String fieldHex, String expected) {
    String file =
        """
        dependency: ['google/protobuf/duration.proto', 'google/type/money.proto',
          'google/type/dayofweek.proto', 'google/rpc/code.proto']
        message_type { name: 'M' field { name: 'id' number: 1 type: TYPE_INT64 }
          field { name: 'ts' number: 2 type: TYPE_INT64 } field { name: 'v' number: 3 %s } }
        """
            .formatted(type);

    RowBatch batch =
        parsePayloads(
            createSchema(List.of(), "id BIGINT", "ts TIMESTAMP", column),
            WriterSchema.parseProtobuf(List.of(encodeFile("root", file))),
            HexFormat.of().parseHex("0008011002" + fieldHex));

    assertThat(listValidRows(batch) + " " + batch.listRejections()).contains(expected);
  }

  @Test
  void readsTheValuesThatProtobufWrites() throws Exception {
    InputSchema schema =
        createSchema(
            List.of(),
            "id BIGINT",
            "ts TIMESTAMP",
            "int32 INT",
            "sint32 INT",
            "uint64 VARCHAR",
            "fixed32 BIGINT",
            "sfixed64 BIGINT",
            "float DECIMAL",
            "wrapped BIGINT",
            "phases.1 DECIMAL",
            "counts.x INT");
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      long wide = random.nextLong() >> random.nextInt(64);
      long narrow = random.nextInt() >> random.nextInt(32);
      long unsigned = Integer.toUnsignedLong((int) narrow);
      String text =
          """
          id: %1$d ts { seconds: %4$d } int32: %2$d sint32: %2$d uint64: %3$s fixed32: %4$d
          sfixed64: %1$d float: %5$s wrapped { value: %1$d } phases: [0, %6$s]
          counts { key: 'x' value: %2$d }
          """
              .formatted(
                  wide,
                  narrow,
                  Long.toUnsignedString(wide),
                  unsigned,
                  (narrow >> 8) / 4.0,
                  narrow / 100.0);

      assertThat(listValidRows(parsePayloads(schema, writer, encodeReading(text))))
          .containsExactly(
              List.of(
                  wide,
                  unsigned * 1000,
                  narrow,
                  narrow,
                  Long.toUnsignedString(wide),
                  unsigned,
                  wide,
                  25 * (narrow >> 8),
                  wide,
                  narrow,
                  narrow));
    }
  }

  private static byte[] encodeReading(String... texts) throws Exception {
    FileDescriptor[] dependencies = {
      FileDescriptor.buildFrom(parseFile(METER_FILE), new FileDescriptor[0]),
      FileDescriptor.buildFrom(parseFile(DECIMAL_FILE), new FileDescriptor[0]),
      TimestampProto.getDescriptor(),
      WrappersProto.getDescriptor()
    };
    FileDescriptor file = FileDescriptor.buildFrom(parseFile(READING_FILE), dependencies);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(READING_INDEXES);
    for (String text : texts) {
      DynamicMessage.Builder message =
          DynamicMessage.newBuilder(file.getMessageTypes().getLast().getNestedTypes().getFirst());
      TextFormat.merge(text, message);
      message.build().writeTo(output);
    }
    return output.toByteArray();
  }

  private static Document encodeFile(String name, String text) {
    return new Document(name, Base64.getEncoder().encodeToString(parseFile(text).toByteArray()));
  }

  private static FileDescriptorProto parseFile(String text) {
    try {
      return TextFormat.parse(text, FileDescriptorProto.class);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
