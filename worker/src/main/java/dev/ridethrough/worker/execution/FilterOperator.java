package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.BitVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Drops the rows that certainly fail the predicate. A row that may fail it becomes uncertain. */
record FilterOperator(Expression predicate) implements TableOperator {
  @Override
  public IntervalTable computeTable(List<IntervalTable> inputs, TimeRange window) {
    BitVector uncertainRows = new BitVector();
    int[] rows = findRows(inputs.getFirst(), uncertainRows);
    return new IntervalTable(
        rows.length, inputs.getFirst().selectRows(rows), uncertainRows, IntervalColumn.NULLS);
  }

  /** Returns the rows that may pass, and sets the index of each one that is uncertain. */
  int[] findRows(IntervalTable input, BitVector uncertainIndexes) {
    LongColumn conditions =
        input.computeColumn(predicate).readLongs(input.rowCount(), predicate.type());
    IntArrayList rows = new IntArrayList();
    for (int row = 0; row < input.rowCount(); row++) {
      boolean isUnknown = conditions.unresolvedRows().get(row);
      if (isUnknown || (conditions.values()[row] != 0 && !conditions.nullRows().get(row))) {
        if (isUnknown || input.uncertainRows().isSet(row)) {
          uncertainIndexes.setBit(rows.size());
        }
        rows.add(row);
      }
    }
    return rows.toIntArray();
  }
}
