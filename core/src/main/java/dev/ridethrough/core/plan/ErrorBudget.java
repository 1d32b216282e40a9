package dev.ridethrough.core.plan;

import java.math.BigDecimal;

/**
 * The largest distance from a served value to either bound: {@code max(absolute, relative * m)},
 * where {@code m} is the smallest magnitude in the interval. Both 0 means exact results only.
 */
public record ErrorBudget(BigDecimal relative, BigDecimal absolute) {
  public static final ErrorBudget ZERO = new ErrorBudget(BigDecimal.ZERO, BigDecimal.ZERO);

  public boolean allowsError() {
    return relative.signum() > 0 || absolute.signum() > 0;
  }
}
