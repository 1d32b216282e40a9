package dev.ridethrough.worker.state.array;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.Arrays;

/**
 * Codes a stream of longs in chunks that stay in the L1 cache, as a patched frame of reference.
 * Each value stores the low {@code bitWidth} bits of its difference from {@code base}. A value
 * outside that range also has a <em>patch</em>, with its index and its higher bits. A sample
 * chooses the range, so encoding takes one pass.
 */
public final class PatchedChunk {
  public static final int CAPACITY = 1024;

  private static final int MAX_BIT_WIDTH = 63;
  private static final int SAMPLE_COUNT = 128;

  /** The usual 16 bits of a patch, and an allowance for its CPU time. */
  private static final int PATCH_COST_BITS = 20;

  /** The range is chosen again after this many chunks, or after one with many patches. */
  private static final int CHUNKS_PER_SAMPLE = 64;

  private final long[] values;
  private final long[] words;
  private final int[] patchIndexes;
  private long base;
  private int bitWidth;
  private int chunksUntilSample;

  /** Creates a chunk for streams of at most {@code maxValueCount} values. */
  public PatchedChunk(int maxValueCount) {
    values = new long[Math.min(CAPACITY, maxValueCount)];
    words = new long[values.length + 2];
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
    int patchCount = packValues(count);
    writer.writeVarLong(count).writeSignedVarLong(base).writeByte(bitWidth);
    writer.writeWords(words, Math.ceilDiv(count * bitWidth, Byte.SIZE)).writeVarLong(patchCount);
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
    reader.readWords(words, Math.ceilDiv(count * bitWidth, Byte.SIZE));
    unpackValues(count);
    for (int patchCount = reader.readVarInt(), index = 0; patchCount > 0; patchCount--) {
      index = IntegerCodec.checkRange((long) index + reader.readVarInt(), count);
      values[index] += reader.readSignedVarLong() << bitWidth;
    }
    return count;
  }

  /** Returns the number of patches. */
  private int packValues(int count) {
    long mask = (1L << bitWidth) - 1;
    long word = 0;
    int usedBits = 0;
    int wordCount = 0;
    int patchCount = 0;
    for (int index = 0; index < count; index++) {
      long difference = values[index] - base;
      long lowBits = difference & mask;
      if (lowBits != difference) {
        patchIndexes[patchCount++] = index;
      }
      word |= lowBits << usedBits;
      usedBits += bitWidth;
      if (usedBits >= Long.SIZE) {
        words[wordCount++] = word;
        usedBits -= Long.SIZE;
        word = lowBits >>> bitWidth - usedBits;
      }
    }
    words[wordCount] = word;
    return patchCount;
  }

  private void unpackValues(int count) {
    long mask = (1L << bitWidth) - 1;
    for (int index = 0, position = 0; index < count; index++, position += bitWidth) {
      int wordIndex = position >>> 6;
      long bits = words[wordIndex] >>> position | words[wordIndex + 1] << 1 << ~position;
      values[index] = base + (bits & mask);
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
