package dev.ridethrough.core.block;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The valid rows of a batch, sorted by unsplit pane, then partition, then row index. The panes of a
 * {@link LateRange} count as one.
 *
 * @param partitions the partition of each row of the batch, by row index
 * @param paneEnds for each pane that has rows, the index in {@code rows} after its last row
 */
record RowOrder(int[] rows, int[] partitions, int[] paneEnds) {
  /** Sorts in two stable counting passes, so the cost is linear in rows, partitions and panes. */
  static RowOrder sortRows(
      JobPlan plan, int partitionCount, RowBatch batch, @Nullable LateRange late) {
    ColumnVector keys = batch.getColumn(plan.source().partitionKeyIndex());
    int[] partitions = Partitioner.computePartitions(keys, partitionCount);
    int[] byPartition =
        batch.getRejectedCount() == 0
            ? sortByBucket(partitions, partitionCount)
            : sortByBucket(batch.listValidRows(), partitions, new int[partitionCount]);
    ValueRange times = batch.computeEventTimeRange();
    PaneLayout panes = plan.createUnsplitPaneLayout();
    if (byPartition.length > 0 && times.maximum() < panes.getPaneEnd(times.minimum())) {
      return new RowOrder(byPartition, partitions, new int[] {byPartition.length});
    }
    int[] paneIndexes = new int[batch.getRowCount()];
    int[] paneEnds = new int[indexPanes(panes, late, batch, batch.listValidRows(), paneIndexes)];
    return new RowOrder(sortByBucket(byPartition, paneIndexes, paneEnds), partitions, paneEnds);
  }

  /**
   * Returns the index after the last of {@code rows[fromIndex..toIndex)}, which are sorted by
   * partition, whose partition is below {@code endPartition}.
   */
  static int findPartitionEnd(
      int[] rows, int[] partitions, int fromIndex, int toIndex, int endPartition) {
    int low = fromIndex;
    int high = toIndex;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (partitions[rows[middle]] < endPartition) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Stores each row's pane as its rank among the batch's panes, and returns the pane count. */
  private static int indexPanes(
      PaneLayout panes, @Nullable LateRange late, RowBatch batch, int[] rows, int[] paneIndexes) {
    Long2IntOpenHashMap arrivalIndexes = new Long2IntOpenHashMap();
    long paneStartMillis = 0;
    long paneMillis = 0;
    int arrivalIndex = 0;
    for (int row : rows) {
      long timeMillis = batch.getEventTimeMillis(row);
      if (Long.compareUnsigned(timeMillis - paneStartMillis, paneMillis) >= 0) {
        if (late != null && late.containsTime(timeMillis)) {
          paneStartMillis = late.fromMillis();
          paneMillis = late.untilMillis() - paneStartMillis;
        } else {
          paneStartMillis = panes.getPaneStart(timeMillis);
          paneMillis = panes.getPaneEnd(timeMillis) - paneStartMillis;
        }
        arrivalIndexes.putIfAbsent(paneStartMillis, arrivalIndexes.size());
        arrivalIndex = arrivalIndexes.get(paneStartMillis);
      }
      paneIndexes[row] = arrivalIndex;
    }
    long[] paneStarts = arrivalIndexes.keySet().toLongArray();
    Arrays.sort(paneStarts);
    int[] ranks = new int[paneStarts.length];
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[arrivalIndexes.get(paneStarts[rank])] = rank;
    }
    for (int row : rows) {
      paneIndexes[row] = ranks[paneIndexes[row]];
    }
    return paneStarts.length;
  }

  /** Sorts stably by {@code buckets[row]}, and fills {@code bucketEnds}, which starts as zeros. */
  private static int[] sortByBucket(int[] rows, int[] buckets, int[] bucketEnds) {
    for (int row : rows) {
      bucketEnds[buckets[row]]++;
    }
    convertToStarts(bucketEnds);
    int[] sortedRows = new int[rows.length];
    for (int row : rows) {
      sortedRows[bucketEnds[buckets[row]]++] = row;
    }
    return sortedRows;
  }

  /** Sorts all rows stably by {@code buckets[row]}. */
  private static int[] sortByBucket(int[] buckets, int bucketCount) {
    int[] bucketEnds = new int[bucketCount];
    for (int bucket : buckets) {
      bucketEnds[bucket]++;
    }
    convertToStarts(bucketEnds);
    int[] sortedRows = new int[buckets.length];
    for (int row = 0; row < buckets.length; row++) {
      sortedRows[bucketEnds[buckets[row]]++] = row;
    }
    return sortedRows;
  }

  private static void convertToStarts(int[] sizes) {
    for (int bucket = 0, start = 0; bucket < sizes.length; bucket++) {
      int size = sizes[bucket];
      sizes[bucket] = start;
      start += size;
    }
  }
}
