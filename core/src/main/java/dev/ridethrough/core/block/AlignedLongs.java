package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The cases of {@link PackedLongs} with 8, 16, 32 or 64 bits a value. The compiler vectorizes each
 * loop, provided that its mask is not a constant.
 */
final class AlignedLongs {
  private static final VarHandle SHORT_VIEW =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private AlignedLongs() {}

  static boolean isAligned(int bitWidth) {
    return bitWidth >= Byte.SIZE && (bitWidth & bitWidth - 1) == 0;
  }

  /** Returns the next aligned width, unless a third of its bits or more would be unused. */
  static int roundWidth(int bitWidth) {
    int alignedWidth = Math.max(Byte.SIZE, Integer.highestOneBit(2 * bitWidth - 1));
    return 3 * bitWidth > 2 * alignedWidth ? alignedWidth : bitWidth;
  }

  /** Prefers a base that other blocks also have, so that their values are unpacked in one loop. */
  static long chooseBase(ValueRange range, int bitWidth) {
    if (bitWidth == Long.SIZE || (range.minimum() | range.maximum()) >>> bitWidth == 0) {
      return 0;
    }
    long signedBase = -1L << bitWidth - 1;
    return range.minimum() >= signedBase && range.maximum() <= ~signedBase
        ? signedBase
        : range.minimum();
  }

  static void writeValues(ByteWriter writer, long[] values, int count, long base, int bitWidth) {
    int start = writer.reserveBytes(count * (bitWidth / Byte.SIZE));
    byte[] bytes = writer.getBuffer();
    switch (bitWidth) {
      case Byte.SIZE -> packBytes(values, count, base, bytes, start);
      case Short.SIZE -> packShorts(values, count, base, bytes, start);
      case Integer.SIZE -> packInts(values, count, base, bytes, start);
      default -> packLongs(values, count, base, bytes, start);
    }
  }

  /** Fills {@code target[fromIndex..toIndex)} with the values from {@code bytes[offset]} on. */
  static void unpackValues(
      byte[] bytes, int offset, int width, long base, long[] target, int fromIndex, int toIndex) {
    int start = offset - fromIndex * (width / Byte.SIZE);
    long mask = -1L >>> -width;
    switch (width) {
      case Byte.SIZE -> unpackBytes(bytes, start, mask, base, target, fromIndex, toIndex);
      case Short.SIZE -> unpackShorts(bytes, start, mask, base, target, fromIndex, toIndex);
      case Integer.SIZE -> unpackInts(bytes, start, mask, base, target, fromIndex, toIndex);
      default -> unpackLongs(bytes, start, base, target, fromIndex, toIndex);
    }
  }

  private static void packBytes(long[] values, int count, long base, byte[] bytes, int start) {
    for (int index = 0; index < count; index++) {
      bytes[start + index] = (byte) (values[index] - base);
    }
  }

  private static void packShorts(long[] values, int count, long base, byte[] bytes, int start) {
    for (int index = 0; index < count; index++) {
      SHORT_VIEW.set(bytes, start + index * Short.BYTES, (short) (values[index] - base));
    }
  }

  private static void packInts(long[] values, int count, long base, byte[] bytes, int start) {
    for (int index = 0; index < count; index++) {
      INT_VIEW.set(bytes, start + index * Integer.BYTES, (int) (values[index] - base));
    }
  }

  private static void packLongs(long[] values, int count, long base, byte[] bytes, int start) {
    for (int index = 0; index < count; index++) {
      LONG_VIEW.set(bytes, start + index * Long.BYTES, values[index] - base);
    }
  }

  private static void unpackBytes(
      byte[] bytes, int start, long mask, long base, long[] target, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      target[index] = base + (bytes[start + index] & mask);
    }
  }

  private static void unpackShorts(
      byte[] bytes, int start, long mask, long base, long[] target, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      target[index] = base + ((short) SHORT_VIEW.get(bytes, start + index * Short.BYTES) & mask);
    }
  }

  private static void unpackInts(
      byte[] bytes, int start, long mask, long base, long[] target, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      target[index] = base + ((int) INT_VIEW.get(bytes, start + index * Integer.BYTES) & mask);
    }
  }

  private static void unpackLongs(
      byte[] bytes, int start, long base, long[] target, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      target[index] = base + (long) LONG_VIEW.get(bytes, start + index * Long.BYTES);
    }
  }
}
