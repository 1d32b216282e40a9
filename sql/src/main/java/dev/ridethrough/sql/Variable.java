package dev.ridethrough.sql;

import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Measure;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a column reference of a {@link LogicalQuery} stands for. The expressions inside a variable
 * refer only to the columns of the source or of a {@link QueryInput}.
 */
sealed interface Variable {
  /** The source columns are the first variables, so their indexes are those of the source. */
  record SourceColumn(String name) implements Variable {}

  /**
   * A column of a {@link QueryInput}.
   *
   * @param isAggregated whether it is computed from an aggregate
   * @param nodeCount the size of its expression, with those of all earlier stages expanded
   */
  record InputColumn(int index, String name, boolean isAggregated, int nodeCount)
      implements Variable {}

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

  /**
   * Returns the size of {@code expression} with every variable expanded. It bounds the digits and
   * the text that an expression can compute, which each stage could otherwise multiply.
   */
  static long countExpandedNodes(Expression expression, List<Variable> variables) {
    if (expression instanceof Expression.Call call) {
      return 1
          + call.operands().stream()
              .mapToLong(operand -> countExpandedNodes(operand, variables))
              .sum();
    }
    return switch (expression instanceof Expression.ColumnReference column
        ? variables.get(column.index())
        : null) {
      case InputColumn column -> column.nodeCount;
      case GroupKey key -> countExpandedNodes(key.expression, variables);
      case Aggregate(Measure.Kind kind, Expression argument) when argument != null ->
          (kind.isSquareSum() ? 2 : 1) * countExpandedNodes(argument, variables);
      case ExactSum sum -> countExpandedNodes(sum.argument, variables);
      case Percentile percentile -> countExpandedNodes(percentile.argument, variables);
      case DistinctCount count -> countExpandedNodes(count.argument, variables);
      case null, default -> 1;
    };
  }
}
