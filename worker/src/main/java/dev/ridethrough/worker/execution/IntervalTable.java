package dev.ridethrough.worker.execution;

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
  /** Stands for a table of which nothing is certain, because a partition has an uncertain key. */
  static final IntervalTable UNAVAILABLE = new IntervalTable(-1, List.of());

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

  boolean isUnavailable() {
    return rowCount < 0;
  }

  public @Nullable Object getValue(int columnIndex, int row) {
    return columns.get(columnIndex).getValue(row);
  }

  public List<@Nullable Object> listValues(int[] columnIndexes, int row) {
    @Nullable Object[] values = new Object[columnIndexes.length];
    Arrays.setAll(values, index -> getValue(columnIndexes[index], row));
    return Arrays.asList(values);
  }

  /** Returns exact values that are equal if the keys are. Throws if one is uncertain. */
  List<@Nullable Object> listKeyValues(int[] columnIndexes, int row) {
    List<@Nullable Object> values = listValues(columnIndexes, row);
    values.replaceAll(RowGroups::normalizeKey);
    return values;
  }

  /** Returns a view that evaluates {@code expression}. An arithmetic error gives NULL. */
  IntervalColumn computeColumn(Expression expression) {
    return expression instanceof Expression.ColumnReference column
        ? columns.get(column.index())
        : new ComputedColumn(this, expression);
  }

  /** Returns the table of {@code rows}, each as certain as it is here. */
  IntervalTable keepRows(int[] rows) {
    BitVector keptUncertainRows = new BitVector();
    for (int index = 0; index < rows.length; index++) {
      if (uncertainRows.isSet(rows[index])) {
        keptUncertainRows.setBit(index);
      }
    }
    return new IntervalTable(
        rows.length, selectRows(rows), keptUncertainRows, IntervalColumn.NULLS);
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
