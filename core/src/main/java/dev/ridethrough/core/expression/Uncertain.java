package dev.ridethrough.core.expression;

import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A value that is not known exactly, because it was computed from a partial backup. */
public sealed interface Uncertain {
  /** Nothing is certain about the value, not even whether it is NULL. */
  Uncertain UNKNOWN = new Unknown();

  /** Returns what is certain about a value that is one of two alternatives. */
  static @Nullable Object mergeAlternatives(@Nullable Object first, @Nullable Object second) {
    if (Objects.equals(first, second)) {
      return first;
    }
    if (first != null
        && second != null
        && IntervalOperations.isNumber(first)
        && IntervalOperations.isNumber(second)) {
      return Range.fromValue(first).addToHull(Range.fromValue(second)).toValue();
    }
    return UNKNOWN;
  }

  /** The type of {@link #UNKNOWN}. */
  record Unknown() implements Uncertain {}

  /** A number that is not NULL and lies within inclusive bounds. */
  record Range(BigDecimal lower, BigDecimal upper) implements Uncertain {
    /** Returns the bounds of a BigDecimal or a Range. */
    public static Range fromValue(Object value) {
      return value instanceof BigDecimal number ? new Range(number, number) : (Range) value;
    }

    /** Returns a BigDecimal if the bounds are equal, and otherwise this range. */
    public Object toValue() {
      return lower.compareTo(upper) == 0 ? lower : this;
    }

    public Range addToHull(Range other) {
      return new Range(lower.min(other.lower), upper.max(other.upper));
    }

    public Range negateBounds() {
      return new Range(upper.negate(), lower.negate());
    }

    public boolean containsZero() {
      return lower.signum() <= 0 && upper.signum() >= 0;
    }

    public BigDecimal getSmallestMagnitude() {
      return containsZero() ? BigDecimal.ZERO : lower.abs().min(upper.abs());
    }
  }
}
