package dev.ridethrough.core.operator;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A VARCHAR column: concatenated UTF-8 bytes, and the offset at which each row starts. */
final class TextVector extends ValueVector {
  private static final Hasher64 HASHER = Hashing.wyhashFinal4();
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = {};
  private int[] offsets = {0};

  /** Keeps the compiler from removing the loads of {@link #loadRows}. */
  private int checksum;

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
    TextVector text = (TextVector) probes;
    loadRows(ids, count);
    for (int row = 0; row < count; row++) {
      if (ids[row] != KeyTable.ABSENT && !equalsValue(ids[row], text, row)) {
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
  void appendValues(ValueVector source, int[] sourceRows, int targetRow) {
    int byteCount = offsets[targetRow];
    for (int row : sourceRows) {
      byteCount = Math.addExact(byteCount, ((TextVector) source).getLength(row));
    }
    bytes = Capacity.ensureLength(bytes, byteCount);
    offsets = Capacity.ensureLength(offsets, targetRow + sourceRows.length + 1);
    for (int index = 0; index < sourceRows.length; index++) {
      appendValue(source, sourceRows[index], targetRow + index);
    }
  }

  @Override
  void prefetchValues(Prefetcher prefetcher, int count) {
    prefetcher.loadArray(offsets, count);
    prefetcher.loadArray(bytes, offsets[count]);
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

  /** Loads the first byte of each row in a loop short enough for the cache misses to overlap. */
  private void loadRows(int[] ids, int count) {
    int sum = 0;
    for (int row = 0; row < count && bytes.length > 0; row++) {
      sum += bytes[Math.min(offsets[Math.max(ids[row], 0)], bytes.length - 1)];
    }
    checksum += sum;
  }

  /** Compares 8 bytes at a time; the last word overlaps the one before it. */
  private boolean equalsValue(int row, TextVector other, int otherRow) {
    int length = getLength(row);
    if (length != other.getLength(otherRow) || length < Long.BYTES) {
      return compareValues(row, other, otherRow) == 0;
    }
    int start = offsets[row];
    int otherStart = other.offsets[otherRow];
    int last = length - Long.BYTES;
    long difference =
        (long) LONG_VIEW.get(bytes, start + last)
            ^ (long) LONG_VIEW.get(other.bytes, otherStart + last);
    for (int offset = 0; offset < last; offset += Long.BYTES) {
      difference |=
          (long) LONG_VIEW.get(bytes, start + offset)
              ^ (long) LONG_VIEW.get(other.bytes, otherStart + offset);
    }
    return difference == 0;
  }

  private int getLength(int row) {
    return offsets[row + 1] - offsets[row];
  }

  private void appendBytes(byte[] source, int sourceOffset, int byteCount, int targetOffset) {
    bytes = Capacity.ensureLength(bytes, Math.addExact(targetOffset, byteCount));
    System.arraycopy(source, sourceOffset, bytes, targetOffset, byteCount);
  }
}
