package dev.ridethrough.core.plan;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One output of a {@link PlanNode.Aggregate}. It skips NULL arguments.
 *
 * @param argumentIndexes input columns; see {@link Kind}
 * @param fraction the fraction of a percentile, and null for other kinds
 */
public record AggregateCall(
    Kind kind, List<Integer> argumentIndexes, @Nullable BigDecimal fraction) {
  /** The function. It has one argument unless stated otherwise. */
  public enum Kind {
    SUM,
    /** COUNT(*) has no argument. */
    COUNT,
    COUNT_DISTINCT,
    MIN,
    MAX,
    /** The arguments are the value and its time. A tie goes to the smaller value. */
    FIRST_VALUE,
    /** The arguments are the value and its time. A tie goes to the larger value. */
    LAST_VALUE,
    /** The arguments are the value and the number of its occurrences. */
    PERCENTILE_DISC,
    /** The arguments are those of PERCENTILE_DISC. */
    PERCENTILE_CONT,
    /** The arguments are a sum of mantissas and its exponent. Their exact total is rounded once. */
    DOUBLE_SUM
  }
}
