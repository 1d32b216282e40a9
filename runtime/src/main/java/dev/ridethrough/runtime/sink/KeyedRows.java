package dev.ridethrough.runtime.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.runtime.result.KeyFilter;
import dev.ridethrough.runtime.result.RowCursor;
import dev.ridethrough.runtime.result.RowLayout;
import dev.ridethrough.runtime.result.VersionRows;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Iterates over the rows of one version, each with its group's key and its index in that group. */
final class KeyedRows {
  /** NULL comes first, and text is ordered by its UTF-8 bytes, as the groups of a version are. */
  @SuppressWarnings("unchecked")
  private static final Comparator<@Nullable Object> VALUE_ORDER =
      Comparator.nullsFirst(
          (left, right) ->
              left instanceof String text
                  ? Arrays.compareUnsigned(text.getBytes(UTF_8), right.toString().getBytes(UTF_8))
                  : ((Comparable<Object>) left).compareTo(right));

  private final RowCursor cursor;
  private final int keyCount;
  private @Nullable Object @Nullable [] values;
  private List<@Nullable Object> key = List.of();
  private int rowIndex = -1;

  /** Starts at the first row. */
  KeyedRows(RowLayout layout, ServedResult result, IntFunction<byte[]> recordSource) {
    cursor = new VersionRows(layout, result, recordSource, KeyFilter.ALL_KEYS, null);
    keyCount = layout.keyCount();
    advanceRow();
  }

  boolean hasRow() {
    return values != null;
  }

  void advanceRow() {
    values = cursor.readRow();
    if (values != null) {
      List<@Nullable Object> nextKey =
          getValues().subList(RowLayout.FIRST_KEY_INDEX, RowLayout.FIRST_KEY_INDEX + keyCount);
      rowIndex = nextKey.equals(key) ? rowIndex + 1 : 0;
      key = nextKey;
    }
  }

  /**
   * Advances past the rows that precede the row of {@code other}, and returns whether it has that.
   */
  boolean seekRow(KeyedRows other) {
    while (hasRow() && compareRows(other) < 0) {
      advanceRow();
    }
    return hasRow() && rowIndex == other.rowIndex && key.equals(other.key);
  }

  List<@Nullable Object> getValues() {
    return Arrays.asList(Objects.requireNonNull(values));
  }

  List<@Nullable Object> getKey() {
    return key;
  }

  int getRowIndex() {
    return rowIndex;
  }

  private int compareRows(KeyedRows other) {
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      int order = VALUE_ORDER.compare(key.get(keyIndex), other.key.get(keyIndex));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(rowIndex, other.rowIndex);
  }
}
