package dev.ridethrough.core.plan;

import org.jspecify.annotations.Nullable;

/**
 * One accumulator. It skips NULL values; SUM, MIN and MAX of no values are NULL.
 *
 * @param columnIndex a log column that is not VARCHAR, except for COUNT; null for COUNT(*)
 */
public record Measure(Kind kind, @Nullable Integer columnIndex) {
  /** The accumulator's function. */
  public enum Kind {
    SUM,
    COUNT,
    MIN,
    MAX
  }
}
