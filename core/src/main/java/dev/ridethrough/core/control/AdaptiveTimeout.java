package dev.ridethrough.core.control;

/**
 * The silence that a node asks its watchers to tolerate. Stalls and false suspicions raise it, and
 * it halves at a fixed interval until it is back at the base. All times are monotonic.
 */
final class AdaptiveTimeout {
  static final long BASE_MILLIS = 500;
  static final long HALF_LIFE_MILLIS = 15_000;
  static final long MAX_MILLIS = 60_000;
  static final long MAX_COLD_MILLIS = 8_000;

  /** Covers class loading, interpreted code and heap growth after a process or a job starts. */
  private static final long STARTUP_MILLIS = 1_000;

  private static final long MAX_AFTER_EVICTION_MILLIS = 4_000;

  /** One longer stall is an outage, such as a suspended process, and predicts no other. */
  private static final long MAX_SINGLE_STALL_MILLIS = 2_000;

  private long peakMillis = STARTUP_MILLIS;
  private long peakTimeMillis;
  private long coldTimeoutMillis;
  private long coldExpiryMillis = Long.MAX_VALUE;
  private long longStallExpiryMillis = Long.MIN_VALUE;

  AdaptiveTimeout(long nowMillis) {
    peakTimeMillis = nowMillis;
  }

  long getTimeoutMillis(long nowMillis) {
    return Math.max(
        getLearnedMillis(nowMillis), nowMillis < coldExpiryMillis ? coldTimeoutMillis : 0);
  }

  /**
   * Records how long the process took to start. Its first assignment loads about as much code
   * again, in steps that no earlier stall predicts. See {@code journal/failure-detection.md}.
   */
  void recordStartup(long durationMillis) {
    coldTimeoutMillis = Math.min(MAX_COLD_MILLIS, 2 * durationMillis);
  }

  boolean isAwaitingFirstAssignment() {
    return coldTimeoutMillis > 0 && coldExpiryMillis == Long.MAX_VALUE;
  }

  void recordFirstAssignment(long nowMillis) {
    coldExpiryMillis = nowMillis + HALF_LIFE_MILLIS;
  }

  void recordFirstInput(long nowMillis) {
    raiseTimeout(STARTUP_MILLIS, nowMillis);
  }

  private long getLearnedMillis(long nowMillis) {
    long halvingCount = Math.min((nowMillis - peakTimeMillis) / HALF_LIFE_MILLIS, Long.SIZE - 1);
    return Math.max(BASE_MILLIS, peakMillis >> halvingCount);
  }

  /** Records the interval between two steps of this node's event loop. */
  void recordStep(long durationMillis, long nowMillis) {
    boolean longStall = durationMillis > MAX_SINGLE_STALL_MILLIS;
    if (!longStall || nowMillis - durationMillis < longStallExpiryMillis) {
      raiseTimeout(2 * durationMillis, nowMillis);
    }
    if (longStall) {
      longStallExpiryMillis = nowMillis + HALF_LIFE_MILLIS;
    }
  }

  /** Records that any node was suspected falsely, which makes the next such error likely. */
  void recordFalseSuspicion(long nowMillis) {
    raiseTimeout(Math.min(MAX_AFTER_EVICTION_MILLIS, 2 * getLearnedMillis(nowMillis)), nowMillis);
  }

  /** Records this node's eviction. Unless a long stall explains it, its responses are too slow. */
  void recordOwnEviction(long nowMillis) {
    if (nowMillis >= longStallExpiryMillis) {
      recordFalseSuspicion(nowMillis);
    }
  }

  private void raiseTimeout(long timeoutMillis, long nowMillis) {
    if (timeoutMillis > BASE_MILLIS && timeoutMillis >= getLearnedMillis(nowMillis)) {
      peakMillis = Math.min(MAX_MILLIS, timeoutMillis);
      peakTimeMillis = nowMillis;
    }
  }
}
