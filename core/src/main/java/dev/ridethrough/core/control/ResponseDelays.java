package dev.ridethrough.core.control;

/**
 * The recent delays of one peer's responses. A peer on an oversubscribed host is often silent for
 * longer than a hedge takes to start, and then answers. One pause predicts no other, so only a
 * repeated delay counts. See {@code journal/slow-workers.md}.
 */
final class ResponseDelays {
  private static final long MIN_DELAY_MILLIS = 50;

  /** A hedge finishes within a longer silence, which is therefore no reason to defer the next. */
  private static final long MAX_DELAY_MILLIS = 250;

  /** Covers three closes of 10 s windows, around which the delays occur. */
  private static final long RETENTION_MILLIS = 35_000;

  private static final double DECAY = 0.9;

  private long latestMillis;
  private long repeatedMillis;
  private long expiryMillis;

  void recordDelay(long delayMillis, long nowMillis) {
    if (delayMillis >= MIN_DELAY_MILLIS && delayMillis <= MAX_DELAY_MILLIS) {
      repeatedMillis =
          nowMillis < expiryMillis
              ? Math.max(Math.min(delayMillis, latestMillis), (long) (DECAY * repeatedMillis))
              : 0;
      latestMillis = delayMillis;
      expiryMillis = nowMillis + RETENTION_MILLIS;
    }
  }

  /** Returns a delay that two consecutive late responses have had recently, or 0. */
  long getRepeatedDelayMillis(long nowMillis) {
    return nowMillis < expiryMillis ? repeatedMillis : 0;
  }
}
