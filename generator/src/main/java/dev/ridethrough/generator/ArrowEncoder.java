package dev.ridethrough.generator;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.ridethrough.generator.ReadingColumn.DecimalType;
import dev.ridethrough.generator.ReadingColumn.IdType;
import dev.ridethrough.generator.ReadingColumn.IntSource;
import dev.ridethrough.generator.ReadingColumn.IntegerType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.flatbuf.Utf8;

/** Writes an Arrow IPC stream of one record batch. */
final class ArrowEncoder {
  private static final int CONTINUATION_MARKER = 0xFFFFFFFF;
  private static final int DECIMAL_BYTES = 16;
  private static final BodyBuffer NO_NULLS = new BodyBuffer(0, _ -> {});

  private record BodyBuffer(int byteCount, Consumer<ByteBuffer> writer) {}

  private ArrowEncoder() {}

  static byte[] encodeBatch(ReadingBatch batch, List<ReadingColumn> columns) {
    List<BodyBuffer> buffers = new ArrayList<>();
    columns.forEach(column -> addBuffers(batch, column, buffers));
    int bodyBytes = buffers.stream().mapToInt(buffer -> padLength(buffer.byteCount())).sum();
    byte[] schema = encodeSchema(columns);
    byte[] header = encodeBatchHeader(batch.rowCount, columns.size(), buffers, bodyBytes);
    ByteBuffer stream =
        ByteBuffer.allocate(24 + padLength(schema.length) + padLength(header.length) + bodyBytes)
            .order(ByteOrder.LITTLE_ENDIAN);
    writeMessage(stream, schema);
    writeMessage(stream, header);
    for (BodyBuffer buffer : buffers) {
      buffer.writer().accept(stream.slice().order(ByteOrder.LITTLE_ENDIAN));
      stream.position(stream.position() + padLength(buffer.byteCount()));
    }
    writeMessage(stream, new byte[0]);
    return stream.array();
  }

  private static void addBuffers(
      ReadingBatch batch, ReadingColumn column, List<BodyBuffer> buffers) {
    int rowCount = batch.rowCount;
    buffers.add(NO_NULLS);
    if (column.type() instanceof IdType id) {
      int[] offsets = new int[rowCount + 1];
      Arrays.setAll(offsets, row -> row * id.getByteCount());
      buffers.add(
          new BodyBuffer(
              offsets.length * Integer.BYTES, target -> target.asIntBuffer().put(offsets)));
    }
    int valueBytes =
        switch (column.type()) {
          case IntegerType type -> type == IntegerType.INT ? Integer.BYTES : Long.BYTES;
          case DecimalType _ -> DECIMAL_BYTES;
          case IdType id -> id.getByteCount();
        };
    buffers.add(
        new BodyBuffer(
            rowCount * valueBytes, target -> writeValues(batch, column, valueBytes, target)));
  }

  @SuppressWarnings("ByteBufferBackingArray") // The array is used with its offset.
  private static void writeValues(
      ReadingBatch batch, ReadingColumn column, int valueBytes, ByteBuffer target) {
    if (column.type() == IntegerType.INT) {
      target.asIntBuffer().put(((IntSource) column.values()).getInts(batch), 0, batch.rowCount);
      return;
    }
    long[] values = column.values().getValues(batch);
    switch (column.type()) {
      case IntegerType _ -> target.asLongBuffer().put(values, 0, batch.rowCount);
      case DecimalType _ -> {
        for (int row = 0; row < batch.rowCount; row++) {
          target.putLong(values[row]).putLong(values[row] >> 63);
        }
      }
      case IdType id -> {
        for (int row = 0; row < batch.rowCount; row++) {
          id.writeId(values[row], target.array(), target.arrayOffset() + row * valueBytes);
        }
      }
    }
  }

  private static byte[] encodeSchema(List<ReadingColumn> columns) {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    int[] fields = columns.stream().mapToInt(column -> createField(builder, column)).toArray();
    int schema =
        Schema.createSchema(
            builder, Endianness.Little, Schema.createFieldsVector(builder, fields), 0, 0);
    return finishMessage(builder, MessageHeader.Schema, schema, 0);
  }

  private static int createField(FlatBufferBuilder builder, ReadingColumn column) {
    String name = column.name();
    return switch (column.type()) {
      case IntegerType.TIMESTAMP -> {
        int zone = builder.createString("UTC");
        int type = Timestamp.createTimestamp(builder, TimeUnit.MILLISECOND, zone);
        yield createField(builder, name, Type.Timestamp, type);
      }
      case IntegerType type -> {
        int bitWidth = type == IntegerType.INT ? Integer.SIZE : Long.SIZE;
        yield createField(builder, name, Type.Int, Int.createInt(builder, bitWidth, true));
      }
      case DecimalType(int precision, int scale) -> {
        int type = Decimal.createDecimal(builder, precision, scale, DECIMAL_BYTES * Byte.SIZE);
        yield createField(builder, name, Type.Decimal, type);
      }
      case IdType _ -> {
        Utf8.startUtf8(builder);
        yield createField(builder, name, Type.Utf8, Utf8.endUtf8(builder));
      }
    };
  }

  private static int createField(FlatBufferBuilder builder, String name, byte typeKind, int type) {
    int children = Field.createChildrenVector(builder, new int[0]);
    return Field.createField(
        builder, builder.createString(name), false, typeKind, type, 0, children, 0);
  }

  private static byte[] encodeBatchHeader(
      int rowCount, int columnCount, List<BodyBuffer> buffers, int bodyBytes) {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    RecordBatch.startNodesVector(builder, columnCount);
    for (int column = 0; column < columnCount; column++) {
      FieldNode.createFieldNode(builder, rowCount, 0);
    }
    int nodes = builder.endVector();
    RecordBatch.startBuffersVector(builder, buffers.size());
    int offset = bodyBytes;
    // FlatBuffers vectors are built from the last element to the first.
    for (BodyBuffer buffer : buffers.reversed()) {
      offset -= padLength(buffer.byteCount());
      Buffer.createBuffer(builder, offset, buffer.byteCount());
    }
    int bufferVector = builder.endVector();
    int header = RecordBatch.createRecordBatch(builder, rowCount, nodes, bufferVector, 0, 0);
    return finishMessage(builder, MessageHeader.RecordBatch, header, bodyBytes);
  }

  private static byte[] finishMessage(
      FlatBufferBuilder builder, byte kind, int header, int bodyBytes) {
    builder.finish(Message.createMessage(builder, MetadataVersion.V5, kind, header, bodyBytes, 0));
    return builder.sizedByteArray();
  }

  private static void writeMessage(ByteBuffer stream, byte[] message) {
    int paddedLength = padLength(message.length);
    stream.putInt(CONTINUATION_MARKER).putInt(paddedLength).put(message);
    stream.position(stream.position() + paddedLength - message.length);
  }

  private static int padLength(int byteCount) {
    return (byteCount + 7) & ~7;
  }
}
