package dev.ridethrough.worker;

import dev.ridethrough.worker.backup.InputTotals;

/** Counts the rows that scans have applied, and their share of the log bytes. */
final class ReadCounters {
  private long rowCount;
  private long byteCount;

  void addRows(long addedRows, long addedBytes) {
    rowCount += addedRows;
    byteCount += addedBytes;
  }

  long getRowCount() {
    return rowCount;
  }

  InputTotals getTotals() {
    return new InputTotals(rowCount, byteCount);
  }
}
