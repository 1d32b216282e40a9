package dev.ridethrough.worker.state.segment;

import dev.ridethrough.worker.state.vector.QueuedRows;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Consecutive slices of a {@link RowBuffer} that belong to one segment and are aggregated together.
 */
final class QueuedBatch extends QueuedRows {
  /** The arrays of one loop over this many rows fit the L1 cache. */
  static final int MAX_ROW_COUNT = 2048;

  final Segment segment;

  /** The key ID of each row, while the batch is aggregated. */
  int[] keyIds = IntArrays.EMPTY_ARRAY;

  /** Whether the proposed key IDs of its rows have yet to be compared with the stored keys. */
  boolean needsVerification;

  QueuedBatch(Segment segment, int firstSlice, int firstRow) {
    super(firstSlice, firstRow);
    this.segment = segment;
  }
}
