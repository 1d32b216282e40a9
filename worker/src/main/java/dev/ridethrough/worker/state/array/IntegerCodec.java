package dev.ridethrough.worker.state.array;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Entropy-codes an array of longs whose length the reader knows. A value's class is its sign and
 * bit length. The classes are ranked by frequency; one bit stream holds each value's rank in unary,
 * and another the bits below its leading bit. An array with a single class has no rank stream.
 */
public final class IntegerCodec {
  private static final int CLASS_COUNT = 128;
  private static final int NEGATIVE_FLAG = 64;

  private IntegerCodec() {}

  public static void writeLongs(ByteWriter writer, long[] values, int count) {
    int[] frequencies = new int[CLASS_COUNT];
    for (int index = 0; index < count; index++) {
      frequencies[classifyValue(values[index])]++;
    }
    int[] classes = listOccurringClasses(frequencies);
    IntArrays.stableSort(classes, (left, right) -> frequencies[right] - frequencies[left]);
    int[] codeLengths = new int[CLASS_COUNT];
    long rankBitCount = 0;
    long mantissaBitCount = 0;
    writer.writeByte(classes.length);
    for (int rank = 0; rank < classes.length; rank++) {
      int valueClass = classes[rank];
      writer.writeByte(valueClass);
      codeLengths[valueClass] = rank + 1;
      rankBitCount += (rank + 1L) * frequencies[valueClass];
      mantissaBitCount += (long) getMantissaWidth(valueClass) * frequencies[valueClass];
    }
    if (classes.length > 1) {
      writeWords(writer, packRanks(values, count, codeLengths, rankBitCount), rankBitCount);
    }
    writeWords(writer, packMantissas(values, count, mantissaBitCount), mantissaBitCount);
  }

  public static long[] readLongs(ByteReader reader, int count) {
    int[] classes = new int[reader.readByte()];
    for (int rank = 0; rank < classes.length; rank++) {
      classes[rank] = reader.readByte() % CLASS_COUNT;
    }
    long[] values = new long[count];
    try {
      if (classes.length > 1) {
        unpackRanks(readWords(reader), classes, values);
      } else if (count > 0) {
        Arrays.fill(values, classes[0]);
      }
      unpackMantissas(readWords(reader), values);
    } catch (ArrayIndexOutOfBoundsException _) {
      throw new FormatException("integer stream does not hold count=%d values".formatted(count));
    }
    return values;
  }

  public static void writeInts(ByteWriter writer, int[] values, int count) {
    long[] widened = new long[count];
    Arrays.setAll(widened, index -> values[index]);
    writeLongs(writer, widened, count);
  }

  /** Reads values that must be at least 0 and below {@code limit}. */
  public static int[] readInts(ByteReader reader, int count, int limit) {
    return narrowValues(readLongs(reader, count), limit);
  }

  /** Converts values that must be at least 0 and below {@code limit}. */
  public static int[] narrowValues(long[] widened, int limit) {
    int[] values = new int[widened.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = checkRange(widened[index], limit);
    }
    return values;
  }

  /** Writes strictly ascending indexes as the lengths of alternating absent and present runs. */
  public static void writeIndexes(ByteWriter writer, int[] indexes) {
    LongArrayList gaps = new LongArrayList();
    LongArrayList extraLengths = new LongArrayList();
    for (int start = 0, nextIndex = -1; start < indexes.length; ) {
      int end = findRunEnd(indexes, start);
      gaps.add(indexes[start] - nextIndex - 1);
      extraLengths.add(end - start - 1);
      nextIndex = indexes[end - 1] + 1;
      start = end;
    }
    int runCount = gaps.size();
    writer.writeVarLong(indexes.length).writeVarLong(runCount);
    writeLongs(writer, gaps.elements(), runCount);
    writeLongs(writer, extraLengths.elements(), runCount);
  }

  /** Reads strictly ascending indexes that must be below {@code limit}. */
  public static int[] readIndexes(ByteReader reader, int limit) {
    int[] indexes = new int[checkRange(reader.readVarLong(), limit + 1)];
    int runCount = checkRange(reader.readVarLong(), indexes.length + 1);
    int[] gaps = readInts(reader, runCount, limit);
    int[] extraLengths = readInts(reader, runCount, limit);
    int position = 0;
    int nextIndex = -1;
    for (int run = 0; run < runCount; run++) {
      int lastIndex = checkRange(nextIndex + 1L + gaps[run] + extraLengths[run], limit);
      checkRange((long) position + extraLengths[run], indexes.length);
      for (nextIndex = lastIndex - extraLengths[run]; nextIndex <= lastIndex; nextIndex++) {
        indexes[position++] = nextIndex;
      }
    }
    if (position != indexes.length) {
      throw new FormatException(
          "runs hold count=%d, expected %d".formatted(position, indexes.length));
    }
    return indexes;
  }

