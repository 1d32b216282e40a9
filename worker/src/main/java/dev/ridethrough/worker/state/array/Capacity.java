package dev.ridethrough.worker.state.array;

import java.util.Arrays;

/** The growth policy of this package's arrays. It bounds unused capacity to about a quarter. */
public final class Capacity {
  private Capacity() {}

  static int computeGrowth(int currentLength, int requiredLength) {
    // The margin on requiredLength spares a new segment a copy when a few more keys arrive.
    long grownLength =
        Math.max(
            currentLength + (currentLength >> 2) + 8L,
            (long) requiredLength + (requiredLength >> 6));
    return (int) Math.min(grownLength, Integer.MAX_VALUE - 8);
  }

  public static int[] ensureLength(int[] array, int length) {
    return array.length >= length
        ? array
        : Arrays.copyOf(array, computeGrowth(array.length, length));
  }

  public static long[] ensureLength(long[] array, int length) {
    return array.length >= length
        ? array
        : Arrays.copyOf(array, computeGrowth(array.length, length));
  }

  public static byte[] ensureLength(byte[] array, int length) {
    return array.length >= length
        ? array
        : Arrays.copyOf(array, computeGrowth(array.length, length));
  }
}
