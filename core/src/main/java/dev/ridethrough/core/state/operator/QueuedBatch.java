package dev.ridethrough.core.state.operator;

/**
 * Consecutive slices of a {@link RowBuffer} that belong to one segment and are aggregated together.
 */
final class QueuedBatch {
  final Segment segment;
  final int firstSlice;
  final int firstRow;
  int endSlice;
  int rowCount;

  /** Whether the proposed key IDs of its rows have yet to be compared with the stored keys. */
  boolean needsVerification;

  QueuedBatch(Segment segment, int firstSlice, int firstRow) {
    this.segment = segment;
    this.firstSlice = firstSlice;
    this.firstRow = firstRow;
  }

  int getEndRow() {
    return firstRow + rowCount;
  }
}
