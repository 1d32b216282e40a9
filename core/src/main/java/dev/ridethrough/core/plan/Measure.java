package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One accumulator. It skips NULL values; all but COUNT are NULL over no values.
 *
 * @param columnIndex a log column that is not VARCHAR, except for COUNT; null for COUNT(*)
 * @param timeColumnIndex the event time for FIRST_VALUE and LAST_VALUE, and otherwise null
 */
public record Measure(
    Kind kind,
    @Nullable Integer columnIndex,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer timeColumnIndex) {
  public Measure(Kind kind, @Nullable Integer columnIndex) {
    this(kind, columnIndex, null);
  }

  /** The accumulator's function. */
  public enum Kind {
    SUM,
    COUNT,
    MIN,
    MAX,
    /** The sum of the low 64 bits of each square, taken as a signed number. */
    SQUARE_SUM_LOW,
    /** With the low sum, the sum of squares is {@code high * 2^64 + low}. */
    SQUARE_SUM_HIGH,
    /** The value with the lowest event time. A tie goes to the smaller value. */
    FIRST_VALUE,
    /** The value with the highest event time. A tie goes to the larger value. */
    LAST_VALUE,
    /** The sum of the low terms of a DOUBLE, whose DOUBLE_BIN is a key of the aggregation. */
    DOUBLE_SUM_LOW,
    /** The sum of its high terms. */
    DOUBLE_SUM_HIGH;

    public boolean readsEventTime() {
      return this == FIRST_VALUE || this == LAST_VALUE;
    }

    public boolean isSquareSum() {
      return this == SQUARE_SUM_LOW || this == SQUARE_SUM_HIGH;
    }
  }
}
