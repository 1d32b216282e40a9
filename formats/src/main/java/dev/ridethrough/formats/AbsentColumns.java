package dev.ridethrough.formats;

import dev.ridethrough.core.block.RowBatch;

/** Finds the columns that no record of a batch has a key for. */
final class AbsentColumns {
  private static final int MIN_LARGE_BATCH_RECORDS = 100;

  private final int[] absentCounts;
  private int recordCount;

  AbsentColumns(int columnCount) {
    absentCounts = new int[columnCount];
  }

  void countRecord() {
    recordCount++;
  }

  void countAbsentColumn(int column) {
    absentCounts[column]++;
  }

  private boolean isAbsent(int column) {
    return recordCount > 0 && absentCounts[column] == recordCount;
  }

  void addWarnings(RowBatch batch, InputSchema schema) {
    for (int column = 0; column < schema.requiredColumnCount(); column++) {
      String name = schema.getColumnName(column);
      if (isAbsent(column)
          && recordCount >= MIN_LARGE_BATCH_RECORDS
          && !schema.epochs().getLast().optionalColumns().contains(name)
          && batch.getRejectedCount() < batch.getRowCount()) {
        batch.addWarning("no record of the batch has the key " + name + ", so that column is NULL");
      }
    }
  }
}
