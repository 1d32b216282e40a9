package dev.ridethrough.worker.state.array;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.Arrays;

/**
 * Codes a stream of longs in chunks that stay in the L1 cache, as a patched frame of reference.
 * Each value stores the low {@code bitWidth} bits of its difference from {@code base}. A value
 * outside that range also has a <em>patch</em>, with its index and its higher bits. A sample
 * chooses the range, so encoding takes one pass.
 *
 * <p>Before the low bits are packed, they are <em>folded</em> up to three times: the second half of
 * the values is shifted into the first. The compiler vectorizes that, and the patches' detection.
 */
public final class PatchedChunk {
  public static final int CAPACITY = 1024;

  private static final int MAX_BIT_WIDTH = 63;
  private static final int MAX_FOLD_COUNT = 3;
  private static final int SAMPLE_COUNT = 128;

  /** The usual 16 bits of a patch, and an allowance for its CPU time. */
  private static final int PATCH_COST_BITS = 20;

  /** The range is chosen again after this many chunks, or after one with many patches. */
  private static final int CHUNKS_PER_SAMPLE = 64;

  private final long[] values;
  private final long[] words;

  /** The second half of a fold, since a vectorized loop needs equal indexes in all arrays. */
  private final long[] upperHalf;

  private final byte[] patchFlags;
  private final int[] patchIndexes;
  private long base;
  private int bitWidth;
  private int chunksUntilSample;

  /** Creates a chunk for streams of at most {@code maxValueCount} values. */
  public PatchedChunk(int maxValueCount) {
    values = new long[Math.min(CAPACITY, maxValueCount)];
    int paddedLength = Math.ceilDiv(values.length, Long.SIZE) * Long.SIZE;
    words = new long[paddedLength + 2];
    upperHalf = new long[paddedLength];
    patchFlags = new byte[paddedLength];
    patchIndexes = new int[values.length];
  }

  /** Returns the array that {@link #writeChunk} reads and {@link #readChunk} fills. */
  public long[] getValues() {
    return values;
  }

  /** Writes the first {@code count} values, at least one. */
  public void writeChunk(ByteWriter writer, int count) {
    if (chunksUntilSample-- == 0) {
      chooseRange(count);
    }
    int patchCount = findPatches(count);
    packValues(count);
    writer.writeVarLong(count).writeSignedVarLong(base).writeByte(bitWidth);
    writer.writeWords(words, countPackedBytes(count)).writeVarLong(patchCount);
    for (int patch = 0, previousIndex = 0; patch < patchCount; patch++) {
      int index = patchIndexes[patch];
      writer.writeVarLong(index - previousIndex);
      writer.writeSignedVarLong(values[index] - base >> bitWidth);
      previousIndex = index;
    }
    if (patchCount > count / 4) {
      chunksUntilSample = 0;
    }
  }

  /** Reads the next chunk, and returns its number of values. */
  public int readChunk(ByteReader reader) {
    int count = IntegerCodec.checkRange(reader.readVarLong(), values.length + 1);
    base = reader.readSignedVarLong();
    bitWidth = IntegerCodec.checkRange(reader.readByte(), MAX_BIT_WIDTH + 1);
    reader.readWords(words, countPackedBytes(count));
    unpackValues(count);
    for (int patchCount = reader.readVarInt(), index = 0; patchCount > 0; patchCount--) {
      index = IntegerCodec.checkRange((long) index + reader.readVarInt(), count);
      values[index] += reader.readSignedVarLong() << bitWidth;
    }
    return count;
  }

  /** Returns the highest fold count with which a folded value has at most MAX_BIT_WIDTH bits. */
  private int getFoldCount() {
    int foldCount = 0;
    while (foldCount < MAX_FOLD_COUNT && 2 * bitWidth << foldCount <= MAX_BIT_WIDTH) {
      foldCount++;
    }
    return foldCount;
  }

  private int countFoldedValues(int count) {
    return Math.ceilDiv(count, 1 << getFoldCount());
  }

  private int countPackedBytes(int count) {
    return Math.ceilDiv(countFoldedValues(count) * bitWidth << getFoldCount(), Byte.SIZE);
  }

