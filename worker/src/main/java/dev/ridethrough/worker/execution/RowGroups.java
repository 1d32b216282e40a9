package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the distinct keys of a table's rows from 0, in order of their first row. NULL is a key
 * value. An uncertain key throws {@link UnavailableTableException}.
 */
@SuppressWarnings("ArrayRecordComponent")
record RowGroups(int[] groupOfRow, int groupCount) {
  /** A range of up to this many values for each row is indexed directly, without hashing. */
  private static final int DIRECT_INDEX_RATIO = 4;

  static RowGroups fromKeys(IntervalTable table, List<? extends Expression> keys) {
    RowGroups groups = createSingleGroup(table.rowCount());
    for (Expression key : keys) {
      groups =
          groups.splitGroups(fromColumn(table.computeColumn(key), key.type(), table.rowCount()));
    }
    return groups;
  }

  static RowGroups createSingleGroup(int rowCount) {
    return new RowGroups(new int[rowCount], Math.min(1, rowCount));
  }

  static RowGroups fromColumn(IntervalColumn column, ColumnType type, int rowCount) {
    if (type.kind() != ColumnType.Kind.VARCHAR) {
      LongColumn longs = column.readLongs(rowCount, type);
      if (longs.unresolvedRows().isEmpty()) {
        RowGroups groups = numberValues(longs.values(), rowCount);
        return longs.nullRows().isEmpty() ? groups : groups.separateNulls(longs);
      }
    }
    Object2IntOpenHashMap<Object> groupsByValue = new Object2IntOpenHashMap<>();
    int[] groupOfRow = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      Object key = normalizeKey(column.getValue(row));
      groupOfRow[row] = groupsByValue.computeIfAbsent(key, (Object _) -> groupsByValue.size());
    }
    return new RowGroups(groupOfRow, groupsByValue.size());
  }

  static @Nullable Object normalizeKey(@Nullable Object value) {
    if (value instanceof Uncertain) {
      throw UnavailableTableException.forUncertainKey();
    }
    return value instanceof BigDecimal number ? number.stripTrailingZeros() : value;
  }

  /** Returns the groups of the rows that share a group both here and in {@code other}. */
  RowGroups splitGroups(RowGroups other) {
    if (groupCount <= 1 || other.groupCount <= 1) {
      return groupCount <= 1 ? other : this;
    }
    long[] pairs = new long[groupOfRow.length];
    for (int row = 0; row < pairs.length; row++) {
      pairs[row] = (long) groupOfRow[row] * other.groupCount + other.groupOfRow[row];
    }
    return numberValues(pairs, pairs.length);
  }

  int[] listFirstRows() {
    int[] firstRows = new int[groupCount];
    for (int row = groupOfRow.length - 1; row >= 0; row--) {
      firstRows[groupOfRow[row]] = row;
    }
    return firstRows;
  }

  /**
   * Element {@code g} is where group {@code g} starts in {@link #sortRows}; the last is the end.
   */
  int[] listGroupStarts() {
    int[] starts = new int[groupCount + 1];
    for (int group : groupOfRow) {
      starts[group + 1]++;
    }
    for (int group = 0; group < groupCount; group++) {
      starts[group + 1] += starts[group];
    }
    return starts;
  }

  /** Returns all rows, in order of group and then of row. */
  int[] sortRows() {
    int[] nextIndexes = listGroupStarts();
    int[] rows = new int[groupOfRow.length];
    for (int row = 0; row < rows.length; row++) {
      rows[nextIndexes[groupOfRow[row]]++] = row;
    }
    return rows;
  }

  private RowGroups separateNulls(LongColumn longs) {
    long[] codes = new long[groupOfRow.length];
    for (int row = 0; row < codes.length; row++) {
      codes[row] = longs.nullRows().get(row) ? -1 : groupOfRow[row];
    }
    return numberValues(codes, codes.length);
  }

  private static RowGroups numberValues(long[] values, int rowCount) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      minimum = Math.min(minimum, values[row]);
      maximum = Math.max(maximum, values[row]);
    }
    int[] groupOfRow = new int[rowCount];
    int groupCount = 0;
    if (Long.compareUnsigned(maximum - minimum, (long) DIRECT_INDEX_RATIO * rowCount) < 0) {
      int[] numbersFromOne = new int[(int) (maximum - minimum + 1)];
      for (int row = 0; row < rowCount; row++) {
        int index = (int) (values[row] - minimum);
        if (numbersFromOne[index] == 0) {
          numbersFromOne[index] = ++groupCount;
        }
        groupOfRow[row] = numbersFromOne[index] - 1;
      }
      return new RowGroups(groupOfRow, groupCount);
    }
    Long2IntOpenHashMap groupsByValue = new Long2IntOpenHashMap();
    groupsByValue.defaultReturnValue(-1);
    for (int row = 0; row < rowCount; row++) {
      int group = groupsByValue.putIfAbsent(values[row], groupCount);
      groupOfRow[row] = group < 0 ? groupCount++ : group;
    }
    return new RowGroups(groupOfRow, groupCount);
  }
}
