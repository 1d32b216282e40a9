package dev.ridethrough.generator;

/**
 * The readings that are sent behind their producer's watermark.
 *
 * @param maxDelayMillis their delays are uniform up to this, but none precedes the start of the
 *     load
 */
public record LateReadings(double percent, long maxDelayMillis) {
  public static final LateReadings NONE = new LateReadings(0, 0);

  public LateReadings {
    if (!(percent >= 0 && percent <= 100) || maxDelayMillis < 0) {
      throw new IllegalArgumentException(
          "the late percent=%s must be from 0 to 100, and maxDelayMillis=%d must not be negative"
              .formatted(percent, maxDelayMillis));
    }
  }
}
