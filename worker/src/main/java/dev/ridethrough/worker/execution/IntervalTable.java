package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.ExpressionCompiler;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.worker.state.array.BitVector;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is certain about one window's table. The exact table has each row outside {@code
 * uncertainRows} and any subset of those inside, with values that their intervals contain. It has
 * no other row, except the members that a ranking reduction has not listed. It is never modified.
 *
 * @param unlistedBounds for a ranking reduction, the most favorable ranked value of an unlisted
 *     member of the row's group. NULL if no such member can precede a listed one.
 */
public record IntervalTable(
    int rowCount,
    List<IntervalColumn> columns,
    BitVector uncertainRows,
    IntervalColumn unlistedBounds) {
  /** Creates a table that lists exactly the rows of the exact one. */
  public IntervalTable(int rowCount, List<IntervalColumn> columns) {
    this(rowCount, columns, new BitVector(), IntervalColumn.NULLS);
  }

  /** Returns the output of {@code exchange} for a window without rows. */
  public static IntervalTable createEmpty(PlanNode.Exchange exchange) {
    return new IntervalTable(
        0,
        Collections.nCopies(
            exchange.keys().size() + exchange.values().size(), IntervalColumn.NULLS));
  }

  public @Nullable Object getValue(int columnIndex, int row) {
    return columns.get(columnIndex).getValue(row);
  }

  public List<@Nullable Object> listValues(int[] columnIndexes, int row) {
    @Nullable Object[] values = new Object[columnIndexes.length];
    Arrays.setAll(values, index -> getValue(columnIndexes[index], row));
    return Arrays.asList(values);
  }

  /** Returns a view that evaluates {@code expression}. An arithmetic error gives NULL. */
  IntervalColumn computeColumn(Expression expression) {
    ExpressionCompiler<Integer> compiler =
        new ExpressionCompiler<>(
            column -> columns.get(column.index())::getValue,
            ExpressionCompiler.ErrorMode.RETURN_NULL);
    return compiler.compileExpression(expression)::evaluateRow;
  }

  IntervalTable appendColumns(List<IntervalColumn> addedColumns) {
    return new IntervalTable(
        rowCount,
        Stream.concat(columns.stream(), addedColumns.stream()).toList(),
        uncertainRows,
        unlistedBounds);
  }

  /** Returns views of the columns whose row {@code i} is {@code rows[i]}. */
  List<IntervalColumn> selectRows(int[] rows) {
    return columns.stream().map(column -> column.selectRows(rows)).toList();
  }
}
