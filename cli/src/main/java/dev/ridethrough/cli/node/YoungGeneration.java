package dev.ridethrough.cli.node;

/**
 * Takes the page faults of the young generation before a node reports that it is ready. {@code
 * -XX:+AlwaysPreTouch} would also touch each later expansion of the heap, inside a pause. See
 * {@code journal/cold-start.md}.
 */
public final class YoungGeneration {
  private static final int ARRAY_BYTES = 64 << 10;

  /** Keeps the compiler from removing the allocations. */
  private static volatile byte[] lastArray = new byte[0];

  private YoungGeneration() {}

  /** Allocates as much garbage as the launcher's {@code ridethrough.pre-touch-mib} says. */
  public static void touchPages() {
    long byteCount = Long.getLong("ridethrough.pre-touch-mib", 0) << 20;
    while (byteCount > 0) {
      lastArray = new byte[ARRAY_BYTES];
      byteCount -= lastArray.length;
    }
  }
}
