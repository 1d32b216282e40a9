package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.PlanNode.TopN.RankFunction;
import dev.ridethrough.core.plan.SortKey;
import dev.ridethrough.core.plan.WindowSpec;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One stage of a query, with the subqueries that fit its pipeline flattened into it: filter,
 * window, group, filter again, rank and project.
 *
 * @param input null for the records of the source, which are always grouped
 * @param grouping null if the rows of {@code input} are not grouped
 * @param keyColumns the columns that identify a group of the result; none in a subquery
 */
record LogicalQuery(
    List<Variable> variables,
    @Nullable QueryInput input,
    WindowSpec window,
    @Nullable Expression filter,
    @Nullable Grouping grouping,
    @Nullable Expression having,
    @Nullable Ranking ranking,
    List<NamedExpression> keyColumns,
    List<NamedExpression> rowColumns) {
  /**
   * A GROUP BY clause.
   *
   * @param keys references to its items other than the window, in their order
   * @param sets the grouping sets, as indexes into {@code keys}; empty for a plain GROUP BY
   * @param time orders the rows for FIRST_VALUE and LAST_VALUE
   */
  record Grouping(List<Expression> keys, List<List<Integer>> sets, Expression time) {
    /** Returns the sets of an Aggregate node whose keys start with {@code fixedCount} others. */
    List<List<Integer>> listSets(int fixedCount) {
      return (sets.isEmpty() ? List.of(IntStream.range(0, keys.size()).boxed().toList()) : sets)
          .stream()
              .map(
                  set ->
                      Stream.concat(
                              IntStream.range(0, fixedCount).boxed(),
                              set.stream().map(index -> index + fixedCount))
                          .toList())
              .toList();
    }
  }

  /** A ranking. The sort keys of ROW_NUMBER are a total order. */
  record Ranking(
      RankFunction function, List<Expression> partitionKeys, List<SortKey> sortKeys, int limit) {}

  Variable getVariable(ColumnReference column) {
    return variables.get(column.index());
  }

  /** Returns null unless {@code expression} is a column reference. */
  @Nullable Variable findVariable(Expression expression) {
    return expression instanceof ColumnReference column ? getVariable(column) : null;
  }

  /** Returns the expression over the input that a reference to a group key stands for. */
  Expression getKeyExpression(Expression reference) {
    if (!(findVariable(reference) instanceof Variable.GroupKey(Expression expression))) {
      throw new IllegalArgumentException("reference=" + reference + " is not a group key");
    }
    return expression;
  }

  /** Returns the distinct keys and aggregates that the stages after the grouping read. */
  List<ColumnReference> listGroupedColumns() {
    return Stream.of(
            Stream.ofNullable(ranking)
                .flatMap(each -> each.sortKeys.stream())
                .map(SortKey::expression),
            keyColumns.stream().map(NamedExpression::expression),
            rowColumns.stream().map(NamedExpression::expression),
            Stream.ofNullable(having),
            Objects.requireNonNull(grouping).keys.stream())
        .flatMap(Function.identity())
        .flatMap(Expression::streamColumns)
        .filter(column -> !(getVariable(column) instanceof Variable.Builtin))
        .distinct()
        .toList();
  }
}
