package dev.ridethrough.formats;

import static dev.ridethrough.formats.TestSources.TIME_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import com.google.type.Date;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.TextFormat;
import dev.ridethrough.formats.WriterSchema.Document;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads the temporal and decimal types of Debezium and Kafka Connect from each converter. */
class ConnectTypesTest {
  private static final String DECIMAL_SCHEMA =
      "{'title':'%s','connect.parameters':{'scale':'2'}}".formatted(ConnectTypes.DECIMAL_NAME);
  private static final String DEBEZIUM_TIMESTAMP = "io.debezium.time.Timestamp";

  private String columnName = "v";
  private String timeZone = "+02:00";
  private String columnType = "TIMESTAMP";
  private int parserVersion = 2;

  @ParameterizedTest
  @CsvSource({
    "io.debezium.time.Date, 19919, 2024-07-14T22:00:00Z",
    "org.apache.kafka.connect.data.Date, 20000, 2024-10-03T22:00:00Z",
    "io.debezium.time.Timestamp, 1721044800001, 2024-07-15T10:00:00.001Z",
    "io.debezium.time.MicroTimestamp, 1721044800001999, 2024-07-15T10:00:00.001Z",
    "io.debezium.time.NanoTimestamp, -1, 1969-12-31T21:59:59.999Z",
    "org.apache.kafka.connect.data.Timestamp, 1721044800001, 2024-07-15T12:00:00.001Z"
  })
  void convertsAPointInTime(String typeName, long value, Instant expected) {
    parseInEveryFormat(typeName, value)
        .forEach(batch -> assertValue(batch, expected.toEpochMilli()));
  }

  @ParameterizedTest
  @CsvSource({
    "io.debezium.time.Date, source.time_zone",
    "io.debezium.time.Timestamp, source.time_zone",
    "io.debezium.time.Time, no point in time",
    "io.debezium.time.MicroDuration, no point in time",
    "io.debezium.time.Year, no point in time",
    "org.apache.kafka.connect.data.Time, no point in time"
  })
  void rejectsATypeWithoutADateOrAZoneExceptAsANumber(String typeName, String message) {
    timeZone = null;
    parseInEveryFormat(typeName, 2000).forEach(batch -> assertRejection(batch, message));
    columnType = "BIGINT";
    parseInEveryFormat(typeName, 2000).forEach(batch -> assertValue(batch, 2000));
  }

  @Test
  void pausesAtADebeziumTimestampWithoutAZoneInAJobOfAnEarlierRelease() {
    parserVersion = 1;
    timeZone = null;

    assertThatThrownBy(() -> parseInEveryFormat(DEBEZIUM_TIMESTAMP, TIME_MILLIS))
        .isInstanceOf(SchemaUnavailableException.class)
        .hasMessageContainingAll("source.time_zone", "job update");
  }

  @Test
  void rejectsAnIntegerThatCouldOnlyBeIn1970() {
    timeZone = null;
    assertRejection(
        parseAvro("{'type':'int','logicalType':'time-millis'}", 3_600_000), "time-millis");
    assertRejection(parseAvro("'int'", 20_000), "32-bit");
    assertRejection(
        parseProtobuf(
            FieldDescriptorProto.newBuilder().setType(FieldDescriptorProto.Type.TYPE_INT32),
            20_000),
        "32-bit");
  }

  @Test
  void convertsAProtobufDateOnlyIfItIsComplete() {
    var field = FieldDescriptorProto.newBuilder().setTypeName(".google.type.Date");
    Date.Builder date = Date.newBuilder().setMonth(7).setDay(15);

    assertRejection(parseProtobuf(field, date.build()), "year=0");
    assertValue(
        parseProtobuf(field, date.setYear(2024).build()),
        Instant.parse("2024-07-14T22:00:00Z").toEpochMilli());
  }