  /** Fills {@link #patchIndexes}, and returns the number of patches. */
  private int findPatches(int count) {
    flagPatches(values, count, base, bitWidth, patchFlags);
    Arrays.fill(patchFlags, count, patchFlags.length, (byte) 0);
    int patchCount = 0;
    for (int start = 0; start < count; start += Long.SIZE) {
      for (long bits = BitVector.packFlags(patchFlags, start); bits != 0; bits &= bits - 1) {
        patchIndexes[patchCount++] = start + Long.numberOfTrailingZeros(bits);
      }
    }
    return patchCount;
  }

  private void packValues(int count) {
    int foldCount = getFoldCount();
    int length = countFoldedValues(count) << foldCount;
    extractLowBits(values, count, base, (1L << bitWidth) - 1, words);
    Arrays.fill(words, count, length, 0);
    for (int fold = 0; fold < foldCount; fold++) {
      length /= 2;
      System.arraycopy(words, length, upperHalf, 0, length);
      foldValues(words, upperHalf, length, bitWidth << fold);
    }
    packWords(words, length, bitWidth << foldCount);
  }

  private void unpackValues(int count) {
    int foldCount = getFoldCount();
    int length = countFoldedValues(count);
    unpackWords(words, length, bitWidth << foldCount, upperHalf);
    System.arraycopy(upperHalf, 0, words, 0, length);
    for (int fold = foldCount - 1; fold >= 0; fold--) {
      unfoldValues(words, upperHalf, length, bitWidth << fold);
      System.arraycopy(upperHalf, 0, words, length, length);
      length *= 2;
    }
    addBase(words, count, base, values);
  }

  private static void flagPatches(long[] values, int count, long base, int width, byte[] flags) {
    for (int index = 0; index < count; index++) {
      long highBits = values[index] - base >>> width;
      flags[index] = (byte) ((highBits | -highBits) >>> 63);
    }
  }

  private static void extractLowBits(long[] values, int count, long base, long mask, long[] lows) {
    for (int index = 0; index < count; index++) {
      lows[index] = values[index] - base & mask;
    }
  }

  private static void addBase(long[] lows, int count, long base, long[] values) {
    for (int index = 0; index < count; index++) {
      values[index] = base + lows[index];
    }
  }

  private static void foldValues(long[] lowerHalf, long[] upperHalf, int count, int width) {
    for (int index = 0; index < count; index++) {
      lowerHalf[index] |= upperHalf[index] << width;
    }
  }

  private static void unfoldValues(long[] lowerHalf, long[] upperHalf, int count, int width) {
    long mask = (1L << width) - 1;
    for (int index = 0; index < count; index++) {
      long value = lowerHalf[index];
      upperHalf[index] = value >>> width;
      lowerHalf[index] = value & mask;
    }
  }

  /** Packs {@code count} values of {@code width} bits in place. */
  private static void packWords(long[] words, int count, int width) {
    long word = 0;
    int usedBits = 0;
    int wordCount = 0;
    for (int index = 0; index < count; index++) {
      long value = words[index];
      word |= value << usedBits;
      usedBits += width;
      if (usedBits >= Long.SIZE) {
        words[wordCount++] = word;
        usedBits -= Long.SIZE;
        word = value >>> width - usedBits;
      }
    }
    words[wordCount] = word;
  }

  private static void unpackWords(long[] words, int count, int width, long[] values) {
    long mask = (1L << width) - 1;
    for (int index = 0, position = 0; index < count; index++, position += width) {
      int wordIndex = position >>> 6;
      long bits = words[wordIndex] >>> position | words[wordIndex + 1] << 1 << ~position;
      values[index] = bits & mask;
    }
  }

  private void chooseRange(int count) {
    chunksUntilSample = CHUNKS_PER_SAMPLE;
    long[] sample = new long[Math.min(SAMPLE_COUNT, count)];
    for (int index = 0; index < sample.length; index++) {
      sample[index] = values[index * count / sample.length];
    }
    Arrays.sort(sample);
    int minCostBits = Integer.MAX_VALUE;
    for (int width = 0; width <= MAX_BIT_WIDTH && width * sample.length < minCostBits; width++) {
      for (int first = 0, end = 0; end < sample.length; first++) {
        while (end < sample.length && sample[end] - sample[first] >>> width == 0) {
          end++;
        }
        int costBits = width * sample.length + PATCH_COST_BITS * (sample.length - end + first);
        if (costBits < minCostBits) {
          minCostBits = costBits;
          bitWidth = width;
          // The range extends past the sample on both sides, mostly upwards.
          base = sample[first] - ((1L << width) - 1 - (sample[end - 1] - sample[first])) / 4;
        }
      }
    }
  }
}
