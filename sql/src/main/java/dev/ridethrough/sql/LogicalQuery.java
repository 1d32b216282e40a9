package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.SortKey;
import dev.ridethrough.core.plan.WindowSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query with its subqueries flattened into the one supported pipeline: filter, window, group,
 * filter again, rank and project.
 *
 * @param groupKeys references to the GROUP BY items other than the window, in their order
 * @param keyColumns the group keys that identify a group of the result
 */
record LogicalQuery(
    List<Variable> variables,
    WindowSpec window,
    @Nullable Expression filter,
    List<Expression> groupKeys,
    @Nullable Expression having,
    List<SortKey> sortKeys,
    @Nullable Integer rankingLimit,
    List<NamedExpression> keyColumns,
    List<NamedExpression> rowColumns) {}
