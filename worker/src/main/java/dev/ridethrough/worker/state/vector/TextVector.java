package dev.ridethrough.worker.state.vector;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.block.ColumnQueue;
import dev.ridethrough.core.block.PackedChunks;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.worker.state.array.Capacity;
import dev.ridethrough.worker.state.array.IntegerCodec;
import dev.ridethrough.worker.state.array.Prefetcher;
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
  private static final long WORD_MULTIPLIER = 0x9FB21C651E98DF25L;

  private byte[] bytes = {};
  private int[] offsets = {0};

  /** Whether {@link #bytes} belongs to a queue, in which case no row may be appended. */
  private boolean sharesBytes;

  /** Scratch for {@link #loadRows}. */
  private long[] queuedEnds = {};

  /** The range of the lengths of all rows, except rows of blocks, which are only used as probes. */
  private int minLength = Integer.MAX_VALUE;

  private int maxLength;

  /** Keeps the compiler from removing the loads of {@link #touchRows}. */
  private int checksum;

  @Override
  void loadRows(ColumnQueue queue, QueuedRows batch) {
    int count = batch.rowCount;
    offsets = Capacity.ensureLength(offsets, count + 1);
    queuedEnds = Capacity.ensureLength(queuedEnds, count);
    queue.readValues(batch.firstSlice, batch.endSlice, queuedEnds);
    offsets[0] = queue.getTextOffset(batch.firstSlice);
    for (int row = 0; row < count; row++) {
      offsets[row + 1] = (int) queuedEnds[row];
    }
    bytes = queue.getTextBytes();
    sharesBytes = true;
    loadNulls(queue, batch);
  }

  @Override
  void mixHashes(int firstRow, int count, int[] hashes) {
    for (int index = 0; index < count; index++) {
      int start = offsets[firstRow + index];
      int length = offsets[firstRow + index + 1] - start;
      long hash =
          fitsThreeWords(length)
              ? hashThreeWords(start, length)
              : HASHER.hashBytesToLong(bytes, start, length);
      hashes[index] = KeyTable.mixHash(hashes[index], hash);
    }
  }

  @Override
  void rejectDifferentValues(ValueVector probes, int count, int[] ids) {
    TextVector text = (TextVector) probes;
    if (hasUniformWords()) {
      rejectDifferentWords(text, count, ids);
      return;
    }
    touchRows(ids, count);
    for (int row = 0; row < count; row++) {
      int id = ids[row];
      if (id != KeyTable.ABSENT
          && !Arrays.equals(
              bytes,
              offsets[id],
              offsets[id + 1],
              text.bytes,
              text.offsets[row],
              text.offsets[row + 1])) {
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
    recordLength(text.getLength(sourceRow));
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
    prefetcher.loadArray(offsets, hasUniformWords() ? 0 : count);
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
    PackedChunks.writeLongs(writer, lengths, count);
  }

  @Override
  void readValues(ByteReader reader, int count) {
    bytes = reader.readBytes();
    int[] lengths =
        IntegerCodec.narrowValues(PackedChunks.readLongs(reader, count), bytes.length + 1);
    offsets = new int[count + 1];
    for (int row = 0; row < count; row++) {
      recordLength(lengths[row]);
      offsets[row + 1] =
          IntegerCodec.checkRange((long) offsets[row] + lengths[row], bytes.length + 1);
    }
  }

  @Override
  long getValueBytes() {
    return (sharesBytes ? 0 : ArrayFootprint.computeBytes(bytes))
        + ArrayFootprint.computeBytes(offsets);
  }

  /** Loads the first byte of each row in a loop short enough for the cache misses to overlap. */
  private void touchRows(int[] ids, int count) {
    int sum = 0;
    for (int row = 0; row < count && bytes.length > 0; row++) {
      sum += bytes[Math.min(offsets[Math.max(ids[row], 0)], bytes.length - 1)];
    }
    checksum += sum;
  }

  private boolean hasUniformWords() {
    return minLength == maxLength && fitsThreeWords(minLength);
  }

  /** Every row has the same length, so it is located without loading its offset. */
  private void rejectDifferentWords(TextVector probes, int count, int[] ids) {
    int length = minLength;
    for (int row = 0; row < count; row++) {
      if (probes.getLength(row) != length) {
        ids[row] = KeyTable.ABSENT;
      }
    }
    int lastOffset = length - Long.BYTES;
    rejectDifferentWord(probes, count, ids, lastOffset / 2);
    rejectDifferentWord(probes, count, ids, 0);
    rejectDifferentWord(probes, count, ids, lastOffset);
  }

  private void rejectDifferentWord(TextVector probes, int count, int[] ids, int wordOffset) {
    int length = minLength;
    for (int row = 0; row < count; row++) {
      int id = ids[row];
      if (id != KeyTable.ABSENT
          && getWord(id * length + wordOffset)
              != probes.getWord(probes.offsets[row] + wordOffset)) {
        ids[row] = KeyTable.ABSENT;
      }
    }
  }

  /** Returns whether overlapping words at the start, middle and end cover a value. */
  private static boolean fitsThreeWords(int length) {
    return length >= Long.BYTES && length <= 3 * Long.BYTES;
  }

  private long hashThreeWords(int start, int length) {
    int lastOffset = length - Long.BYTES;
    long hash = mixWord(length, getWord(start));
    return mixWord(hash, getWord(start + lastOffset / 2)) + getWord(start + lastOffset);
  }

  private static long mixWord(long hash, long word) {
    long sum = hash * WORD_MULTIPLIER + word;
    return sum * WORD_MULTIPLIER ^ Math.multiplyHigh(sum, WORD_MULTIPLIER);
  }

  private long getWord(int offset) {
    return (long) LONG_VIEW.get(bytes, offset);
  }

  private void recordLength(int length) {
    minLength = Math.min(minLength, length);
    maxLength = Math.max(maxLength, length);
  }

  int getLength(int row) {
    return offsets[row + 1] - offsets[row];
  }

  private void appendBytes(byte[] source, int sourceOffset, int byteCount, int targetOffset) {
    bytes = Capacity.ensureLength(bytes, Math.addExact(targetOffset, byteCount));
    System.arraycopy(source, sourceOffset, bytes, targetOffset, byteCount);
  }
}
