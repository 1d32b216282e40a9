package dev.ridethrough.worker.execution;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.time.TimeRange;
import java.util.List;

/** Evaluates expressions by interval arithmetic. */
record ProjectOperator(List<Expression> expressions) implements TableOperator {
  @Override
  public IntervalTable computeTable(List<IntervalTable> inputs, TimeRange window) {
    IntervalTable input = inputs.getFirst();
    return new IntervalTable(
        input.rowCount(),
        expressions.stream().map(input::computeColumn).toList(),
        input.uncertainRows(),
        IntervalColumn.NULLS);
  }
}
