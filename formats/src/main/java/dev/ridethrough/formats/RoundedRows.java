package dev.ridethrough.formats;

import dev.ridethrough.core.plan.Column;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The rows of one vector whose value has more fractional digits than its DECIMAL column. Such a row
 * is valid if the epoch of its event time rounds the column, which is known only after the row.
 */
final class RoundedRows {
  private static final int MAX_MESSAGE_COUNT = 10_000;

  private final BitSet rows = new BitSet();
  private final Int2ObjectMap<String> messages = new Int2ObjectOpenHashMap<>();
  private final String summaryMessage;

  RoundedRows(Column column) {
    summaryMessage =
        "%s has more fractional digits than %s holds".formatted(column.name(), column.type());
  }

  /** {@code message} is the error of the row in an epoch that does not round. */
  void addRow(int row, String message) {
    rows.set(row);
    if (messages.size() < MAX_MESSAGE_COUNT) {
      messages.put(row, message);
    }
  }

  /** Removes the rows from {@code rowCount} on. */
  void truncateRows(int rowCount) {
    if (rows.length() > rowCount) {
      rows.clear(rowCount, rows.length());
    }
  }

  boolean containsRow(int row) {
    return rows.get(row);
  }

  IntStream streamRows() {
    return rows.stream();
  }

  String getMessage(int row) {
    return messages.getOrDefault(row, summaryMessage);
  }
}
