package dev.ridethrough.worker;

import dev.ridethrough.worker.backup.InputTotals;

/** Counts the rows that scans have applied, and their share of the log bytes. */
final class ReadCounters {
  private long rowCount;
  private long byteCount;
  private long currentByteCount;

  void addRows(long addedRows, long addedBytes, boolean isCurrent) {
    rowCount += addedRows;
    byteCount += addedBytes;
    currentByteCount += isCurrent ? addedBytes : 0;
  }

  long getRowCount() {
    return rowCount;
  }

  InputTotals getTotals(int currentPartitionCount) {
    return new InputTotals(rowCount, byteCount, currentByteCount, currentPartitionCount);
  }
}
