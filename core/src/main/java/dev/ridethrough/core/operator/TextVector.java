package dev.ridethrough.core.operator;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A VARCHAR column: concatenated UTF-8 bytes, and the offset at which each row starts. */
final class TextVector extends ValueVector {
  private static final Hasher64 HASHER = Hashing.wyhashFinal4();

  private byte[] bytes = {};
  private int[] offsets = {0};

  @Override
  void appendBlockRows(Block block, int column, int firstRow, int count, int targetRow) {
    offsets = Capacity.ensureLength(offsets, targetRow + count + 1);
    int sourceStart = block.getTextOffset(column, firstRow);
    int displacement = offsets[targetRow] - sourceStart;
    for (int index = 1; index <= count; index++) {
      offsets[targetRow + index] = block.getTextOffset(column, firstRow + index) + displacement;
    }
    int byteCount = offsets[targetRow + count] - offsets[targetRow];
    appendBytes(block.getTextBytes(), sourceStart, byteCount, offsets[targetRow]);
    if (block.hasNulls(column)) {
      for (int index = 0; index < count; index++) {
        if (block.isNull(column, firstRow + index)) {
          setNull(targetRow + index);
        }
      }
    }
  }

  @Override
  void mixHashes(int firstRow, int count, int[] hashes) {
    for (int index = 0; index < count; index++) {
      int row = firstRow + index;
      long hash = HASHER.hashBytesToLong(bytes, offsets[row], getLength(row));
      hashes[index] = KeyTable.mixHash(hashes[index], hash);
    }
  }

  @Override
  void rejectDifferentValues(ValueVector probes, int count, int[] ids) {
    for (int row = 0; row < count; row++) {
      if (ids[row] != KeyTable.ABSENT && compareValues(ids[row], probes, row) != 0) {
        ids[row] = KeyTable.ABSENT;
      }
    }
  }

  @Override
  void appendValue(ValueVector source, int sourceRow, int targetRow) {
    TextVector text = (TextVector) source;
    offsets = Capacity.ensureLength(offsets, targetRow + 2);
    appendBytes(text.bytes, text.offsets[sourceRow], text.getLength(sourceRow), offsets[targetRow]);
    offsets[targetRow + 1] = offsets[targetRow] + text.getLength(sourceRow);
  }

  @Override
  int compareValues(int row, ValueVector other, int otherRow) {
    TextVector text = (TextVector) other;
    return Arrays.compareUnsigned(
        bytes,
        offsets[row],
        offsets[row + 1],
        text.bytes,
        text.offsets[otherRow],
        text.offsets[otherRow + 1]);
  }

  @Override
  Object getStoredValue(int row) {
    return new String(bytes, offsets[row], getLength(row), StandardCharsets.UTF_8);
  }

  @Override
  void writeValues(ByteWriter writer, int count) {
    long[] lengths = new long[count];
    Arrays.setAll(lengths, this::getLength);
    writer.writeVarLong(offsets[count]).writeRawBytes(bytes, 0, offsets[count]);
    IntegerCodec.writeLongs(writer, lengths, count);
  }

  @Override
  void readValues(ByteReader reader, int count) {
    bytes = reader.readBytes();
    int[] lengths = IntegerCodec.readInts(reader, count, bytes.length + 1);
    offsets = new int[count + 1];
    for (int row = 0; row < count; row++) {
      offsets[row + 1] =
          IntegerCodec.checkRange((long) offsets[row] + lengths[row], bytes.length + 1);
    }
  }

  @Override
  long getValueBytes() {
    return bytes.length + (long) Integer.BYTES * offsets.length;
  }

  int getByteCount(int rowCount) {
    return offsets[rowCount];
  }

  private int getLength(int row) {
    return offsets[row + 1] - offsets[row];
  }

  private void appendBytes(byte[] source, int sourceOffset, int byteCount, int targetOffset) {
    bytes = Capacity.ensureLength(bytes, Math.addExact(targetOffset, byteCount));
    System.arraycopy(source, sourceOffset, bytes, targetOffset, byteCount);
  }
}
