package dev.ridethrough.worker.state.array;

/**
 * Brings arrays into the cache by loading one element of each line. Sequential loads run at memory
 * bandwidth, which is several times cheaper than the random misses that they replace. The quarters
 * of an array of numbers are read together, because one stream does not reach that bandwidth.
 */
public final class Prefetcher {
  private static final int LINE_BYTES = 64;

  /** Above this many keys for each row, most prefetched lines would not be used. */
  private static final int MAX_KEYS_PER_ROW = 16;

  /** Receives every loaded value, so that the compiler cannot remove the loads. */
  private long checksum;

  public static boolean isWorthwhile(int rowCount, int keyCount) {
    return rowCount >= keyCount / MAX_KEYS_PER_ROW;
  }

  public void loadArray(long[] array, int length) {
    int stride = length / 4;
    long sum = 0;
    for (int index = 0; index < stride; index += LINE_BYTES / Long.BYTES) {
      sum += array[index] + array[index + stride];
      sum += array[index + 2 * stride] + array[index + 3 * stride];
    }
    checksum += sum;
  }

  public void loadArray(int[] array, int length) {
    int stride = length / 4;
    int sum = 0;
    for (int index = 0; index < stride; index += LINE_BYTES / Integer.BYTES) {
      sum += array[index] + array[index + stride];
      sum += array[index + 2 * stride] + array[index + 3 * stride];
    }
    checksum += sum;
  }

  public void loadArray(byte[] array, int length) {
    int sum = 0;
    for (int index = 0; index < length; index += LINE_BYTES) {
      sum += array[index];
    }
    checksum += sum;
  }
}
