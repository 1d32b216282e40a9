package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Expression.Operator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The columns window_start, window_end and window_time of one stage. */
final class WindowColumns {
  private final List<Variable> variables;
  private final List<NamedExpression> windowColumns;

  /** Adds the bounds to {@code variables}, which are those of the stage. */
  WindowColumns(List<Variable> variables) {
    this.variables = variables;
    Expression start = referToBound(Variable.Builtin.WINDOW_START);
    Expression end = referToBound(Variable.Builtin.WINDOW_END);
    Expression lastMillisecond =
        new Expression.Call(
            Expression.Operator.SUBTRACT,
            List.of(end, new Expression.Literal("1", Expressions.BIGINT)),
            Expressions.TIMESTAMP);
    List<String> names = WindowFunction.COLUMN_NAMES;
    windowColumns =
        List.of(
            new NamedExpression(names.get(0), start),
            new NamedExpression(names.get(1), end),
            new NamedExpression(names.get(2), lastMillisecond));
  }

  List<NamedExpression> listColumns() {
    return windowColumns;
  }

  Expression getTime() {
    return windowColumns.getLast().expression();
  }

  /** If {@code expression} is a window column of one side of an outer join, returns its guard. */
  @Nullable Expression findPresence(Expression expression) {
    return expression instanceof Call call
            && isWindowColumn(Expressions.removeGuard(call))
            && call.operands().getFirst() instanceof ColumnReference condition
            && variables.get(condition.index()) instanceof Variable.Presence
        ? condition
        : null;
  }

  /** The COALESCE of one window column of several sides of a join is that column. */
  Expression simplifyWindowColumn(Expression expression) {
    if (!(expression instanceof Call call)
        || call.operator() != Operator.COALESCE
        || (Set.copyOf(call.operands()).size() < 2
            && !isWindowColumn(call.operands().getFirst()))) {
      return expression;
    }
    List<Expression> values =
        call.operands().stream().map(this::removePresence).distinct().toList();
    return values.size() == 1 && isWindowColumn(values.getFirst()) ? values.getFirst() : expression;
  }

  Expression removePresence(Expression expression) {
    return findPresence(expression) == null ? expression : Expressions.removeGuard(expression);
  }

  /** Every result carries window_start and window_end, so its rows need not. */
  boolean isUnrenamedBound(NamedExpression column) {
    return windowColumns.subList(0, 2).stream()
        .anyMatch(
            bound ->
                bound.name().equalsIgnoreCase(column.name())
                    && bound.expression().equals(removePresence(column.expression())));
  }

  /** Returns the index of {@code expression} in {@link #listColumns}, or -1. */
  int findIndex(Expression expression) {
    return windowColumns.stream().map(NamedExpression::expression).toList().indexOf(expression);
  }

  boolean isWindowColumn(Expression expression) {
    return findIndex(expression) >= 0;
  }

  private Expression referToBound(Variable bound) {
    return new ColumnReference(Expressions.internElement(variables, bound), Expressions.TIMESTAMP);
  }
}
