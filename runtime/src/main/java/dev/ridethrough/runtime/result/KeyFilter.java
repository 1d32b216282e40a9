package dev.ridethrough.runtime.result;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Selects groups. A group must match every filtered key column, with any of that column's values.
 */
public final class KeyFilter {
  public static final KeyFilter ALL_KEYS = new KeyFilter(Map.of());

  /** {@code values} is a sorted set, so that 7 and 7.0 are equal. */
  private record Condition(int keyIndex, NavigableSet<Object> values, boolean acceptsNull) {}

  private final List<Condition> conditions = new ArrayList<>();

  /** Each value has the Java type of its column in a result, or is null. */
  public KeyFilter(Map<Integer, List<@Nullable Object>> valuesByKeyIndex) {
    valuesByKeyIndex.forEach(
        (keyIndex, values) -> {
          NavigableSet<Object> sortedValues = new TreeSet<>(KeyRangeIndex.VALUE_ORDER);
          values.stream().filter(Objects::nonNull).forEach(sortedValues::add);
          conditions.add(
              new Condition(keyIndex, sortedValues, values.stream().anyMatch(Objects::isNull)));
        });
  }

  boolean acceptsEveryKey() {
    return conditions.isEmpty();
  }

  /** Returns false only if no key within {@code ranges}, one for each key column, can match. */
  boolean overlapsRanges(List<KeyRangeIndex.Range> ranges) {
    for (Condition condition : conditions) {
      KeyRangeIndex.Range range = ranges.get(condition.keyIndex());
      Object candidate = range.minimum == null ? null : condition.values().ceiling(range.minimum);
      if (!(range.hasNull && condition.acceptsNull())
          && (candidate == null
              || KeyRangeIndex.VALUE_ORDER.compare(candidate, range.maximum) > 0)) {
        return false;
      }
    }
    return true;
  }

  public boolean acceptsKey(List<@Nullable Object> key) {
    for (Condition condition : conditions) {
      Object value = key.get(condition.keyIndex());
      if (value == null ? !condition.acceptsNull() : !condition.values().contains(value)) {
        return false;
      }
    }
    return true;
  }
}
