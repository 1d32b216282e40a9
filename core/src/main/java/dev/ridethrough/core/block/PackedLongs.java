package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A view of values stored as unsigned differences from {@code base}, {@code bitWidth} bits each.
 * Every value is read with one unaligned 8-byte load, so a width above 57 is rounded up to 64, and
 * {@code bytes} must extend {@link #PADDING_BYTES} past the last value.
 */
record PackedLongs(byte[] bytes, int offset, long base, int bitWidth) {
  static final int PADDING_BYTES = Long.BYTES;
  private static final int MAX_UNALIGNED_WIDTH = 57;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Writes the first {@code count} values, and overwrites them in {@code values}. */
  static void writeValues(ByteWriter writer, long[] values, int count) {
    ValueRange range = ValueRange.fromValues(values, 0, Math.max(1, count));
    int neededWidth = Long.SIZE - Long.numberOfLeadingZeros(range.maximum() - range.minimum());
    int bitWidth = neededWidth > MAX_UNALIGNED_WIDTH ? Long.SIZE : neededWidth;
    writer.writeSignedVarLong(range.minimum()).writeByte(bitWidth);
    if (bitWidth > 0) {
      packInPlace(values, count, range.minimum(), bitWidth);
      writer.writeWords(values, Math.ceilDiv(count * bitWidth, Byte.SIZE));
    }
  }

  /** Replaces the first values with the packed words. A word never replaces an unread value. */
  private static void packInPlace(long[] values, int count, long base, int bitWidth) {
    long word = 0;
    int usedBits = 0;
    int wordCount = 0;
    for (int index = 0; index < count; index++) {
      long difference = values[index] - base;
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

  /**
   * Writes {@code count} values less {@code subtrahend}, without unpacking them. {@code firstIndex}
   * must be a multiple of 8, so that it starts at a byte.
   */
  void copyValues(ByteWriter writer, int firstIndex, int count, long subtrahend) {
    writer.writeSignedVarLong(base - subtrahend).writeByte(bitWidth);
    writer.writeRawBytes(
        bytes,
        offset + firstIndex / Byte.SIZE * bitWidth,
        Math.ceilDiv(count * bitWidth, Byte.SIZE));
  }

  long getValue(int index) {
    return base + (loadBits(index * bitWidth) & getMask());
  }

  void readValues(int firstIndex, int count, long[] target, int targetOffset) {
    if (bitWidth == Long.SIZE) {
      int start = offset + firstIndex * Long.BYTES;
      for (int index = 0; index < count; index++) {
        target[targetOffset + index] =
            base + (long) LONG_VIEW.get(bytes, start + index * Long.BYTES);
      }
      return;
    }
    long mask = getMask();
    int bitPosition = firstIndex * bitWidth;
    int index = 0;
    if (4 * bitWidth <= MAX_UNALIGNED_WIDTH) {
      for (; index < count - 3; index += 4) {
        long bits = loadBits(bitPosition);
        target[targetOffset + index] = base + (bits & mask);
        target[targetOffset + index + 1] = base + (bits >>> bitWidth & mask);
        target[targetOffset + index + 2] = base + (bits >>> 2 * bitWidth & mask);
        target[targetOffset + index + 3] = base + (bits >>> 3 * bitWidth & mask);
        bitPosition += 4 * bitWidth;
      }
    }
    for (; index < count; index++) {
      target[targetOffset + index] = base + (loadBits(bitPosition) & mask);
      bitPosition += bitWidth;
    }
  }

  private long loadBits(int bitPosition) {
    return (long) LONG_VIEW.get(bytes, offset + (bitPosition >>> 3)) >>> (bitPosition & 7);
  }

  private long getMask() {
    return bitWidth == Long.SIZE ? -1L : (1L << bitWidth) - 1;
  }
}
