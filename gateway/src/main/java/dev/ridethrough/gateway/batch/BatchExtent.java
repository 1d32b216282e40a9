package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.ValueRange;
import java.util.stream.IntStream;

/**
 * The smallest and largest event time of a batch's valid rows. Without any, the bounds cross. The
 * largest also covers the rows that would be valid after an update, so that an attempt with an
 * outdated plan does not reject them.
 *
 * @param medianTimeMillis the median of a fixed sample of the valid rows, or else the largest time.
 *     A few late rows or wrong clocks do not change it.
 */
public record BatchExtent(
    long minTimeMillis, long maxTimeMillis, long medianTimeMillis, boolean hasInvalidRows) {
  private static final int SAMPLE_COUNT = 15;

  public BatchExtent(long minTimeMillis, long maxTimeMillis) {
    this(minTimeMillis, maxTimeMillis, maxTimeMillis, false);
  }

  public static BatchExtent fromRows(RowBatch rows) {
    ValueRange range = rows.computeEventTimeRange();
    long maxMillis = Math.max(rows.getMaxPlanRejectedTimeMillis(), range.maximum());
    int sampleCount = Math.min(SAMPLE_COUNT, rows.getRowCount());
    long[] sampleMillis =
        IntStream.range(0, sampleCount)
            .map(index -> (int) ((long) index * rows.getRowCount() / sampleCount))
            .filter(row -> !rows.isRejected(row))
            .mapToLong(rows::getEventTimeMillis)
            .sorted()
            .toArray();
    return new BatchExtent(
        range.minimum(),
        maxMillis,
        sampleMillis.length == 0 ? maxMillis : sampleMillis[(sampleMillis.length - 1) / 2],
        rows.getRejectedCount() > 0);
  }

  /** Returns whether a row is rejected with {@code range}, while another may be accepted. */
  public boolean isPartiallyAccepted(AcceptedRange range) {
    return Math.max(minTimeMillis, range.fromMillis())
            <= Math.min(maxTimeMillis, range.untilMillis())
        && (hasInvalidRows || !isWithin(range));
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
