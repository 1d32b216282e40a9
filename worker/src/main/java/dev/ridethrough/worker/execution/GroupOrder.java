package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.expression.Uncertain.Range;
import dev.ridethrough.core.expression.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the rows of one group so that row i contains row i of the exact group. Rows whose order is
 * uncertain all get bounds that contain each of them.
 */
final class GroupOrder {
  private final int[] sortColumnIndexes;

  /** The values of each row, by the columns of the table. */
  private final List<List<@Nullable Object>> rows = new ArrayList<>();

  private GroupOrder(int[] sortColumnIndexes) {
    this.sortColumnIndexes = sortColumnIndexes;
  }

  /** Returns the table of {@code groupRows}, which are certain to exist, in ascending order. */
  static IntervalTable sortRows(
      IntervalTable table, List<Integer> groupRows, int[] sortColumnIndexes) {
    int[] allColumns = IntStream.range(0, table.columns().size()).toArray();
    GroupOrder order = new GroupOrder(sortColumnIndexes);
    groupRows.stream()
        .map(row -> new SortableRow(listLowerBounds(table, sortColumnIndexes, row), row))
        .sorted()
        .forEach(row -> order.rows.add(table.listValues(allColumns, row.row())));
    order.widenOverlaps(order.rows, 0);
    return new IntervalTable(
        groupRows.size(),
        IntStream.of(allColumns)
            .<IntervalColumn>mapToObj(column -> row -> order.rows.get(row).get(column))
            .toList());
  }

  /** {@code tiedRows} have equal, exact values in the sort columns before {@code sortIndex}. */
  private void widenOverlaps(List<List<@Nullable Object>> tiedRows, int sortIndex) {
    if (tiedRows.size() < 2 || sortIndex == sortColumnIndexes.length) {
      return;
    }
    int column = sortColumnIndexes[sortIndex];
    int startIndex = 0;
    while (startIndex < tiedRows.size()) {
      Object hull = tiedRows.get(startIndex).get(column);
      int endIndex = startIndex + 1;
      while (endIndex < tiedRows.size()
          && !precedesValue(hull, tiedRows.get(endIndex).get(column))) {
        hull = Uncertain.mergeAlternatives(hull, tiedRows.get(endIndex++).get(column));
      }
      if (hull instanceof Uncertain) {
        mergeRows(tiedRows.subList(startIndex, endIndex));
      } else {
        widenOverlaps(tiedRows.subList(startIndex, endIndex), sortIndex + 1);
      }
      startIndex = endIndex;
    }
  }

  private static void mergeRows(List<List<@Nullable Object>> overlappingRows) {
    List<@Nullable Object> merged = overlappingRows.getFirst();
    for (List<@Nullable Object> row : overlappingRows) {
      for (int column = 0; column < row.size(); column++) {
        merged.set(column, Uncertain.mergeAlternatives(merged.get(column), row.get(column)));
      }
    }
    overlappingRows.replaceAll(_ -> merged);
  }

  private static boolean precedesValue(@Nullable Object first, @Nullable Object second) {
    return first != Uncertain.UNKNOWN
        && Values.compareValues(
                first instanceof Range range ? range.upper() : first, getLowerBound(second))
            < 0;
  }

  private static List<@Nullable Object> listLowerBounds(
      IntervalTable table, int[] columnIndexes, int row) {
    List<@Nullable Object> values = table.listValues(columnIndexes, row);
    values.replaceAll(GroupOrder::getLowerBound);
    return values;
  }

  private static @Nullable Object getLowerBound(@Nullable Object value) {
    return value instanceof Range range ? range.lower() : value instanceof Uncertain ? null : value;
  }
}
