package dev.ridethrough.verification.job;

import java.math.BigDecimal;

/** The largest permitted distance from a served value to its bounds. */
public record ErrorBudget(BigDecimal relativePercent, long absolute) {
  public static final ErrorBudget DEFAULT = new ErrorBudget(new BigDecimal("0.5"), 0);
  public static final ErrorBudget ZERO = new ErrorBudget(BigDecimal.ZERO, 0);

  /**
   * Returns the largest whole distance permitted where the smallest magnitude is {@code magnitude}.
   */
  public long computeTolerance(long magnitude) {
    return Math.max(
        absolute, relativePercent.multiply(BigDecimal.valueOf(magnitude, 2)).longValue());
  }

  public boolean permitsBounds(long value, long lower, long upper) {
    long magnitude = Math.abs(Math.clamp(0L, lower, upper));
    return Math.max(Math.subtractExact(value, lower), Math.subtractExact(upper, value))
        <= computeTolerance(magnitude);
  }

  public String formatYaml() {
    String relative = relativePercent.signum() == 0 ? "0" : relativePercent.toPlainString() + "%";
    return absolute == 0 ? relative : "{relative: %s, absolute: %d}".formatted(relative, absolute);
  }
}
