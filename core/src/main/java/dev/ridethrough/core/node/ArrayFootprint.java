package dev.ridethrough.core.node;

/**
 * Computes the heap that an array occupies. G1 gives whole regions to an array that exceeds half a
 * region, and splits no smaller array between regions, so the footprint can be twice the content.
 * Every array that grows with a job's keys must be counted this way. See {@code
 * journal/heap-regions.md}.
 */
public final class ArrayFootprint {
  private static final int HEADER_BYTES = 16;

  /** An array that fits a region this many times wastes too little to count. */
  private static final int MAX_COUNTED_ARRAYS_PER_REGION = 32;

  /** A property of the JVM. The default of 0 keeps a simulation independent of its collector. */
  private static volatile long processRegionBytes;

  private ArrayFootprint() {}

  /** Sets the collector's region size, or 0 for a collector without regions. */
  public static void setRegionBytes(long regionBytes) {
    processRegionBytes = regionBytes;
  }

  public static long computeBytes(byte[] array) {
    return computeBytes(array.length, processRegionBytes);
  }

  public static long computeBytes(int[] array) {
    return computeBytes((long) Integer.BYTES * array.length, processRegionBytes);
  }

  public static long computeBytes(long[] array) {
    return computeBytes((long) Long.BYTES * array.length, processRegionBytes);
  }

  static long computeBytes(long contentBytes, long regionBytes) {
    long objectBytes = HEADER_BYTES + contentBytes;
    if (regionBytes == 0 || objectBytes * MAX_COUNTED_ARRAYS_PER_REGION <= regionBytes) {
      return contentBytes;
    }
    return objectBytes > regionBytes
        ? Math.ceilDiv(objectBytes, regionBytes) * regionBytes
        : regionBytes / (regionBytes / objectBytes);
  }
}
