package dev.ridethrough.core.ingest;

import dev.ridethrough.core.block.RowBatch;

/** The smallest and largest event time of a batch's valid rows. Without any, the bounds cross. */
public record BatchExtent(long minTimeMillis, long maxTimeMillis) {
  public static BatchExtent fromRows(RowBatch rows) {
    long minTimeMillis = Long.MAX_VALUE;
    long maxTimeMillis = 0;
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (!rows.isRejected(row)) {
        long timeMillis = rows.getEventTimeMillis(row);
        minTimeMillis = Math.min(minTimeMillis, timeMillis);
        maxTimeMillis = Math.max(maxTimeMillis, timeMillis);
      }
    }
    return new BatchExtent(minTimeMillis, maxTimeMillis);
  }

  boolean isWithin(AcceptedRange range) {
    return minTimeMillis >= range.fromMillis() && maxTimeMillis <= range.untilMillis();
  }
}