  public static int checkRange(long value, int limit) {
    if (value < 0 || value >= limit) {
      throw new FormatException(
          "value=%d is negative or not below limit=%d".formatted(value, limit));
    }
    return (int) value;
  }

  /** Searches with growing, then shrinking steps, because {@code indexes[i] - i} never falls. */
  private static int findRunEnd(int[] indexes, int start) {
    int last = start;
    for (int step = 1, growth = 2; step > 0; ) {
      if (step < indexes.length - last && indexes[last + step] - indexes[last] == step) {
        last += step;
        step *= growth;
      } else {
        growth = 1;
        step /= 2;
      }
    }
    return last + 1;
  }

  private static int classifyValue(long value) {
    long sign = value >> 63;
    return Long.SIZE - Long.numberOfLeadingZeros(value ^ sign) | (int) sign & NEGATIVE_FLAG;
  }

  private static int getMantissaWidth(int valueClass) {
    return Math.max(0, valueClass % NEGATIVE_FLAG - 1);
  }

  /** Returns the highest set bit of a class's magnitudes, which is 0 for the values 0 and -1. */
  private static long getLeadingBit(int valueClass) {
    return 1L << valueClass >>> 1;
  }

  private static long[] packRanks(long[] values, int count, int[] codeLengths, long bitCount) {
    long[] words = allocateWords(bitCount);
    long position = -1;
    for (int index = 0; index < count; index++) {
      position += codeLengths[classifyValue(values[index])];
      words[(int) (position >>> 6)] |= 1L << position;
    }
    return words;
  }

  private static long[] packMantissas(long[] values, int count, long bitCount) {
    long[] words = allocateWords(bitCount);
    long position = 0;
    long pendingWord = 0;
    for (int index = 0; index < count; index++) {
      long magnitude = values[index] ^ values[index] >> 63;
      int width = 63 - Long.numberOfLeadingZeros(magnitude | 1);
      long mantissa = magnitude & (1L << width) - 1;
      pendingWord |= mantissa << position;
      words[(int) (position >>> 6)] = pendingWord;
      // All ones while the word has room, so that moving to the next word needs no branch.
      long keepMask = (position & 63) + width - Long.SIZE >> 63;
      pendingWord = pendingWord & keepMask | mantissa >>> 1 >>> ~position;
      position += width;
    }
    words[(int) (position >>> 6)] = pendingWord;
    return words;
  }

  /** Stores each value's class in {@code values}. */
  private static void unpackRanks(long[] words, int[] classes, long[] values) {
    int index = 0;
    long nextPosition = 0;
    for (int wordIndex = 0; index < values.length; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        long position = (long) wordIndex << 6 | Long.numberOfTrailingZeros(word);
        values[index++] = classes[(int) (position - nextPosition)];
        nextPosition = position + 1;
      }
    }
  }

  /** Replaces each class in {@code values} with its value. */
  private static void unpackMantissas(long[] words, long[] values) {
    long position = 0;
    for (int index = 0; index < values.length; index++) {
      int valueClass = (int) values[index];
      long leadingBit = getLeadingBit(valueClass);
      long mask = leadingBit - 1 & -leadingBit >> 63;
      int wordIndex = (int) (position >>> 6);
      long bits = words[wordIndex] >>> position | words[wordIndex + 1] << 1 << ~position;
      values[index] = (leadingBit | bits & mask) ^ -(valueClass >>> 6);
      position += Long.bitCount(mask);
    }
  }

  /** Adds a word of padding, so that a value can always be accessed as two adjacent words. */
  private static long[] allocateWords(long bitCount) {
    return new long[(int) (bitCount >>> 6) + 2];
  }

  private static void writeWords(ByteWriter writer, long[] words, long bitCount) {
    int byteCount = Math.toIntExact(Math.ceilDiv(bitCount, Byte.SIZE));
    writer.writeVarLong(byteCount).writeWords(words, byteCount);
  }

  private static long[] readWords(ByteReader reader) {
    int byteCount = checkRange(reader.readVarLong(), reader.getRemainingBytes() + 1);
    long[] words = allocateWords((long) byteCount * Byte.SIZE);
    reader.readWords(words, byteCount);
    return words;
  }

  /** A stream would take most of the time of a small partial's encoding. */
  private static int[] listOccurringClasses(int[] frequencies) {
    IntArrayList classes = new IntArrayList();
    for (int valueClass = 0; valueClass < frequencies.length; valueClass++) {
      if (frequencies[valueClass] > 0) {
        classes.add(valueClass);
      }
    }
    return classes.toIntArray();
  }
}
