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

/**
 * A VARCHAR column: concatenated UTF-8 bytes, and the offset at which each row starts.
 *
 * <p>Values of up to 64 bytes are hashed and compared in chunks of two words, without a branch on
 * their length, which would be mispredicted. Every row of a batch takes as many chunks as the
 * longest, and a mask clears the bytes after its end. See {@code journal/text-keys.md}.
 */
final class TextVector extends ValueVector {
  private static final Hasher64 HASHER = Hashing.wyhashFinal4();
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int CHUNK_BYTES = 2 * Long.BYTES;
  private static final int MAX_CHUNKED_BYTES = ColumnQueue.TEXT_PADDING_BYTES;
  private static final long FIRST_SEED = 0x9FB21C651E98DF25L;
  private static final long SECOND_SEED = 0xE7037ED1A0B428DBL;

  /** The mask of a value starts at {@code MAX_CHUNKED_BYTES - length}. */
  private static final byte[] MASKS = new byte[2 * MAX_CHUNKED_BYTES];

  static {
    Arrays.fill(MASKS, 0, MAX_CHUNKED_BYTES, (byte) -1);
  }

  /** Has {@link #MAX_CHUNKED_BYTES} after the last row. */
  private byte[] bytes = new byte[MAX_CHUNKED_BYTES];

  private int[] offsets = {0};

  /** Whether {@link #bytes} belongs to a queue, in which case no row may be appended. */
  private boolean sharesBytes;

  /** Scratch for {@link #loadRows}. */
  private long[] queuedEnds = {};

  /** The range of the lengths of all rows, except rows of blocks, which are only used as probes. */
  private int minLength = Integer.MAX_VALUE;

  private int maxLength;

  /** Scratch for {@link #rejectDifferentValues}: by probe, the offset of its candidate. */
  private int[] candidateStarts = {};

