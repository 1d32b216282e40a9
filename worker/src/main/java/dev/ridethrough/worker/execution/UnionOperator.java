package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.BitVector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Outputs the rows of each input in turn. */
record UnionOperator() implements TableOperator {
  /**
   * {@code firstRows} has the first row of each table, none of which is empty, and then the end.
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Column(List<IntervalTable> tables, int columnIndex, int[] firstRows)
      implements IntervalColumn {
    @Override
    public @Nullable Object getValue(int row) {
      int position = Arrays.binarySearch(firstRows, row);
      int index = position < 0 ? -position - 2 : position;
      return tables.get(index).getValue(columnIndex, row - firstRows[index]);
    }

    @Override
    public LongColumn readLongs(int rowCount, ColumnType type) {
      LongColumn longs = new LongColumn(new long[firstRows[tables.size()]]);
      for (int index = 0; index < tables.size(); index++) {
        int firstRow = firstRows[index];
        int count = tables.get(index).rowCount();
        LongColumn part = tables.get(index).columns().get(columnIndex).readLongs(count, type);
        System.arraycopy(part.values(), 0, longs.values(), firstRow, count);
        part.nullRows().get(0, count).stream().forEach(row -> longs.nullRows().set(firstRow + row));
        part.unresolvedRows().get(0, count).stream()
            .forEach(row -> longs.unresolvedRows().set(firstRow + row));
      }
      return longs;
    }
  }

  @Override
  public IntervalTable computeTable(List<IntervalTable> inputs, TimeRange window) {
    return concatenateTables(inputs);
  }

  /** There is at least one input. */
  static IntervalTable concatenateTables(List<IntervalTable> inputs) {
    List<IntervalTable> tables = inputs.stream().filter(table -> table.rowCount() > 0).toList();
    if (tables.size() <= 1) {
      return tables.isEmpty() ? inputs.getFirst() : tables.getFirst();
    }
    int[] firstRows = new int[tables.size() + 1];
    BitVector uncertainRows = new BitVector();
    for (int index = 0; index < tables.size(); index++) {
      firstRows[index + 1] = Math.addExact(firstRows[index], tables.get(index).rowCount());
      for (int row : tables.get(index).uncertainRows().listIndexes()) {
        uncertainRows.setBit(firstRows[index] + row);
      }
    }
    return new IntervalTable(
        firstRows[tables.size()],
        IntStream.range(0, inputs.getFirst().columns().size())
            .<IntervalColumn>mapToObj(index -> new Column(tables, index, firstRows))
            .toList(),
        uncertainRows,
        IntervalColumn.NULLS);
  }
}
