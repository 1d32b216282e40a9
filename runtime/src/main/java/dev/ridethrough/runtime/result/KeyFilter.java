package dev.ridethrough.runtime.result;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Selects groups. A group must match every filtered key column, with any of that column's values.
 */
public final class KeyFilter {
  /** {@code values} is a sorted set, so that 7 and 7.0 are equal. */
  private record Condition(int keyIndex, Set<Object> values, boolean acceptsNull) {}

  private final List<Condition> conditions = new ArrayList<>();

  /** Each value has the Java type of its column in a result, or is null. */
  public KeyFilter(Map<Integer, List<@Nullable Object>> valuesByKeyIndex) {
    valuesByKeyIndex.forEach(
        (keyIndex, values) -> {
          Set<Object> sortedValues = new TreeSet<>();
          values.stream().filter(Objects::nonNull).forEach(sortedValues::add);
          conditions.add(
              new Condition(keyIndex, sortedValues, values.stream().anyMatch(Objects::isNull)));
        });
  }

  boolean acceptsEveryKey() {
    return conditions.isEmpty();
  }

  boolean acceptsKey(List<@Nullable Object> key) {
    for (Condition condition : conditions) {
      Object value = key.get(condition.keyIndex());
      if (value == null ? !condition.acceptsNull() : !condition.values().contains(value)) {
        return false;
      }
    }
    return true;
  }
}
