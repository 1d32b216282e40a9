package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.BitVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Drops the rows that certainly fail the predicate. A row that may fail it becomes uncertain. */
record FilterOperator(Expression predicate) implements TableOperator {
  @Override
  public IntervalTable computeTable(List<IntervalTable> inputs, TimeRange window) {
    IntervalTable input = inputs.getFirst();
    IntervalColumn conditions = input.computeColumn(predicate);
    IntArrayList rows = new IntArrayList();
    BitVector uncertainRows = new BitVector();
    for (int row = 0; row < input.rowCount(); row++) {
      Object condition = conditions.getValue(row);
      if (condition instanceof Uncertain || Boolean.TRUE.equals(condition)) {
        if (condition instanceof Uncertain || input.uncertainRows().isSet(row)) {
          uncertainRows.setBit(rows.size());
        }
        rows.add(row);
      }
    }
    return new IntervalTable(
        rows.size(), input.selectRows(rows.toIntArray()), uncertainRows, IntervalColumn.NULLS);
  }
}
