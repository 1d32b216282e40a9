package dev.ridethrough.worker.execution;

import org.jspecify.annotations.Nullable;

/** One column of an {@link IntervalTable}. It is immutable, and usually a view of other columns. */
@FunctionalInterface
public interface IntervalColumn {
  IntervalColumn NULLS = _ -> null;

  /**
   * Returns one of the {@link dev.ridethrough.core.expression.Values}, which is or contains the
   * exact value.
   */
  @Nullable Object getValue(int row);

  /** Returns a view whose row {@code i} is {@code rows[i]}. */
  default IntervalColumn selectRows(int[] rows) {
    return row -> getValue(rows[row]);
  }
}
