package dev.ridethrough.core.table;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest {@link TableRecord.Rows} that a {@link ShardReader} has read and not applied, by
 * offset. It evicts the oldest beyond {@link #MAX_BYTES}, but no replacement marker.
 */
final class RowRecordCache {
  private static final long MAX_BYTES = 8 << 20;

  /** A record's map entry and objects. */
  static final int ENTRY_BYTES = 128;

  private final Map<Long, TableRecord.Rows> rowsByOffset = new LinkedHashMap<>();
  private long byteCount;

  long getByteCount() {
    return byteCount;
  }

  TableRecord.@Nullable Rows findRows(long offset) {
    return rowsByOffset.get(offset);
  }

  /** {@code offset} must be absent. */
  void addRows(long offset, TableRecord.Rows rows) {
    byteCount += computeBytes(rows);
    for (Iterator<TableRecord.Rows> iterator = rowsByOffset.values().iterator();
        byteCount > MAX_BYTES && iterator.hasNext(); ) {
      TableRecord.Rows oldest = iterator.next();
      if (!oldest.isReplacementMarker()) {
        iterator.remove();
        byteCount -= computeBytes(oldest);
      }
    }
    rowsByOffset.put(offset, rows);
  }

  TableRecord.@Nullable Rows removeRows(long offset) {
    TableRecord.Rows rows = rowsByOffset.remove(offset);
    byteCount -= rows == null ? 0 : computeBytes(rows);
    return rows;
  }

  void removeMatchingRows(BiPredicate<Long, TableRecord.Rows> predicate) {
    rowsByOffset.entrySet().removeIf(entry -> predicate.test(entry.getKey(), entry.getValue()));
    byteCount = rowsByOffset.values().stream().mapToLong(RowRecordCache::computeBytes).sum();
  }

  private static long computeBytes(TableRecord.Rows rows) {
    return rows.block().length + ENTRY_BYTES;
  }
}
