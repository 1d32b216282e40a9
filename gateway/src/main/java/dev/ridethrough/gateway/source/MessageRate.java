package dev.ridethrough.gateway.source;

/**
 * Decides whether a stream had about one message a second or more, up to its last message. That is
 * so if 5 of its last 10 seconds had a message, or if its moving average over 40 seconds is at
 * least 0.5 a second. The first rule recognizes a new stream early, and the second one bursts.
 */
final class MessageRate {
  private static final int RECENT_SECOND_COUNT = 10;
  private static final int BUSY_SECOND_COUNT = 5;
  private static final double DECAY_SECONDS = 40;
  private static final double BUSY_MESSAGE_COUNT = 20;

  /** With this cap, a stream that becomes rare stops being busy equally soon after any rate. */
  private static final double MAX_MESSAGE_COUNT = 2 * BUSY_MESSAGE_COUNT;

  private long latestSecond;

  /** Bit {@code i} is set if second {@code latestSecond - i} had a message. */
  private int recentSecondBits;

  private double decayedMessageCount;

  /** A time far before the latest one restarts the estimate, since a clock was wrong. */
  void addMessages(long timeMillis, long messageCount) {
    long second = timeMillis / 1_000;
    if (second > latestSecond || latestSecond - second > DECAY_SECONDS) {
      long elapsedSeconds = Math.abs(second - latestSecond);
      decayedMessageCount *= Math.exp(-elapsedSeconds / DECAY_SECONDS);
      recentSecondBits <<= (int) Math.min(elapsedSeconds, RECENT_SECOND_COUNT);
      latestSecond = second;
    }
    recentSecondBits |= 1 << (int) Math.min(latestSecond - second, RECENT_SECOND_COUNT);
    recentSecondBits &= (1 << RECENT_SECOND_COUNT) - 1;
    decayedMessageCount = Math.min(decayedMessageCount + messageCount, MAX_MESSAGE_COUNT);
  }

  void markBusy(long timeMillis) {
    addMessages(timeMillis, (long) MAX_MESSAGE_COUNT);
  }

  boolean isBusy() {
    return Integer.bitCount(recentSecondBits) >= BUSY_SECOND_COUNT
        || decayedMessageCount >= BUSY_MESSAGE_COUNT;
  }
}
