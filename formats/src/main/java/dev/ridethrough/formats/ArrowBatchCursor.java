package dev.ridethrough.formats;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.CompressionType;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.flatbuf.Union;
import org.apache.arrow.flatbuf.UnionMode;

/** Walks the arrays of one record batch in schema order. */
final class ArrowBatchCursor {
  private static final int MAX_NESTING_DEPTH = 64;

  /** The buffers of one array without its children. The first is the validity bitmap, if any. */
  record ArrowArray(int length, boolean hasNulls, List<ByteBuffer> buffers) {
    boolean isNull(int index) {
      return hasNulls && (buffers.isEmpty() || !getBit(buffers.getFirst(), index));
    }

    static boolean getBit(ByteBuffer bitmap, int index) {
      return (bitmap.get(index >>> 3) >> (index & 7) & 1) != 0;
    }
  }

  private final RecordBatch batch;
  private final ByteBuffer body;
  private int nodeIndex;
  private int bufferIndex;
  private int variadicIndex;

  ArrowBatchCursor(RecordBatch batch, ByteBuffer body) {
    if (batch.compression() != null) {
      throw new MalformedBatchException(
          "Arrow compression %s is not supported; write the stream uncompressed"
              .formatted(CompressionType.name(batch.compression().codec())));
    }
    if ((long) batch.nodesLength() + batch.buffersLength() > batch.getByteBuffer().limit()) {
      throw new MalformedBatchException("an Arrow record batch lists more buffers than it holds");
    }
    this.batch = batch;
    this.body = body;
  }

  /** Reads a top-level column, which for a dictionary-encoded field holds the indexes. */
  ArrowArray readColumn(Field field) {
    return checkLength(readArray(field, field.dictionary() != null, 0));
  }

  /** Reads the values in a dictionary batch. */
  ArrowArray readDictionary(Field field) {
    return checkLength(readArray(field, false, 0));
  }

  private ArrowArray checkLength(ArrowArray array) {
    if (array.length() != batch.length() || array.length() < 0) {
      throw new MalformedBatchException(
          "an Arrow array has length=%d in a record batch of length=%d"
              .formatted(array.length(), batch.length()));
    }
    return array;
  }

  private ArrowArray readArray(Field field, boolean indexes, int depth) {
    int bufferCount = indexes ? 2 : countBuffers(field);
    if (depth > MAX_NESTING_DEPTH
        || nodeIndex >= batch.nodesLength()
        || bufferCount > batch.buffersLength() - bufferIndex) {
      throw new MalformedBatchException("an Arrow record batch does not match the schema");
    }
    FieldNode node = batch.nodes(nodeIndex++);
    List<ByteBuffer> buffers = new ArrayList<>();
    while (buffers.size() < bufferCount) {
      Buffer buffer = batch.buffers(bufferIndex++);
      buffers.add(
          body.slice(Math.toIntExact(buffer.offset()), Math.toIntExact(buffer.length()))
              .order(ByteOrder.LITTLE_ENDIAN));
    }
    for (int child = 0; !indexes && child < field.childrenLength(); child++) {
      Field childField = field.children(child);
      readArray(childField, childField.dictionary() != null, depth + 1);
    }
    boolean hasNulls = node.nullCount() != 0 || buffers.isEmpty();
    return new ArrowArray(Math.toIntExact(node.length()), hasNulls, buffers);
  }

  private int countBuffers(Field field) {
    return switch (field.typeType()) {
      case Type.Null, Type.RunEndEncoded -> 0;
      case Type.Struct_, Type.FixedSizeList -> 1;
      case Type.Union -> ((Union) field.type(new Union())).mode() == UnionMode.Dense ? 2 : 1;
      case Type.Utf8, Type.LargeUtf8, Type.Binary, Type.LargeBinary -> 3;
      case Type.ListView, Type.LargeListView -> 3;
      case Type.Utf8View, Type.BinaryView ->
          Math.toIntExact(2 + batch.variadicBufferCounts(variadicIndex++));
      default -> 2;
    };
  }
}
