package dev.ridethrough.runtime.result;

import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows that are read once, in order. Not thread-safe. */
public interface RowCursor extends AutoCloseable {
  /** Returns the next row's values, which the caller may keep, or null after the last row. */
  @Nullable Object @Nullable [] readRow();

  /** Allows the cursor to leave the other columns NULL in later rows. */
  default void selectColumns(BitSet columnIndexes) {}

  @Override
  default void close() {}

  static RowCursor fromRows(List<@Nullable Object[]> rows) {
    Iterator<@Nullable Object[]> iterator = rows.iterator();
    return () -> iterator.hasNext() ? iterator.next() : null;
  }
}
