package dev.ridethrough.cli.node;

/**
 * Takes the page faults of the initial heap before a node reports that it is ready. {@code
 * -XX:+AlwaysPreTouch} would also touch each later expansion, inside a pause. See {@code
 * journal/cold-start.md}.
 */
public final class InitialHeap {
  private static final int SMALL_ARRAY_BYTES = 64 << 10;

  /** Three G1 regions: the JVM's own objects, survivors, and the rounding of the large array. */
  private static final long RESERVED_BYTES = 48 << 20;

  /** The default limit on the touched old regions, which one {@code long[]} must fill. */
  private static final long MAX_OLD_MIB = 16_000;

  /** Keeps the compiler from removing the allocations. */
  private static volatile long[] lastArray = new long[0];

  private InitialHeap() {}

  /** Does nothing unless the launcher has given the young generation's size. */
  public static void touchPages() {
    long youngBytes = Long.getLong("ridethrough.young-mib", 0) << 20;
    if (youngBytes == 0) {
      return;
    }
    // G1 puts a large array into old regions, and frees it in the next young collection.
    long oldBytes = Runtime.getRuntime().totalMemory() - youngBytes - RESERVED_BYTES;
    long maxOldBytes = Long.getLong("ridethrough.max-touched-old-mib", MAX_OLD_MIB) << 20;
    lastArray = new long[(int) (Math.clamp(oldBytes, 0, maxOldBytes) / Long.BYTES)];
    for (long count = 0; count < 2 * youngBytes / Long.BYTES; count += lastArray.length) {
      lastArray = new long[SMALL_ARRAY_BYTES / Long.BYTES];
    }
  }
}
