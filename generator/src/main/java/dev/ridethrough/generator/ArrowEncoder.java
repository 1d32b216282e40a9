package dev.ridethrough.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.flatbuffers.FlatBufferBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.arrow.flatbuf.Buffer;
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

/** Writes an Arrow IPC stream of one record batch, with one bulk copy per numeric column. */
final class ArrowEncoder {
  private static final int COLUMN_COUNT = 5;
  private static final int CONTINUATION_MARKER = 0xFFFFFFFF;
  private static final int STRING_ID_BYTES = Population.formatMeterId(0).length();
  private static final BodyBuffer NO_NULLS = new BodyBuffer(0, _ -> {});

  private record BodyBuffer(int byteCount, Consumer<ByteBuffer> writer) {}

  private ArrowEncoder() {}

  static byte[] encodeBatch(ReadingBatch batch, boolean stringIds) {
    List<BodyBuffer> buffers = listBuffers(batch, stringIds);
    int bodyBytes = buffers.stream().mapToInt(buffer -> padLength(buffer.byteCount())).sum();
    byte[] schema = encodeSchema(stringIds);
    byte[] header = encodeBatchHeader(batch.rowCount, buffers, bodyBytes);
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

  private static List<BodyBuffer> listBuffers(ReadingBatch batch, boolean stringIds) {
    int rowCount = batch.rowCount;
    List<BodyBuffer> buffers = new ArrayList<>(List.of(NO_NULLS));
    if (stringIds) {
      int[] offsets = new int[rowCount + 1];
      Arrays.setAll(offsets, row -> row * STRING_ID_BYTES);
      buffers.add(wrapInts(offsets, rowCount + 1));
      buffers.add(new BodyBuffer(offsets[rowCount], target -> writeStringIds(batch, target)));
    } else {
      buffers.add(wrapLongs(batch.meterIds, rowCount));
    }
    buffers.addAll(List.of(NO_NULLS, wrapInts(batch.feederIds, rowCount)));
    buffers.addAll(List.of(NO_NULLS, wrapInts(batch.districtIds, rowCount)));
    buffers.addAll(List.of(NO_NULLS, wrapLongs(batch.timesMillis, rowCount)));
    buffers.addAll(List.of(NO_NULLS, wrapLongs(batch.energiesWh, rowCount)));
    return buffers;
  }

  private static void writeStringIds(ReadingBatch batch, ByteBuffer target) {
    for (int row = 0; row < batch.rowCount; row++) {
      target.put(Population.formatMeterId(batch.meterIds[row]).getBytes(US_ASCII));
    }
  }

  private static BodyBuffer wrapInts(int[] values, int count) {
    return new BodyBuffer(
        count * Integer.BYTES, target -> target.asIntBuffer().put(values, 0, count));
  }

  private static BodyBuffer wrapLongs(long[] values, int count) {
    return new BodyBuffer(
        count * Long.BYTES, target -> target.asLongBuffer().put(values, 0, count));
  }

  private static byte[] encodeSchema(boolean stringIds) {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    Utf8.startUtf8(builder);
    int stringType = Utf8.endUtf8(builder);
    int longType = Int.createInt(builder, Long.SIZE, true);
    int intType = Int.createInt(builder, Integer.SIZE, true);
    int timeType =
        Timestamp.createTimestamp(builder, TimeUnit.MILLISECOND, builder.createString("UTC"));
    int[] fields = {
      createField(
          builder, "meter_id", stringIds ? Type.Utf8 : Type.Int, stringIds ? stringType : longType),
      createField(builder, "feeder_id", Type.Int, intType),
      createField(builder, "district_id", Type.Int, intType),
      createField(builder, "ts", Type.Timestamp, timeType),
      createField(builder, "energy_wh", Type.Int, longType)
    };
    int schema =
        Schema.createSchema(
            builder, Endianness.Little, Schema.createFieldsVector(builder, fields), 0, 0);
    return finishMessage(builder, MessageHeader.Schema, schema, 0);
  }

  private static int createField(FlatBufferBuilder builder, String name, byte typeKind, int type) {
    int children = Field.createChildrenVector(builder, new int[0]);
    return Field.createField(
        builder, builder.createString(name), false, typeKind, type, 0, children, 0);
  }

  private static byte[] encodeBatchHeader(int rowCount, List<BodyBuffer> buffers, int bodyBytes) {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    RecordBatch.startNodesVector(builder, COLUMN_COUNT);
    for (int column = 0; column < COLUMN_COUNT; column++) {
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
