package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.WindowSpec;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns window_start, window_end and window_time of one stage. */
final class WindowColumns {
  private final List<Variable> variables;
  private final List<NamedExpression> windowColumns;
  private Predicate<Set<Expression>> coverageTest = _ -> false;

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

  /** {@code test} tells whether every row has a side with one of the given presence columns. */
  void setCoverageTest(Predicate<Set<Expression>> test) {
    coverageTest = test;
  }

  /**
   * Returns whether one of {@code presences}, which are guards of this stage, holds in each row.
   */
  boolean coversAllRows(Collection<Expression> presences) {
    return coverageTest.test(
        presences.stream().flatMap(Expression::streamColumns).collect(Collectors.toSet()));
  }

  /** If {@code expression} is a window column of some sides of outer joins, returns its guard. */
  @Nullable Expression findPresence(Expression expression) {
    return expression instanceof Call call
            && isWindowColumn(Expressions.removeGuard(call))
            && isPresence(call.operands().getFirst())
        ? call.operands().getFirst()
        : null;
  }

  /**
   * The COALESCE of one window column of several sides of joins is that column, except in the rows
   * that have none of those sides.
   */
  Expression simplifyCoalesce(Expression expression) {
    if (!(expression instanceof Call call) || call.operator() != Operator.COALESCE) {
      return expression;
    }
    List<Expression> values =
        call.operands().stream().map(this::removePresence).distinct().toList();
    Expression column = values.getFirst();
    if (values.size() > 1 || !isWindowColumn(column)) {
      return expression;
    }
    List<Expression> presences =
        call.operands().stream().flatMap(each -> Stream.ofNullable(findPresence(each))).toList();
    return call.operands().contains(column) || coversAllRows(presences)
        ? column
        : Expressions.createGuard(
            new Call(Operator.COALESCE, presences, Expressions.BOOLEAN), column);
  }

  /** A cast to fewer fractional digits does not change a bound that has none beyond them. */
  Expression removeTruncation(Expression expression, @Nullable WindowSpec window) {
    if (!(expression instanceof Call call)
        || call.operator() != Operator.WINDOW_START
        || window == null) {
      return expression;
    }
    int index = findIndex(removePresence(call.operands().getFirst()));
    long unitMillis =
        Long.parseLong(String.valueOf(((Expression.Literal) call.operands().get(1)).text()));
    boolean isAligned =
        window.getSliceBoundary(0) % unitMillis == 0
            && window.getSliceBoundary(1) % unitMillis == 0;
    return (index == 0 || index == 1) && isAligned ? call.operands().getFirst() : expression;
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

  private boolean isPresence(Expression condition) {
    return switch (condition) {
      case ColumnReference column -> variables.get(column.index()) instanceof Variable.Presence;
      case Call call ->
          call.operator() == Operator.COALESCE
              && call.operands().stream().allMatch(this::isPresence);
      case Expression.Literal _ -> false;
    };
  }

  private Expression referToBound(Variable bound) {
    return new ColumnReference(Expressions.internElement(variables, bound), Expressions.TIMESTAMP);
  }
}
