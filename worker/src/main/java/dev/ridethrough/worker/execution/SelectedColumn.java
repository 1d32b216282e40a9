package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.plan.ColumnType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The view of {@link IntervalColumn#selectRows}. */
@SuppressWarnings("ArrayRecordComponent")
record SelectedColumn(IntervalColumn source, int[] rows) implements IntervalColumn {
  /** Reading one boxed value costs about as much as this many longs. */
  private static final int BOXING_COST = 16;

  @Override
  public @Nullable Object getValue(int row) {
    return rows[row] < 0 ? null : source.getValue(rows[row]);
  }

  @Override
  public LongColumn readLongs(int rowCount, ColumnType type) {
    int[] selected = rowCount == rows.length ? rows : Arrays.copyOf(rows, rowCount);
    int sourceRowCount = 0;
    for (int row : selected) {
      sourceRowCount = Math.max(sourceRowCount, row + 1);
    }
    return rowCount < sourceRowCount / BOXING_COST
        ? IntervalColumn.super.readLongs(rowCount, type)
        : source.readLongs(sourceRowCount, type).selectRows(selected);
  }
}
