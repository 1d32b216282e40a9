package dev.ridethrough.core.result;

import dev.ridethrough.core.expression.CompiledExpression;
import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.OutputPlan.Input;
import dev.ridethrough.core.plan.QueryPlan;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One key of a query's joined reductions, on which the output expressions are evaluated.
 *
 * @param reducedRows one for each reduction
 * @param rowNumber the position in the ranking from 1, and 0 before the row is ranked
 */
record InputRow(
    long windowEndMillis,
    List<@Nullable Object> key,
    List<ReducedTable.Row> reducedRows,
    @Nullable Object rankedValue,
    int rowNumber) {
  InputRow withRank(@Nullable Object newRankedValue, int newRowNumber) {
    return new InputRow(windowEndMillis, key, reducedRows, newRankedValue, newRowNumber);
  }

  /** Returns a reader of the input that {@code column} refers to. */
  static CompiledExpression<InputRow> compileColumn(QueryPlan query, ColumnReference column) {
    Input input = query.output().inputs().get(column.index());

    return switch (input.kind()) {
      case WINDOW_START -> row -> BigDecimal.valueOf(query.window().getStart(row.windowEndMillis));
      case WINDOW_END -> row -> BigDecimal.valueOf(row.windowEndMillis);
      case KEY -> row -> row.readKey(input.index(), column.type());
      case VALUE -> row -> row.readValue(input, column.type());
      case RANKED_VALUE -> InputRow::rankedValue;
      case ROW_NUMBER -> row -> BigDecimal.valueOf(row.rowNumber);
    };
  }

  private @Nullable Object readKey(int index, ColumnType type) {
    Object element = key.get(index);
    return element instanceof Long stored ? Values.decodeLong(stored, type) : element;
  }

  private @Nullable Object readValue(Input input, ColumnType type) {

    Interval interval = reducedRows.get(input.reductionIndex()).values().get(input.index());
    if (interval == null) {
      return null;
    }
    boolean exact = interval.lowerBound().equals(interval.upperBound());
    if (type.kind() == ColumnType.Kind.BOOLEAN) {
      return exact ? Boolean.valueOf(interval.lowerBound().signum() != 0) : Uncertain.UNKNOWN;
    }
    BigDecimal lower = new BigDecimal(interval.lowerBound(), type.scale());
    return exact
        ? lower
        : new Uncertain.Range(lower, new BigDecimal(interval.upperBound(), type.scale()));
  }
}
