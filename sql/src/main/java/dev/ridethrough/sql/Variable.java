package dev.ridethrough.sql;

import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Measure;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * What a column reference of a {@link LogicalQuery} stands for. The expressions inside a variable
 * refer only to the columns of the source or of a {@link QueryInput}.
 */
sealed interface Variable {
  /** The source columns are the first variables, so their indexes are those of the source. */
  record SourceColumn(String name) implements Variable {}

  /**
   * A column of a {@link QueryInput}. It {@code isAggregated} if it is computed from an aggregate.
   */
  record InputColumn(int index, String name, boolean isAggregated) implements Variable {}

  /**
   * A column of a {@link QueryInput} that is TRUE, or NULL where an outer join has found no row.
   */
  record Presence(int index) implements Variable {}

  /** A window bound, the rank, or GROUPING() of all keys. */
  enum Builtin implements Variable {
    WINDOW_START,
    WINDOW_END,
    ROW_NUMBER,
    GROUPING_ID
  }

  /** An item of GROUP BY. */
  record GroupKey(Expression expression) implements Variable {}

  /** {@code argument} is null for COUNT(*). */
  record Aggregate(Measure.Kind kind, @Nullable Expression argument) implements Variable {}

  /** The sum of a DOUBLE with all its digits. */
  record ExactSum(Expression argument) implements Variable {}

  /** PERCENTILE_DISC or PERCENTILE_CONT. */
  record Percentile(AggregateCall.Kind kind, Expression argument, BigDecimal fraction)
      implements Variable {}

  /** COUNT(DISTINCT argument). */
  record DistinctCount(Expression argument) implements Variable {}
}
