package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.block.ValueRange;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.gateway.batch.PreparedBatch;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Estimates the heap that a batch takes from its parse to its reply, apart from its text. */
final class BatchMemoryEstimator {
  /** A parsed value and its packed copy. */
  private static final int VALUE_BYTES = 12;

  /** A row's range in the body, its partition and its sort index. */
  private static final int ROW_BYTES = 20;

  /** What a row adds unless all are valid and in one pane: a second sort, then its rejection. */
  private static final int MIXED_ROW_BYTES = 24;

  private static final int REJECTION_RUN_BYTES = 44;

  /** A block's objects and label, its pane's map entries, and the copy of a wrong prediction. */
  private static final int BLOCK_BYTES = 320;

  /** What each column adds to a block of one row, and to that copy. */
  private static final int BLOCK_COLUMN_BYTES = 24;

  /** Up to this many blocks, the span of the event times bounds the panes, so none is counted. */
  private static final int MAX_UNCOUNTED_BLOCK_COUNT = 4_096;

  private BatchMemoryEstimator() {}

  static long computeRowBytes(JobPlan plan) {
    return (long) VALUE_BYTES * plan.countBatchColumns() + ROW_BYTES;
  }

  /**
   * Returns the size with the blocks, or a lower bound above {@code maxBytes} if it exceeds that.
   */
  static long estimateBytes(JobPlan plan, RowBatch rows, long maxBytes) {
    int validCount = rows.getRowCount() - rows.getRejectedCount();
    long blockBytes = BLOCK_BYTES + (long) BLOCK_COLUMN_BYTES * plan.countBatchColumns();
    long paneCount = validCount == 0 ? 0 : countPanes(plan, rows, maxBytes / blockBytes + 1);
    boolean isMixed = paneCount > 1 || validCount < rows.getRowCount();
    return rows.getRowCount() * (computeRowBytes(plan) + (isMixed ? MIXED_ROW_BYTES : 0))
        + Math.min(validCount, paneCount * plan.layout().logPartitionCount()) * blockBytes;
  }

  /** Returns the size of a batch whose rows have been released. */
  static long estimateEncodedBytes(PreparedBatch batch) {
    return batch.sumRecordBytes()
        + (long) BLOCK_BYTES * batch.blocks().size()
        + (long) REJECTION_RUN_BYTES * batch.reply().listRuns().size();
  }

  /** Stops counting at {@code maxCount}. */
  private static long countPanes(JobPlan plan, RowBatch rows, long maxCount) {
    PaneLayout panes = plan.createUnsplitPaneLayout();
    ValueRange times = rows.computeEventTimeRange();
    if (times.maximum() < panes.getPaneEnd(times.minimum())) {
      return 1;
    }
    long spannedCount = (times.maximum() - times.minimum()) / plan.paneMillis() + 2;
    if (spannedCount <= MAX_UNCOUNTED_BLOCK_COUNT / plan.layout().logPartitionCount()) {
      return spannedCount;
    }
    LongSet paneStarts = new LongOpenHashSet();
    long startMillis = 0;
    long endMillis = 0;
    for (int row = 0; row < rows.getRowCount() && paneStarts.size() < maxCount; row++) {
      long timeMillis = rows.isRejected(row) ? startMillis : rows.getEventTimeMillis(row);
      if (timeMillis < startMillis || timeMillis >= endMillis) {
        startMillis = panes.getPaneStart(timeMillis);
        endMillis = panes.getPaneEnd(timeMillis);
        paneStarts.add(startMillis);
      }
    }
    return paneStarts.size();
  }
}
