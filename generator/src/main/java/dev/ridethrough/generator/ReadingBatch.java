package dev.ridethrough.generator;

/** Reusable columns of readings. The first {@code rowCount} elements of each array are valid. */
public final class ReadingBatch {
  public int rowCount;

  /** The index of the first late reading. The others follow it. */
  public int firstLateRow;

  /** The dense index behind each meter ID. It is never sent. */
  public int[] meterIndexes = {};

  public long[] meterIds = {};
  public int[] feederIds = {};
  public int[] districtIds = {};
  public long[] timesMillis = {};
  public long[] energiesWh = {};

  /** Sets the row count and leaves the contents undefined. */
  public void resizeColumns(int newRowCount) {
    rowCount = newRowCount;
    firstLateRow = newRowCount;
    if (newRowCount > meterIds.length) {
      int capacity = newRowCount + newRowCount / 4;
      meterIndexes = new int[capacity];
      meterIds = new long[capacity];
      feederIds = new int[capacity];
      districtIds = new int[capacity];
      timesMillis = new long[capacity];
      energiesWh = new long[capacity];
    }
  }
}
