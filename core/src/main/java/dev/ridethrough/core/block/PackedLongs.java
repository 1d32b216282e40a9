package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A view of values stored as unsigned differences from {@code base}, {@code bitWidth} bits each.
 * Every value is read with one unaligned 8-byte load, so a width above 57 is rounded up to 64, and
 * {@code bytes} must extend {@link #PADDING_BYTES} past the last value.
 */
record PackedLongs(byte[] bytes, int offset, long base, int bitWidth) {
  static final int PADDING_BYTES = Long.BYTES;

  /** The base and the width. */
  static final int MAX_HEADER_BYTES = 11;

  private static final int MAX_UNALIGNED_WIDTH = 57;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Writes the first {@code count} values, and may overwrite them in {@code values}. */
  static void writeValues(ByteWriter writer, long[] values, int count) {
    ValueRange range = ValueRange.fromValues(values, 0, Math.max(1, count));
    int bitWidth = computeBitWidth(range);
    boolean isAligned = AlignedLongs.isAligned(bitWidth);
    long base = isAligned ? AlignedLongs.chooseBase(range, bitWidth) : range.minimum();
    writer.writeSignedVarLong(base).writeByte(bitWidth);
    if (isAligned) {
      AlignedLongs.writeValues(writer, values, count, base, bitWidth);
    } else if (bitWidth > 0 && count > 0) {
      packInPlace(values, count, base, bitWidth);
      writer.writeWords(values, Math.ceilDiv(count * bitWidth, Byte.SIZE));
    }
  }

  private static int computeBitWidth(ValueRange range) {
    return AlignedLongs.roundWidth(
        Long.SIZE - Long.numberOfLeadingZeros(range.maximum() - range.minimum()));
  }

  /** Replaces the first values with the packed words. */
  private static void packInPlace(long[] values, int count, long base, int bitWidth) {
    for (int index = 0; index < count; index++) {
      values[index] -= base;
    }
    // Joining neighbors has no branch or carried dependency, unlike filling words.
    int joinedCount = count;
    int joinedWidth = bitWidth;
    for (; joinedWidth <= Integer.SIZE; joinedWidth *= 2) {
      joinedCount = joinPairs(values, joinedCount, joinedWidth);
    }
    if (joinedWidth < Long.SIZE) {
      fillWords(values, joinedCount, joinedWidth);
    }
  }

  /** Replaces each two values with one of twice {@code bitWidth}, and returns the new count. */
  private static int joinPairs(long[] values, int count, int bitWidth) {
    int pairCount = count / 2;
    for (int index = 0; index < pairCount; index++) {
      values[index] = values[2 * index] | values[2 * index + 1] << bitWidth;
    }
    values[pairCount] = values[count - 1];
    return count - pairCount;
  }

  /** Concatenates the values' bits. A word never replaces an unread value. */
  private static void fillWords(long[] values, int count, int bitWidth) {
    long word = 0;
    int usedBits = 0;
    int wordCount = 0;
    for (int index = 0; index < count; index++) {
      long difference = values[index];
      word |= difference << usedBits;
      usedBits += bitWidth;
      if (usedBits >= Long.SIZE) {
        values[wordCount++] = word;
        usedBits -= Long.SIZE;
        word = difference >>> 1 >>> (bitWidth - usedBits - 1);
      }
    }
    if (usedBits > 0) {
      values[wordCount] = word;
    }
  }

  static PackedLongs readFrom(ByteReader reader, byte[] bytes, int count) {
    long base = reader.readSignedVarLong();
    int bitWidth = reader.readByte();
    if (bitWidth > MAX_UNALIGNED_WIDTH && bitWidth != Long.SIZE) {
      throw new FormatException("bitWidth=%d is not 0 to 57 or 64".formatted(bitWidth));
    }
    int offset = reader.skipBytes(Math.ceilDiv(count * bitWidth, Byte.SIZE));
    return new PackedLongs(bytes, offset, base, bitWidth);
  }

  long getValue(int index) {
    long mask = bitWidth == Long.SIZE ? -1L : (1L << bitWidth) - 1;
    return base + (loadBits(index * bitWidth) & mask);
  }

  /**
   * Fills {@code target[fromIndex..toIndex)} with the values that start {@code firstBit} bits after
   * the offset, which is 0 for a width of whole bytes.
   */
  void unpackValues(int firstBit, long[] target, int fromIndex, int toIndex) {
    if (AlignedLongs.isAligned(bitWidth)) {
      AlignedLongs.unpackValues(bytes, offset, bitWidth, base, target, fromIndex, toIndex);
    } else if (bitWidth == 0) {
      Arrays.fill(target, fromIndex, toIndex, base);
    } else {
      unpackBits(firstBit, target, fromIndex, toIndex);
    }
  }

  /** Stores {@code count} values from {@code firstIndex} on at the start of {@code target}. */
  void unpackRange(int firstIndex, int count, long[] target) {
    int firstBit = firstIndex * bitWidth;
    new PackedLongs(bytes, offset + firstBit / Byte.SIZE, base, bitWidth)
        .unpackValues(firstBit % Byte.SIZE, target, 0, count);
  }

  private void unpackBits(int firstBit, long[] target, int fromIndex, int toIndex) {
    int width = bitWidth;
    long mask = (1L << width) - 1;
    int bitPosition = firstBit;
    int index = fromIndex;
    if (4 * width <= MAX_UNALIGNED_WIDTH) {
      for (; index < toIndex - 3; index += 4, bitPosition += 4 * width) {
        long bits = loadBits(bitPosition);
        target[index] = base + (bits & mask);
        target[index + 1] = base + ((bits >>>= width) & mask);
        target[index + 2] = base + ((bits >>>= width) & mask);
        target[index + 3] = base + (bits >>> width & mask);
      }
    } else if (3 * width <= MAX_UNALIGNED_WIDTH) {
      for (; index < toIndex - 2; index += 3, bitPosition += 3 * width) {
        long bits = loadBits(bitPosition);
        target[index] = base + (bits & mask);
        target[index + 1] = base + ((bits >>>= width) & mask);
        target[index + 2] = base + (bits >>> width & mask);
      }
    } else if (2 * width <= MAX_UNALIGNED_WIDTH) {
      for (; index < toIndex - 1; index += 2, bitPosition += 2 * width) {
        long bits = loadBits(bitPosition);
        target[index] = base + (bits & mask);
        target[index + 1] = base + (bits >>> width & mask);
      }
    }
    for (; index < toIndex; index++, bitPosition += width) {
      target[index] = base + (loadBits(bitPosition) & mask);
    }
  }

  private long loadBits(int bitPosition) {
    return (long) LONG_VIEW.get(bytes, offset + (bitPosition >>> 3)) >>> (bitPosition & 7);
  }
}
