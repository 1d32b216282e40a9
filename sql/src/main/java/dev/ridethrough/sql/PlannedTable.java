package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.WindowSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * A plan node, with the meaning of its columns in one stage.
 *
 * @param columns for each variable that it provides, an expression over the node's output
 */
record PlannedTable(PlanNode node, Map<Variable, Expression> columns) {
  PlannedTable withNode(PlanNode newNode) {
    return new PlannedTable(newNode, columns);
  }

  /** Provides the bounds of the query's own window. */
  PlannedTable addWindowBounds() {
    int columnCount = node.listColumnTypes().size();
    return withNode(new PlanNode.WindowBounds(node))
        .withBounds(
            new ColumnReference(columnCount, Expressions.TIMESTAMP),
            new ColumnReference(columnCount + 1, Expressions.TIMESTAMP));
  }

  /** Provides the bounds of the inner {@code window} that starts at {@code start}. */
  PlannedTable withInnerWindow(Expression start, WindowSpec window) {
    return withBounds(start, Expressions.createWindowBound(Operator.WINDOW_END, start, window));
  }

  PlannedTable withBounds(Expression start, Expression end) {
    Map<Variable, Expression> newColumns = new HashMap<>(columns);
    newColumns.put(Variable.Builtin.WINDOW_START, start);
    newColumns.put(Variable.Builtin.WINDOW_END, end);
    return new PlannedTable(node, newColumns);
  }

  Expression getColumn(Variable variable) {
    return Objects.requireNonNull(
        columns.get(variable), () -> "variable=" + variable + " has no column");
  }

  /** Rewrites an expression over the variables of {@code query} to one over the node's output. */
  Expression resolveColumns(LogicalQuery query, Expression expression) {
    return Expressions.replaceColumns(
        expression,
        column ->
            switch (query.getVariable(column)) {
              case Variable.InputColumn input -> new ColumnReference(input.index(), column.type());
              case Variable.Presence presence ->
                  new ColumnReference(presence.index(), column.type());
              case Variable variable -> getColumn(variable);
            });
  }
}
