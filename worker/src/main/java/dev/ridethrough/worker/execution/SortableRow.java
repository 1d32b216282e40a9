package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.Values;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Orders the rows of a table by their key.
 *
 * @param keyPrefix the first key element rounded to a double, which keeps its order, or negative
 *     infinity if it is not a number; it saves three dependent loads in most comparisons
 */
record SortableRow(double keyPrefix, List<@Nullable Object> key, int row)
    implements Comparable<SortableRow> {
  SortableRow(List<@Nullable Object> key, int row) {
    this(
        !key.isEmpty() && key.getFirst() instanceof BigDecimal number
            ? number.doubleValue()
            : Double.NEGATIVE_INFINITY,
        key,
        row);
  }

  @Override
  public int compareTo(SortableRow other) {
    int order = Double.compare(keyPrefix, other.keyPrefix);
    for (int index = 0; order == 0 && index < key.size(); index++) {
      order = Values.compareValues(key.get(index), other.key.get(index));
    }
    return order;
  }
}
