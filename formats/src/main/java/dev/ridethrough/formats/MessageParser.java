package dev.ridethrough.formats;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.FormatException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/**
 * Parses Kafka messages to one row each. A message is a JSON object, or has the framing of a schema
 * registry: the byte 0 and a numeric ID, or the byte 1 and a GUID, and then Avro, Protobuf or JSON.
 * Not thread-safe.
 */
public final class MessageParser {
  public static final String SCHEMA_ID_HEADER = "__value_schema_id";

  public static final String KEY_SCHEMA_ID_HEADER = "__key_schema_id";

  /** {@link #formatMessage} needs at most this many bytes of a message. */
  public static final int MAX_FORMATTED_BYTES = 4 * RowBatch.MAX_ROW_TEXT_LENGTH;

  static final String COMPOSITE_KEY_ERROR = "it is not a single value";

  private static final int ID_FRAME_BYTES = 1 + Integer.BYTES;
  private static final int GUID_FRAME_BYTES = 1 + 2 * Long.BYTES;
  private static final int MAX_CACHED_READERS = 256;

  private static final int MAX_KEY_DEPTH = 16;
  private static final ObjectReader KEY_READER =
      JsonMapper.shared().reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  /** Adds one row for the bytes after the framing. */
  private interface PayloadParser {
    void parsePayload(byte[] bytes, int start, int end);
  }

  private final BatchBuilder builder;
  private final JsonRecordParser json;
  private final @Nullable SchemaResolver registry;
  private final ColumnVector[] textVectors;
  private final Map<SchemaId, PayloadParser> parsersBySchemaId = new HashMap<>();

  /** The column of a message key's only value; empty in a parser of records. */
  private final String keyColumnName;

  public MessageParser(InputSchema schema, int expectedCount, @Nullable SchemaResolver registry) {
    this(schema, expectedCount, registry, "");
  }

  private MessageParser(
      InputSchema schema,
      int expectedCount,
      @Nullable SchemaResolver registry,
      String keyColumnName) {
    this.keyColumnName = keyColumnName;
    this.registry = registry;
    builder = new BatchBuilder(schema, expectedCount);
    builder.pauseAtUnconfirmedRules();
    json = new JsonRecordParser(builder, true);
    textVectors =
        IntStream.range(0, builder.getColumnCount())
            .mapToObj(builder::getVector)
            .filter(ColumnVector::isText)
            .toArray(ColumnVector[]::new);
  }

  /**
   * Returns a parser of message keys, for a {@code schema} with one column. A key is one value,
   * which may be inside records of one field with any name, or the payload of a Connect envelope.
   */
  public static MessageParser createKeyParser(
      InputSchema schema, @Nullable SchemaResolver registry) {
    return new MessageParser(schema, 0, registry, schema.source().columns().getFirst().name());
  }

  /**
   * Returns a message for the list of rejected records: in Base64 if it is framed, or {@code
   * hasSchemaHeader}.
   */
  public static String formatMessage(byte[] bytes, int start, int end, boolean hasSchemaHeader) {
    return hasSchemaHeader || isFramed(bytes, start, end)
        ? Base64.getEncoder().encodeToString(Arrays.copyOfRange(bytes, start, end))
        : Utf8.decodeRecord(bytes, start, end);
  }

  /** Adds one row, or throws {@link SchemaUnavailableException} and adds none. */
  public void parseMessage(byte[] bytes, int start, int end) {
    if (isFramed(bytes, start, end)) {
      ByteBuffer frame = ByteBuffer.wrap(bytes, start, end - start);
      SchemaId id =
          frame.get() == 0
              ? new SchemaId.Numeric(frame.getInt())
              : new SchemaId.Guid(new UUID(frame.getLong(), frame.getLong()));
      findParser(id).parsePayload(bytes, frame.position(), end);
    } else {
      parseJson(bytes, start, end, ConnectTypes.NONE);
    }
  }

  /** The same for a message whose framing is in the header {@link #SCHEMA_ID_HEADER}. */
  public void parseMessage(byte[] frame, byte[] bytes, int start, int end) {
    if (!isFramed(frame, 0, frame.length)) {
      rejectMessage(
          "the header %s has no schema ID"
              .formatted(keyColumnName.isEmpty() ? SCHEMA_ID_HEADER : KEY_SCHEMA_ID_HEADER));
      return;
    }
    ByteBuffer message = ByteBuffer.allocate(frame.length + end - start);
    parseMessage(message.put(frame).put(bytes, start, end - start).array(), 0, message.limit());
  }

  /** Adds an invalid row. */
  public void rejectMessage(String cause) {
    builder.finishInvalidRow(cause);
  }

  public int getRowCount() {
    return builder.getRowCount();
  }

  /** Returns whether the last row is invalid. {@link #buildBatch} may reject further rows. */
  public boolean isLastRowRejected() {
    return builder.isRejected(builder.getRowCount() - 1);
  }

