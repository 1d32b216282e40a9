package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Measure;
import org.jspecify.annotations.Nullable;

/**
 * What a column reference of a {@link LogicalQuery} stands for. The expressions inside a variable
 * refer only to source columns.
 */
sealed interface Variable {
  /** The source columns are the first variables, so their indexes are those of the source. */
  record SourceColumn(String name) implements Variable {}

  /** A window bound or the row number. */
  enum Builtin implements Variable {
    WINDOW_START,
    WINDOW_END,
    ROW_NUMBER
  }

  /** An item of GROUP BY. */
  record GroupKey(Expression expression) implements Variable {}

  /** {@code argument} is null for COUNT(*). */
  record Aggregate(Measure.Kind kind, @Nullable Expression argument) implements Variable {}

  /** COUNT(DISTINCT argument). */
  record DistinctCount(Expression argument) implements Variable {}
}
