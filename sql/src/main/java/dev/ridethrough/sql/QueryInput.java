package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.PlanNode;
import java.util.List;

/**
 * The rows of a stage that reads other stages. Each of those outputs its window_start, its
 * window_end and TRUE, and then its selected columns.
 */
sealed interface QueryInput {
  int START_INDEX = 0;
  int END_INDEX = 1;

  /** The rows of one stage, or the UNION ALL of several with the same window and column types. */
  record Subqueries(List<LogicalQuery> queries) implements QueryInput {}

  /** The columns of {@code left} and then those of {@code right}, which has the same window. */
  record Join(
      LogicalQuery left, LogicalQuery right, PlanNode.Join.JoinType type, Expression condition)
      implements QueryInput {}
}
