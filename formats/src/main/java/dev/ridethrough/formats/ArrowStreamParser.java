package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.flatbuffers.Table;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.formats.ArrowBatchCursor.ArrowArray;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;

/** Parses one Arrow IPC stream, reading values from the body without copying its buffers. */
final class ArrowStreamParser {
  private static final ByteBuffer FILE_MAGIC = US_ASCII.encode("ARROW1");
  private static final int MAX_FIELD_COUNT = 16_384;
  private static final int MAX_NAME_BYTES = 1024;

  /** Dictionaries and views can expand a small body without limit. */
  private static final long MAX_DECODED_BYTES = 256L << 20;

  private final BatchBuilder builder;
  private final List<Field> fields = new ArrayList<>();
  private final Map<Integer, ArrowColumn> columnsByField = new HashMap<>();
  private final LongConsumer allocationHandler;
  private final int maxRowCount;
  private long remainingSkipCount;
  private long decodedBytes;

  private ArrowStreamParser(
      InputSchema schema, LongConsumer allocationHandler, long firstRow, int maxRowCount) {
    this.maxRowCount = maxRowCount;
    remainingSkipCount = firstRow;
    this.allocationHandler = allocationHandler;
    builder = new BatchBuilder(schema, 0);
  }

  static RowBatch parseRows(
      ByteBuffer body,
      InputSchema schema,
      LongConsumer allocationHandler,
      IntConsumer rowCountHandler,
      long firstRow,
      int maxRowCount) {
    if (body.slice(0, Math.min(body.limit(), FILE_MAGIC.limit())).equals(FILE_MAGIC)) {
      throw new MalformedBatchException(
          "the body is in the Arrow file (Feather) format; write the IPC stream format");
    }
    ArrowStreamParser parser =
        new ArrowStreamParser(schema, allocationHandler, firstRow, maxRowCount);
    parser.builder.setRowCountHandler(rowCountHandler);
    try {
      parser.readMessages(body.slice());
    } catch (IndexOutOfBoundsException
        | IllegalArgumentException
        | ArithmeticException
        | NullPointerException cause) {
      // The FlatBuffers runtime has no verifier: corrupt offsets surface as these exceptions.
      throw new MalformedBatchException("the Arrow stream is corrupt: " + cause.getMessage());
    }
    return parser.builder.buildBatch(null);
  }

  /** Counts only up to the first error, at which the parser stops too. */
  static long countRows(ByteBuffer body) {
    long rowCount = 0;
    ByteBuffer stream = body.slice();
    try {
      Optional<ArrowMessage> next = ArrowMessage.readMessage(stream);
      for (; next.isPresent(); next = ArrowMessage.readMessage(stream)) {
        if (next.get().metadata().headerType() == MessageHeader.RecordBatch) {
          long length = readHeader(next.get(), new RecordBatch()).length();
          rowCount += Math.clamp(length, 0, Integer.MAX_VALUE);
        }
      }
    } catch (RuntimeException _) {
      // The parser reports it.
    }
    return rowCount;
  }

  private void readMessages(ByteBuffer stream) {
    Optional<ArrowMessage> next = ArrowMessage.readMessage(stream);
    for (; next.isPresent(); next = ArrowMessage.readMessage(stream)) {
      ArrowMessage message = next.get();
      byte headerType = message.metadata().headerType();
      if (headerType == MessageHeader.Schema && fields.isEmpty()) {
        readSchema(readHeader(message, new Schema()));
      } else if (headerType == MessageHeader.RecordBatch && !fields.isEmpty()) {
        readRecords(readHeader(message, new RecordBatch()), message.body());
      } else if (headerType == MessageHeader.DictionaryBatch && !fields.isEmpty()) {
        readDictionary(readHeader(message, new DictionaryBatch()), message.body());
      } else {
        throw new MalformedBatchException(
            "the Arrow stream has an unexpected %s message; it must be one Schema, then batches"
                .formatted(MessageHeader.name(headerType)));
      }
    }
  }

  private static <T extends Table> T readHeader(ArrowMessage message, T header) {
    Objects.requireNonNull(message.metadata().header(header), "a message has no header");
    return header;
  }

  private void readSchema(Schema schema) {
    if (schema.endianness() != Endianness.Little) {
      throw new MalformedBatchException("big-endian Arrow streams are not supported");
    }
    if (schema.fieldsLength() > MAX_FIELD_COUNT) {
      throw new MalformedBatchException(
          "the Arrow schema has more than %d fields".formatted(MAX_FIELD_COUNT));
    }
    List<String> fieldNames = new ArrayList<>();
    for (int index = 0; index < schema.fieldsLength(); index++) {
      Field field = schema.fields(index);
      ByteBuffer name = field.nameAsByteBuffer();
      fields.add(field);
      fieldNames.add(name == null || name.remaining() > MAX_NAME_BYTES ? "" : field.name());
    }
    int[] columns =
        new ColumnNames(builder.getSource())
            .mapFields(fieldNames, builder.getRequiredColumnCount(), "the Arrow schema", "add it");
    builder.setPresentColumns(columns);
    for (int index = 0; index < columns.length; index++) {
      if (columns[index] != ColumnNames.UNDECLARED) {
        columnsByField.put(
            index, new ArrowColumn(fields.get(index), builder, columns[index], this::countBytes));
      }
    }
  }

  private void readRecords(RecordBatch batch, ByteBuffer body) {
    ArrowBatchCursor cursor = new ArrowBatchCursor(batch, body);
    long fromIndex = Math.clamp(batch.length(), 0, remainingSkipCount);
    long rowCount =
        Math.min(batch.length() - fromIndex, (long) maxRowCount - builder.getRowCount());
    remainingSkipCount -= fromIndex;
    builder.addRows(rowCount);
    for (int index = 0; index < fields.size(); index++) {
      ArrowArray array = cursor.readColumn(fields.get(index));
      ArrowColumn column = columnsByField.get(index);
      if (column != null) {
        column.appendArray(array, (int) fromIndex, (int) (fromIndex + rowCount));
      }
    }
  }

  private void readDictionary(DictionaryBatch batch, ByteBuffer body) {
    for (ArrowColumn column : columnsByField.values()) {
      if (column.usesDictionary(batch.id())) {
        countBytes(Math.multiplyExact(Math.absExact(batch.data().length()), Long.BYTES));
        column.loadDictionary(new ArrowBatchCursor(batch.data(), body), batch.isDelta());
      }
    }
  }

  private void countBytes(long byteCount) {
    decodedBytes = Math.addExact(decodedBytes, byteCount);
    if (decodedBytes > MAX_DECODED_BYTES) {
      throw new BatchTooLargeException(
          "the Arrow stream's strings and dictionaries decode to more than %d bytes; split it"
              .formatted(MAX_DECODED_BYTES));
    }
    allocationHandler.accept(byteCount);
  }
}
