package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.plan.ColumnType;
import org.jspecify.annotations.Nullable;

/** One column of an {@link IntervalTable}. It is immutable, and usually a view of other columns. */
@FunctionalInterface
public interface IntervalColumn {
  IntervalColumn NULLS = _ -> null;

  /** Returns a view of {@code longs}, whose unresolved rows are those of {@code otherValues}. */
  static IntervalColumn fromLongs(LongColumn longs, ColumnType type, IntervalColumn otherValues) {
    return new IntervalColumn() {
      @Override
      public @Nullable Object getValue(int row) {
        BuildBudget.checkCancellation();
        return longs.unresolvedRows().get(row)
            ? otherValues.getValue(row)
            : longs.decodeValue(row, type);
      }

      @Override
      public LongColumn readLongs(int rowCount, ColumnType expectedType) {
        return longs;
      }
    };
  }

  /**
   * Returns one of the {@link dev.ridethrough.core.expression.Values}, which is or contains the
   * exact value.
   */
  @Nullable Object getValue(int row);

  /**
   * Returns at least the first {@code rowCount} rows of a column of {@code type}, which is not
   * VARCHAR. Only the values that are uncertain or do not fit a long are unresolved.
   */
  default LongColumn readLongs(int rowCount, ColumnType type) {
    return LongColumn.fromValues(rowCount, type, this::getValue);
  }

  /** Returns a view whose row {@code i} is {@code rows[i]}, or NULL if that is negative. */
  default IntervalColumn selectRows(int[] rows) {
    return new SelectedColumn(this, rows);
  }
}
