package dev.ridethrough.core.plan;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the merged reductions of a query become its result. Column references in all expressions are
 * indexes into {@code inputs}.
 *
 * @param keyExpressions one for each key column; they refer only to KEY inputs
 * @param rowExpressions one for each row column
 * @param having the condition that a key must meet, applied before the ranking; null for none
 */
public record OutputPlan(
    List<Column> keyColumns,
    List<Column> rowColumns,
    List<Input> inputs,
    List<Expression> keyExpressions,
    List<Expression> rowExpressions,
    @Nullable Expression having,
    @Nullable Ranking ranking) {
  /** Creates the plan that outputs the keys and values of the first reduction unchanged. */
  public OutputPlan(List<Column> keyColumns, List<Column> rowColumns) {
    this(
        keyColumns,
        rowColumns,
        Stream.concat(
                listInputs(InputKind.KEY, keyColumns), listInputs(InputKind.VALUE, rowColumns))
            .toList(),
        listReferences(keyColumns, 0),
        listReferences(rowColumns, keyColumns.size()),
        null,
        null);
  }

  /** Where the value of an input comes from. */
  public enum InputKind {
    WINDOW_START,
    WINDOW_END,
    /** The element {@code index} of the key on which the reductions are joined. */
    KEY,
    /** The value {@code index} of the reduction {@code reductionIndex}. */
    VALUE,
    /** The first sort key, with bounds that also contain the true value at the row's position. */
    RANKED_VALUE,
    /** The row's position in the ranking, from 1. */
    ROW_NUMBER
  }

  /** One input of the expressions. An index that {@code kind} does not use is 0. */
  public record Input(InputKind kind, int reductionIndex, int index) {}

  /** Keeps the first {@code limit} rows of each group. The sort keys define a total order. */
  public record Ranking(List<SortKey> sortKeys, int limit) {}

  /** One item of ORDER BY. */
  public record SortKey(Expression expression, boolean descending, boolean nullsFirst) {}

  /** Returns whether aggregates are only served or ranked as they are, and so in their own unit. */
  public boolean usesAggregatesUnchanged() {
    return streamExpressions()
        .noneMatch(
            expression -> expression instanceof Expression.Call && dependsOnAggregate(expression));
  }

  public Stream<Expression> streamExpressions() {
    return Stream.of(
            keyExpressions.stream(),
            rowExpressions.stream(),
            Stream.ofNullable(having),
            Stream.ofNullable(ranking)
                .flatMap(each -> each.sortKeys().stream())
                .map(SortKey::expression))
        .flatMap(Function.identity());
  }

  public boolean dependsOnAggregate(Expression expression) {
    return switch (expression) {
      case Expression.Literal _ -> false;
      case Expression.Call call -> call.operands().stream().anyMatch(this::dependsOnAggregate);
      case Expression.ColumnReference column -> {
        InputKind kind = inputs.get(column.index()).kind();
        yield kind == InputKind.VALUE || kind == InputKind.RANKED_VALUE;
      }
    };
  }

  private static Stream<Input> listInputs(InputKind kind, List<Column> columns) {
    return IntStream.range(0, columns.size()).mapToObj(index -> new Input(kind, 0, index));
  }

  private static List<Expression> listReferences(List<Column> columns, int firstInputIndex) {
    return IntStream.range(0, columns.size())
        .<Expression>mapToObj(
            index ->
                new Expression.ColumnReference(firstInputIndex + index, columns.get(index).type()))
        .toList();
  }
}
