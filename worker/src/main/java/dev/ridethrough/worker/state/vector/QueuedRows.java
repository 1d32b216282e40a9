package dev.ridethrough.worker.state.vector;

/** A range of consecutive slices of a column queue, and the rows that they hold. */
public class QueuedRows {
  public final int firstSlice;
  public final int firstRow;
  public int endSlice;
  public int rowCount;

  protected QueuedRows(int firstSlice, int firstRow) {
    this.firstSlice = firstSlice;
    this.firstRow = firstRow;
  }

  public final int getEndRow() {
    return firstRow + rowCount;
  }
}