  /** Returns whether the last row is Kafka Connect's envelope of a null value, and is valid. */
  public boolean isLastRowNullEnvelope() {
    return json.getNullEnvelopeRow() == builder.getRowCount() - 1 && !isLastRowRejected();
  }

  public boolean isFull() {
    return builder.isFull();
  }

  /** Returns the size of all VARCHAR values so far. */
  public long countTextBytes() {
    long byteCount = 0;
    for (ColumnVector vector : textVectors) {
      byteCount += vector.getTextOffset(vector.getRowCount());
    }
    return byteCount;
  }

  /** The batch does not have the messages' text. */
  public RowBatch buildBatch() {
    return builder.buildBatch(null);
  }

  private static boolean isFramed(byte[] bytes, int start, int end) {
    return (end - start >= ID_FRAME_BYTES && bytes[start] == 0)
        || (end - start >= GUID_FRAME_BYTES && bytes[start] == 1);
  }

  private void parseJson(byte[] bytes, int start, int end, ConnectTypes types) {
    if (start == end) {
      rejectMessage("the message has no value");
    } else if (!keyColumnName.isEmpty()) {
      parseJsonKey(bytes, start, end, types);
    } else {
      json.parseRecord(
          bytes,
          bytes[start] == '{' ? start : Utf8.skipByteOrderMark(bytes, start, end),
          end,
          types);
    }
  }

  private void parseJsonKey(byte[] bytes, int start, int end, ConnectTypes schemaTypes) {
    JsonNode value;
    try {
      value = KEY_READER.readTree(bytes, start, end - start);
    } catch (JacksonException _) {
      rejectMessage("it is not valid JSON");
      return;
    }
    ConnectTypes types = schemaTypes;
    JsonNode key = value;
    String path = "";
    if (value.size() == 2 && value.has("schema") && value.has("payload")) {
      types = ConnectTypes.fromEnvelopeSchema(value.path("schema"));
      path = "payload";
      value = value.path(path);
    }
    while (value.isObject() && value.size() == 1) {
      path = RecordTarget.joinPath(path, value.propertyNames().iterator().next());
      value = value.iterator().next();
    }
    types = types.selectValue(path, key, keyColumnName);
    if (value.isContainer() && types.isEmpty()) {
      rejectMessage(COMPOSITE_KEY_ERROR);
      return;
    }
    byte[] record = JsonMapper.shared().writeValueAsBytes(Map.of(keyColumnName, value));
    json.parseRecord(record, 0, record.length, types);
  }

  /** A record of one field has the same encoding as that field. The depth ends a recursive type. */
  private Schema unwrapKey(Schema schema) {
    Schema type = schema;
    for (int depth = 0;
        !keyColumnName.isEmpty()
            && depth < MAX_KEY_DEPTH
            && type.getType() == Schema.Type.RECORD
            && type.getFields().size() == 1;
        depth++) {
      type = type.getFields().getFirst().schema();
    }
    return type;
  }

  private PayloadParser findParser(SchemaId schemaId) {
    PayloadParser parser = parsersBySchemaId.get(schemaId);
    if (parser == null) {
      if (parsersBySchemaId.size() == MAX_CACHED_READERS) {
        parsersBySchemaId.clear();
      }
      parser = createParser(schemaId);
      parsersBySchemaId.put(schemaId, parser);
    }
    return parser;
  }

  private PayloadParser createParser(SchemaId schemaId) {
    if (registry == null) {
      return (_, _, _) ->
          rejectMessage(
              "the message starts with a schema ID; set "
                  + builder.getSource().formatSetting("kafka.schema_registry"));
    }
    return switch (registry.findSchema(schemaId)) {
      case null -> (_, _, _) -> rejectMessage("the registry has no schema with " + schemaId);
      case WriterSchema.Json(ConnectTypes types) ->
          (bytes, start, end) -> parseJson(bytes, start, end, types);
      case WriterSchema.Avro avro ->
          wrapReader(
              AvroReader.compileSchema(
                  unwrapKey(avro.schema()), keyColumnName, new RecordTarget(builder)),
              schemaId);
      case WriterSchema.Protobuf protobuf ->
          wrapReader(ProtobufReader.compileFile(protobuf.file(), keyColumnName, builder), schemaId);
    };
  }

  private PayloadParser wrapReader(FieldReader reader, SchemaId schemaId) {
    return (bytes, start, end) -> {
      try {
        reader.readValue(new ByteReader(bytes, start, end - start));
        builder.finishSparseRow();
      } catch (InvalidRecordException e) {
        rejectMessage(e.getMessage());
      } catch (FormatException e) {
        rejectMessage(
            "the message does not match the schema with %s: %s"
                .formatted(schemaId, e.getMessage()));
      }
    };
  }
}
