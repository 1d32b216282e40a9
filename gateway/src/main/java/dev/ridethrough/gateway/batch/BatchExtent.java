package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.ValueRange;

/**
 * The smallest and largest event time of a batch's valid rows. Without any, the bounds cross. The
 * largest also covers the rows that would be valid after an update, so that an attempt with an
 * outdated plan does not reject them.
 */
public record BatchExtent(long minTimeMillis, long maxTimeMillis) {
  public static BatchExtent fromRows(RowBatch rows) {
    ValueRange range = rows.computeEventTimeRange();
    return new BatchExtent(
        range.minimum(), Math.max(rows.getMaxPlanRejectedTimeMillis(), range.maximum()));
  }

  boolean isWithin(AcceptedRange range) {
    return minTimeMillis >= range.fromMillis() && maxTimeMillis <= range.untilMillis();
  }

  /** Returns whether every row that is late for {@code range} precedes {@code timeMillis}. */
  public boolean areLateRowsBefore(AcceptedRange range, long timeMillis) {
    return minTimeMillis >= range.fromMillis()
        || timeMillis > Math.min(range.fromMillis() - 1, maxTimeMillis);
  }
}