  /** Keeps the compiler from removing the loads of {@link #touchCandidates}. */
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
    byte[] source = bytes;
    int[] starts = offsets;
    int longestBytes = findMaxLength(firstRow, count);
    // The hash must not depend on the batch, so a chunk that no row reaches counts as zeros.
    long skippedHash = 0;
    for (int offset = CHUNK_BYTES; offset < MAX_CHUNKED_BYTES; offset += CHUNK_BYTES) {
      skippedHash += offset >= longestBytes ? multiplyWords(0, 0, offset) : 0;
    }
    for (int index = 0; index < count; index++) {
      int start = starts[firstRow + index];
      int length = starts[firstRow + index + 1] - start;
      long hash;
      if (length > MAX_CHUNKED_BYTES) {
        hash = HASHER.hashBytesToLong(source, start, length);
      } else {
        int maskStart = MAX_CHUNKED_BYTES - length;
        hash = skippedHash + length + hashChunk(source, start, maskStart, 0);
        if (longestBytes > CHUNK_BYTES) {
          hash += hashChunk(source, start, maskStart, CHUNK_BYTES);
        }
        if (longestBytes > 2 * CHUNK_BYTES) {
          hash += hashChunk(source, start, maskStart, 2 * CHUNK_BYTES);
        }
        if (longestBytes > 3 * CHUNK_BYTES) {
          hash += hashChunk(source, start, maskStart, 3 * CHUNK_BYTES);
        }
      }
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
    int longestBytes = Math.min(maxLength, text.findMaxLength(0, count));
    locateCandidates(text, count, ids);
    touchCandidates(count, Math.clamp(longestBytes - 1, 0, MAX_CHUNKED_BYTES - 1));
    byte[] keyBytes = bytes;
    byte[] probeBytes = text.bytes;
    int[] keyStarts = candidateStarts;
    int[] probeStarts = text.offsets;
    for (int row = 0; row < count; row++) {
      int keyStart = keyStarts[row];
      int start = probeStarts[row];
      int length = probeStarts[row + 1] - start;
      long bits;
      if (keyStart < 0) {
        bits = 1;
      } else if (length > MAX_CHUNKED_BYTES) {
        bits =
            Arrays.mismatch(
                    keyBytes, keyStart, keyStart + length, probeBytes, start, start + length)
                + 1;
      } else {
        int maskStart = MAX_CHUNKED_BYTES - length;
        bits = compareChunk(keyBytes, keyStart, probeBytes, start, maskStart, 0);
        if (longestBytes > CHUNK_BYTES) {
          bits |= compareChunk(keyBytes, keyStart, probeBytes, start, maskStart, CHUNK_BYTES);
        }
        if (longestBytes > 2 * CHUNK_BYTES) {
          bits |= compareChunk(keyBytes, keyStart, probeBytes, start, maskStart, 2 * CHUNK_BYTES);
        }
        if (longestBytes > 3 * CHUNK_BYTES) {
          bits |= compareChunk(keyBytes, keyStart, probeBytes, start, maskStart, 3 * CHUNK_BYTES);
        }
      }
      if (bits != 0) {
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
    bytes = Capacity.ensureLength(bytes, Math.addExact(byteCount, MAX_CHUNKED_BYTES));
    offsets = Capacity.ensureLength(offsets, targetRow + sourceRows.length + 1);
    for (int index = 0; index < sourceRows.length; index++) {
      appendValue(source, sourceRows[index], targetRow + index);
    }
  }

  @Override
  void appendValueRange(ValueVector source, int sourceRow, int count, int targetRow) {
    TextVector text = (TextVector) source;
    int sourceOffset = text.offsets[sourceRow];
    int targetOffset = offsets[targetRow];
    offsets = Capacity.ensureLength(offsets, targetRow + count + 1);
    appendBytes(
        text.bytes, sourceOffset, text.offsets[sourceRow + count] - sourceOffset, targetOffset);
    for (int offset = 0; offset < count; offset++) {
      offsets[targetRow + offset + 1] =
          text.offsets[sourceRow + offset + 1] - sourceOffset + targetOffset;
      recordLength(text.getLength(sourceRow + offset));
    }
  }

  @Override
  void reserveValues(int count) {
    offsets = Capacity.ensureLength(offsets, count + 1);
  }

  /** Makes room for {@code byteCount} bytes after the first {@code rowCount} rows. */
  void reserveBytes(int rowCount, long byteCount) {
    long length = offsets[rowCount] + byteCount + MAX_CHUNKED_BYTES;
    bytes = Capacity.ensureLength(bytes, Math.clamp(length, 0, Integer.MAX_VALUE / 2));
  }

  @Override
  void prefetchValues(Prefetcher prefetcher, int count) {
    prefetcher.loadArray(offsets, hasUniformWords() ? 0 : count);
    prefetcher.loadArray(bytes, hasUniformWords() ? offsets[count] : 0);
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
    for (int row = 0; row < count; row++) {
      lengths[row] = getLength(row);
    }
    writer.writeVarLong(offsets[count]).writeRawBytes(bytes, 0, offsets[count]);
    PackedChunks.writeLongs(writer, lengths, count);
  }

  @Override
  void readValues(ByteReader reader, int count) {
    byte[] values = reader.readBytes();
    bytes = Arrays.copyOf(values, values.length + MAX_CHUNKED_BYTES);
    int[] lengths =
        IntegerCodec.narrowValues(PackedChunks.readLongs(reader, count), values.length + 1);
    offsets = new int[count + 1];
    for (int row = 0; row < count; row++) {
      recordLength(lengths[row]);
      offsets[row + 1] =
          IntegerCodec.checkRange((long) offsets[row] + lengths[row], values.length + 1);
    }
  }

  @Override
  long getValueBytes() {
    return (sharesBytes ? 0 : ArrayFootprint.computeBytes(bytes))
        + ArrayFootprint.computeBytes(offsets)
        + ArrayFootprint.computeBytes(candidateStarts);
  }

  private boolean hasUniformWords() {
    return minLength == maxLength && minLength >= Long.BYTES && minLength <= MAX_CHUNKED_BYTES;
  }

  /** Every row has the same length, so it is located without loading its offset. */
  private void rejectDifferentWords(TextVector probes, int count, int[] ids) {
    int length = minLength;
    for (int row = 0; row < count; row++) {
      if (probes.getLength(row) != length) {
        ids[row] = KeyTable.ABSENT;
      }
    }
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      rejectDifferentWord(probes, count, ids, Math.min(offset, length - Long.BYTES));
    }
  }

  private void rejectDifferentWord(TextVector probes, int count, int[] ids, int wordOffset) {
    int length = minLength;
    for (int row = 0; row < count; row++) {
      int id = ids[row];
      if (id != KeyTable.ABSENT
          && getWord(bytes, id * length + wordOffset)
              != getWord(probes.bytes, probes.offsets[row] + wordOffset)) {
        ids[row] = KeyTable.ABSENT;
      }
    }
  }

  /** Fills {@link #candidateStarts}, with -1 for a probe without a candidate of its length. */
  private void locateCandidates(TextVector probes, int count, int[] ids) {
    int[] starts = candidateStarts = Capacity.ensureLength(candidateStarts, count);
    for (int row = 0; row < count; row++) {
      int id = ids[row];
      starts[row] = id >= 0 && getLength(id) == probes.getLength(row) ? offsets[id] : -1;
    }
  }

  /** Loads both ends of each candidate in a loop short enough for the cache misses to overlap. */
  private void touchCandidates(int count, int lastOffset) {
    byte[] source = bytes;
    int[] starts = candidateStarts;
    int sum = 0;
    for (int row = 0; row < count; row++) {
      if (starts[row] >= 0) {
        sum += source[starts[row]] + source[starts[row] + lastOffset];
      }
    }
    checksum += sum;
  }

  private int findMaxLength(int firstRow, int count) {
    int[] starts = offsets;
    int length = 0;
    for (int row = firstRow; row < firstRow + count; row++) {
      length = Math.max(length, starts[row + 1] - starts[row]);
    }
    return length;
  }

  private static long hashChunk(byte[] source, int start, int maskStart, int offset) {
    return multiplyWords(
        getWord(source, start + offset) & getWord(MASKS, maskStart + offset),
        getWord(source, start + offset + Long.BYTES)
            & getWord(MASKS, maskStart + offset + Long.BYTES),
        offset);
  }

  private static long multiplyWords(long firstWord, long secondWord, int offset) {
    long left = firstWord ^ FIRST_SEED * (offset + 1);
    long right = secondWord ^ SECOND_SEED * (offset + 1);
    return left * right ^ Math.multiplyHigh(left, right);
  }

  /** Returns 0 if the values are equal in the chunk at {@code offset}. */
  private static long compareChunk(
      byte[] left, int leftStart, byte[] right, int rightStart, int maskStart, int offset) {
    int next = offset + Long.BYTES;
    return ((getWord(left, leftStart + offset) ^ getWord(right, rightStart + offset))
            & getWord(MASKS, maskStart + offset))
        | ((getWord(left, leftStart + next) ^ getWord(right, rightStart + next))
            & getWord(MASKS, maskStart + next));
  }

  private static long getWord(byte[] source, int offset) {
    return (long) LONG_VIEW.get(source, offset);
  }

  private void recordLength(int length) {
    minLength = Math.min(minLength, length);
    maxLength = Math.max(maxLength, length);
  }

  int getLength(int row) {
    return offsets[row + 1] - offsets[row];
  }

  private void appendBytes(byte[] source, int sourceOffset, int byteCount, int targetOffset) {
    bytes =
        Capacity.ensureLength(bytes, Math.addExact(targetOffset, byteCount + MAX_CHUNKED_BYTES));
    System.arraycopy(source, sourceOffset, bytes, targetOffset, byteCount);
  }
}
