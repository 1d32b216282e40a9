package dev.ridethrough.formats;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.FormatException;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Parses Kafka messages to one row each. A message is a JSON object, or has the framing of a schema
 * registry: a zero byte, a schema ID, and then Avro, Protobuf or JSON. Not thread-safe.
 */
public final class MessageParser {
  /** {@link #formatMessage} needs at most this many bytes of a message. */
  public static final int MAX_FORMATTED_BYTES = 4 * RowBatch.MAX_ROW_TEXT_LENGTH;

  private static final int FRAME_BYTES = 1 + Integer.BYTES;
  private static final int MAX_CACHED_READERS = 256;

  /** Adds one row for the bytes after the framing. */
  private interface PayloadParser {
    void parsePayload(byte[] bytes, int start, int end);
  }

  private final BatchBuilder builder;
  private final JsonRecordParser json;
  private final @Nullable SchemaResolver registry;
  private final ColumnVector[] textVectors;
  private final Int2ObjectMap<PayloadParser> parsersBySchemaId = new Int2ObjectOpenHashMap<>();

  public MessageParser(InputSchema schema, int expectedCount, @Nullable SchemaResolver registry) {
    this.registry = registry;
    builder = new BatchBuilder(schema, expectedCount);
    json = new JsonRecordParser(builder, true);
    textVectors =
        IntStream.range(0, builder.getColumnCount())
            .mapToObj(builder::getVector)
            .filter(ColumnVector::isText)
            .toArray(ColumnVector[]::new);
  }

  /** Returns a message for the list of rejected records: in Base64 if it is framed. */
  public static String formatMessage(byte[] bytes, int start, int end) {
    return isFramed(bytes, start, end)
        ? Base64.getEncoder().encodeToString(Arrays.copyOfRange(bytes, start, end))
        : Utf8.decodeRecord(bytes, start, end);
  }

  /** Adds one row, or throws {@link SchemaUnavailableException} and adds none. */
  public void parseMessage(byte[] bytes, int start, int end) {
    if (isFramed(bytes, start, end)) {
      int schemaId =
          Integer.reverseBytes(new ByteReader(bytes, start + 1, Integer.BYTES).readInt());
      findParser(schemaId).parsePayload(bytes, start + FRAME_BYTES, end);
    } else {
      parseJson(bytes, start, end);
    }
  }

  /** Adds an invalid row. */
  public void rejectMessage(String cause) {
    builder.finishInvalidRow(cause);
  }

  public int getRowCount() {
    return builder.getRowCount();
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
    return end - start >= FRAME_BYTES && bytes[start] == 0;
  }

  private void parseJson(byte[] bytes, int start, int end) {
    if (start == end) {
      rejectMessage("the message has no value");
    } else {
      json.parseRecord(
          bytes, bytes[start] == '{' ? start : Utf8.skipByteOrderMark(bytes, start, end), end);
    }
  }

  private PayloadParser findParser(int schemaId) {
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

  private PayloadParser createParser(int schemaId) {
    if (registry == null) {
      return (_, _, _) ->
          rejectMessage("the message starts with a schema ID; set source.kafka.schema_registry");
    }
    return switch (registry.findSchema(schemaId)) {
      case null -> (_, _, _) -> rejectMessage("the registry has no schema with id=" + schemaId);
      case WriterSchema.Json _ -> this::parseJson;
      case WriterSchema.Avro avro ->
          wrapReader(AvroReader.compileSchema(avro.schema(), new RecordTarget(builder)), schemaId);
      case WriterSchema.Protobuf protobuf ->
          wrapReader(ProtobufReader.compileFile(protobuf.file(), builder), schemaId);
    };
  }

  private PayloadParser wrapReader(FieldReader reader, int schemaId) {
    return (bytes, start, end) -> {
      try {
        reader.readValue(new ByteReader(bytes, start, end - start));
        builder.finishSparseRow();
      } catch (InvalidRecordException e) {
        rejectMessage(e.getMessage());
      } catch (FormatException e) {
        rejectMessage(
            "the message does not match the schema with id=%d: %s"
                .formatted(schemaId, e.getMessage()));
      }
    };
  }
}
