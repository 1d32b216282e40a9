package dev.ridethrough.worker.execution;

import dev.ridethrough.core.time.TimeRange;
import java.math.BigDecimal;
import java.util.List;

/** Appends the window's start and end as constant columns. */
record WindowBoundsOperator() implements TableOperator {
  @Override
  public IntervalTable computeTable(List<IntervalTable> inputs, TimeRange window) {
    BigDecimal start = BigDecimal.valueOf(window.startMillis());
    BigDecimal end = BigDecimal.valueOf(window.endMillis());
    return inputs.getFirst().appendColumns(List.of(_ -> start, _ -> end));
  }
}
