package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.expression.Uncertain.Range;
import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.plan.AggregateCall.Kind;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The SUM, MIN or MAX of one group's values, given that at least one of its rows exists. */
final class ValueAccumulator {
  private final Kind kind;
  private boolean hasCertainValue;
  private boolean hasNull;
  private boolean isUnknown;

  /** The bounds of a sum, or else the hull of all values. */
  private @Nullable Object lower;

  private @Nullable Object upper;

  /** The value that the result is certain to reach. */
  private @Nullable Object certainExtreme;

  ValueAccumulator(Kind kind) {
    this.kind = kind;
  }

  /** {@code isCertain} is false if the row may be absent. */
  void addValue(@Nullable Object value, boolean isCertain) {
    hasNull |= value == null;
    isUnknown |= value instanceof Uncertain.Unknown;
    if (value == null || isUnknown) {
      return;
    }
    Object low = value instanceof Range range ? range.lower() : value;
    Object high = value instanceof Range range ? range.upper() : value;
    hasCertainValue |= isCertain;
    if (kind == Kind.SUM) {
      boolean sharesBounds = isCertain && lower == upper && low == high;
      lower = addNumber(lower, isCertain ? low : ((BigDecimal) low).min(BigDecimal.ZERO));
      upper =
          sharesBounds
              ? lower
              : addNumber(upper, isCertain ? high : ((BigDecimal) high).max(BigDecimal.ZERO));
    } else {
      lower = selectExtreme(lower, low, false);
      upper = selectExtreme(upper, high, true);
      if (isCertain) {
        certainExtreme =
            selectExtreme(certainExtreme, kind == Kind.MAX ? low : high, kind == Kind.MAX);
      }
    }
  }

  @Nullable Object computeValue() {
    if (isUnknown || (lower != null && hasNull && !hasCertainValue)) {
      return Uncertain.UNKNOWN;
    }
    Object low = kind == Kind.MAX && hasCertainValue ? certainExtreme : lower;
    Object high = kind == Kind.MIN && hasCertainValue ? certainExtreme : upper;
    if (Values.compareValues(low, high) == 0) {
      return low;
    }
    return low instanceof BigDecimal lowNumber && high instanceof BigDecimal highNumber
        ? new Range(lowNumber, highNumber)
        : Uncertain.UNKNOWN;
  }

  private static Object addNumber(@Nullable Object sum, Object addend) {
    return sum == null ? addend : ((BigDecimal) sum).add((BigDecimal) addend);
  }

  private static Object selectExtreme(
      @Nullable Object extreme, Object value, boolean selectsLarger) {
    return extreme == null || Values.compareValues(value, extreme) > 0 == selectsLarger
        ? value
        : extreme;
  }
}
