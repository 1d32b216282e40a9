package dev.ridethrough.generator;

/**
 * Readings per second of event time. From {@code surgeStartMillis} on, and again every {@code
 * periodMillis}, the rate rises linearly to {@code peakRate}, holds, and falls at the same slope.
 */
public record RateProfile(
    double baseRate,
    double peakRate,
    long surgeStartMillis,
    long rampMillis,
    long holdMillis,
    long periodMillis) {

  public RateProfile {
    if (!(baseRate > 0 && peakRate >= baseRate) || rampMillis < 1 || periodMillis < 1) {
      throw new IllegalArgumentException(
          "rate=%s, rampMillis=%d and periodMillis=%d must be positive, and peakRate=%s at least rate"
              .formatted(baseRate, rampMillis, periodMillis, peakRate));
    }
  }

  public static RateProfile ofConstantRate(double rate) {
    return new RateProfile(rate, rate, 0, 1, 0, 1);
  }

  /** Returns the rate at an event time in epoch milliseconds. */
  public double getRate(long timeMillis) {
    if (timeMillis < surgeStartMillis) {
      return baseRate;
    }
    long phaseMillis = (timeMillis - surgeStartMillis) % periodMillis;
    long distanceMillis = Math.min(phaseMillis, 2 * rampMillis + holdMillis - phaseMillis);
    return baseRate
        + (peakRate - baseRate) * Math.clamp((double) distanceMillis / rampMillis, 0, 1);
  }
}