  @Test
  void convertsDecimals() {
    columnType = "DECIMAL";
    String variableScale =
        "{'type':'record','name':'io.debezium.data.VariableScaleDecimal','fields':"
            + "[{'name':'scale','type':'int'},{'name':'value','type':'bytes'}]}";
    // The scale, the length, and a number whose encoding is the byte 42.
    assertValue(parseAvro(variableScale, 1, 1, 21), 420);
    // In Base64, 1234 is the bytes d7 6d f8.
    parseJson(ConnectTypes.DECIMAL_NAME, "'1234'").forEach(batch -> assertValue(batch, -2_658_824));
    parseJson(ConnectTypes.DECIMAL_NAME, "12.5").forEach(batch -> assertValue(batch, 1_250));
    parseJson(ConnectTypes.DECIMAL_NAME, "'?'").forEach(batch -> assertRejection(batch, "Base64"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          v.0     | [%d]       | 'type':'array','items':%s                           | {'items':%s}
          v.a.b   | {'a.b':%d} | 'type':'map','keys':{'type':'string'},'values':%s   | {'additionalProperties':%s}
          v.0.1   | [[5,%d]]   | 'type':'map','keys':{'type':'int32'},'values':%s    | {'items':{'items':[{},%s]}}
          v.0.at  | [{'at':%d}]| 'type':'array','items':{'fields':[%s]}              | {'items':{'$ref':'#/properties/v/d'},'d':{'anyOf':[{'$ref':'#/properties/v/d'},{'properties':{'at':%s}}]}}
          """)
  void convertsATimeInsideAnArrayOrAMap(
      String path, String value, String envelopeType, String jsonSchemaType) {
    columnName = path;
    String type = "{'field':'at','name':'%1$s','title':'%1$s'}".formatted(DEBEZIUM_TIMESTAMP);

    parseJson(
            envelopeType.formatted(type),
            jsonSchemaType.formatted(type),
            value.formatted(TIME_MILLIS))
        .forEach(batch -> assertValue(batch, TIME_MILLIS - 7_200_000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{ 'schema' : %s, 'payload': %s}", "{'payload':%2$s,'schema':%1$s}"})
  void findsTheSchemaOfAnEnvelopeInAnyLayout(String layout) {
    String envelope =
        layout.formatted(
            "{'fields':[{'field':'v','name':'%s'}]}".formatted(DEBEZIUM_TIMESTAMP),
            "{'id':1,'ts':%1$d,'v':%1$d}".formatted(TIME_MILLIS));

    assertValue(
        BatchParser.parseBatch(
            InputFormat.NDJSON, formatJson(envelope).getBytes(UTF_8), createSchema("payload.")),
        TIME_MILLIS - 7_200_000);
  }

  /** The value is in milliseconds in the first branch, and in microseconds in the second. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'properties':{'v':%s,'kind':{'const':'a'}}         | 'properties':{'v':%s,'kind':{'const':'b'}}
          'properties':{'v':%s,'kind':{'enum':['a','c']}}    | 'properties':{'v':%s}
          'properties':{'v':%s,'kind':{'type':'integer'}}    | 'properties':{'v':%s,'kind':{'type':['string']}}
          'properties':{'v':%s},'required':['site']          | 'properties':{'v':%s},'required':['kind']
          'properties':{'v':%s},'additionalProperties':false | 'allOf':[{'properties':{'v':{}}},{'properties':{'v':%s}}]
          '$ref':'#/oneOf/0/d','d':{'allOf':[{'required':['site']}],'properties':{'v':%s}} | 'properties':{'v':%s}
          """)
  void takesTheTypeOfTheBranchThatARecordMatches(String firstBranch, String secondBranch) {
    String schema =
        "{'oneOf':[{%s},{%s}]}"
            .formatted(
                firstBranch.formatted("{'title':'%s'}".formatted(DEBEZIUM_TIMESTAMP)),
                secondBranch.formatted("{'title':'io.debezium.time.MicroTimestamp'}"));

    assertValue(
        parseRecord(schema, "{'id':1,'ts':%1$d,'v':%1$d000,'kind':'b'}".formatted(TIME_MILLIS)),
        TIME_MILLIS - 7_200_000);
  }

  @Test
  void ignoresTheTypeOfAnExcludedBranchIfTheSelectedOneLacksTheField() {
    String schema =
        "{'oneOf':[{'properties':{'kind':{'const':'a'},'v':%s}},{'properties':{'kind':{'const':'b'}}}]}"
            .formatted(DECIMAL_SCHEMA);

    assertValue(parseDecimalText(schema, "a", "BNI="), 1_234);
    assertValue(parseDecimalText(schema, "b", "1234"), 123_400);
    assertValue(parseDecimalText(schema.replace("'const':'b'", ""), "a", "BNI="), 1_234);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'patternProperties':{'(':%s}}",
        "{'if':{'properties':{'kind':{'const':'a'}}},'then':{'properties':{'v':%s}}}"
      })
  void rejectsAValueWhoseTypeDependsOnAnInvalidPatternOrACondition(String schema) {
    assertRejection(parseDecimalText(schema.formatted(DECIMAL_SCHEMA), "a", "1234"), "branches");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'patternProperties':{'^v':%s}} | BNI= | 1234",
        "{'patternProperties':{'^V':%s}} | 1234 | 123400",
        "{'patternProperties':{'^v':{}},'additionalProperties':%s} | 1234 | 123400",
        "{'patternProperties':{'^w':{}},'additionalProperties':%s} | BNI= | 1234"
      })
  void takesTheTypeOfThePatternThatMatchesTheName(String schema, String text, long expected) {
    assertValue(parseDecimalText(schema.formatted(DECIMAL_SCHEMA), "a", text), expected);
  }

  @Test
  void takesTheTypeThatAPatternOrAConditionLeaves() {
    String closedMap = "{'patternProperties':{'.':%s},'additionalProperties':false}";
    String conditional =
        "{'if':{'properties':{'kind':{'const':'a'}}},'then':{},'else':{'properties':{'v':%s}}}";

    assertValue(parseDecimalText(closedMap.formatted(DECIMAL_SCHEMA), "a", "BNI="), 1_234);
    assertValue(parseDecimalText(conditional.formatted(DECIMAL_SCHEMA), "b", "BNI="), 1_234);
  }

  @Test
  void takesTheTypeOfTheBranchThatAValueMatches() {
    columnType = "DECIMAL";
    String type =
        "{'oneOf':[{'type':'integer','title':'io.debezium.time.Date'},{'type':'number','title':'%s','connect.parameters':{'scale':'2'}}]}"
            .formatted(ConnectTypes.DECIMAL_NAME);

    assertValue(parseJson("'type':'bytes'", type, "'BNI='").getFirst(), 1_234);
  }

  @Test
  void rejectsAValueThatTwoBranchesReadDifferently() {
    String dateOrNumber = "{'anyOf':[{'title':'io.debezium.time.Date'},{'type':'integer'}]}";
    assertRejection(parseJson("'type':'int32'", dateOrNumber, "20000").getFirst(), "branches");
    columnType = "BIGINT";
    assertValue(parseJson("'type':'int32'", dateOrNumber, "20000").getFirst(), 20_000);

    columnType = "DECIMAL";
    String decimalOrText =
        "{'oneOf':[{'title':'%s','connect.parameters':{'scale':'2'}},{'type':'string'}]}"
            .formatted(ConnectTypes.DECIMAL_NAME);
    assertRejection(parseJson("'type':'string'", decimalOrText, "'1234'").getFirst(), "branches");
    assertValue(parseJson("'type':'string'", decimalOrText, "12.5").getFirst(), 1_250);
  }

  @Test
  void convertsAVariableScaleDecimalInJson() {
    columnType = "DECIMAL";
    String typeName = "io.debezium.data.VariableScaleDecimal";

    parseJson(typeName, "{'scale':1,'value':'BNI='}").forEach(batch -> assertValue(batch, 12_340));
    parseJson(typeName, "{'value':'BNI='}").forEach(batch -> assertRejection(batch, "scale"));
  }

  private RowBatch parseDecimalText(String schema, String kind, String text) {
    columnType = "DECIMAL";
    return parseRecord(
        schema, "{'id':1,'ts':%d,'v':'%s','kind':'%s'}".formatted(TIME_MILLIS, text, kind));
  }

  private List<RowBatch> parseInEveryFormat(String typeName, long value) {
    List<RowBatch> json = parseJson(typeName, Long.toString(value));
    return List.of(
        parseAvro("{'type':'long','connect.name':'%s'}".formatted(typeName), value),
        json.getFirst(),
        json.getLast());
  }

  private RowBatch parseAvro(String type, long... numbers) {
    String schema =
        "{'type':'record','name':'R','fields':[{'name':'id','type':'long'},{'name':'ts','type':'long'},{'name':'v','type':%s}]}"
            .formatted(type);
    ByteWriter payload = new ByteWriter().writeSignedVarLong(1).writeSignedVarLong(TIME_MILLIS);
    for (long number : numbers) {
      payload.writeSignedVarLong(number);
    }
    return TestMessages.parsePayloads(
        createSchema(""),
        WriterSchema.parseAvro(List.of(new Document("", formatJson(schema)))),
        payload.toByteArray());
  }

  private List<RowBatch> parseJson(String typeName, String value) {
    return parseJson(
        "'name':'%s','parameters':{'scale':'2'}".formatted(typeName),
        "{'oneOf':[{'type':'null'},{'title':'%s','connect.parameters':{'scale':'2'}}]}"
            .formatted(typeName),
        value);
  }

  /** Returns the record with a JSON Schema, and the same in an envelope. */
  private List<RowBatch> parseJson(String envelopeType, String jsonSchemaType, String value) {
    String record = formatJson("{'id':1,'ts':%d,'v':%s}".formatted(TIME_MILLIS, value));
    String schema = "{'properties':{'v':%s}}".formatted(jsonSchemaType);
    String envelope =
        "{'schema':{'fields':[{'field':'v',%s}]},'payload':%s}".formatted(envelopeType, record);
    return List.of(
        parseRecord(schema, record),
        BatchParser.parseBatch(
            InputFormat.NDJSON, formatJson(envelope).getBytes(UTF_8), createSchema("payload.")));
  }

  private RowBatch parseRecord(String jsonSchema, String record) {
    return TestMessages.parsePayloads(
        createSchema(""),
        WriterSchema.parseJson(List.of(new Document("", formatJson(jsonSchema)))),
        formatJson(record).getBytes(UTF_8));
  }

  private RowBatch parseProtobuf(FieldDescriptorProto.Builder field, Object value) {
    DescriptorProto.Builder message = DescriptorProto.newBuilder().setName("R");
    message
        .addFieldBuilder()
        .setName("id")
        .setNumber(1)
        .setType(FieldDescriptorProto.Type.TYPE_INT64);
    message
        .addFieldBuilder()
        .setName("ts")
        .setNumber(2)
        .setType(FieldDescriptorProto.Type.TYPE_INT64);
    message.addField(field.setName("v").setNumber(3));
    byte[] file = FileDescriptorProto.newBuilder().addMessageType(message).build().toByteArray();
    var writer =
        (WriterSchema.Protobuf)
            WriterSchema.parseProtobuf(
                List.of(new Document("r", Base64.getEncoder().encodeToString(file))));
    Descriptor type = writer.file().getMessageTypes().getFirst();
    DynamicMessage payload =
        DynamicMessage.newBuilder(type)
            .setField(type.findFieldByNumber(1), 1L)
            .setField(type.findFieldByNumber(2), TIME_MILLIS)
            .setField(type.findFieldByNumber(3), value)
            .build();
    ByteString messageIndexes = ByteString.copyFrom(new byte[1]);
    return TestMessages.parsePayloads(
        createSchema(""), writer, messageIndexes.concat(payload.toByteString()).toByteArray());
  }

  private InputSchema createSchema(String prefix) {
    return TestSources.createSchema(
        TestMessages.createSource(
            new TextFormat(',', null, timeZone),
            prefix + "id BIGINT",
            prefix + "ts TIMESTAMP",
            prefix + columnName + " " + columnType),
        parserVersion,
        10_000,
        List.of());
  }

  private static String formatJson(String text) {
    return text.replace('\'', '"');
  }

  private static void assertValue(RowBatch batch, long expected) {
    assertThat(batch.listRejections()).isEmpty();
    assertThat(batch.getColumn(2).getValue(0)).isEqualTo(expected);
  }

  private static void assertRejection(RowBatch batch, String expected) {
    assertThat(batch.listRejections()).singleElement().asString().contains(expected);
  }
}
