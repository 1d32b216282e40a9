package dev.ridethrough.worker.execution;

import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.IntMapping;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Joins tables that have the same exact keys and no uncertain row. */
record OneToOneJoinOperator(int keyCount) implements TableOperator {
  @Override
  public IntervalTable computeTable(List<IntervalTable> inputs, TimeRange window) {
    IntervalTable output = inputs.getFirst();
    for (IntervalTable input : inputs.subList(1, inputs.size())) {
      List<IntervalColumn> columns = input.selectRows(matchRows(inputs.getFirst(), input));
      output = output.appendColumns(columns.subList(keyCount, columns.size()));
    }
    return output;
  }

  /** Returns the row of {@code right} for each row of {@code left}. */
  private int[] matchRows(IntervalTable left, IntervalTable right) {
    if (left.rowCount() != right.rowCount()) {
      throw new IllegalArgumentException(
          "the inputs have rowCount=%d and rowCount=%d"
              .formatted(left.rowCount(), right.rowCount()));
    }
    int[] keyIndexes = IntMapping.createIdentity(keyCount);
    Map<List<@Nullable Object>, Integer> rowsByKey = HashMap.newHashMap(right.rowCount());
    for (int row = 0; row < right.rowCount(); row++) {
      rowsByKey.put(right.listValues(keyIndexes, row), row);
    }
    int[] rows = new int[left.rowCount()];
    for (int row = 0; row < rows.length; row++) {
      List<@Nullable Object> key = left.listValues(keyIndexes, row);
      rows[row] = rowsByKey.getOrDefault(key, -1);
      if (rows[row] < 0) {
        throw new IllegalArgumentException("key=%s is missing from an input".formatted(key));
      }
    }
    return rows;
  }
}
