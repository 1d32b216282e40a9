package dev.ridethrough.core.operator;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.RowQueue;
import dev.ridethrough.core.plan.Column;
import java.util.ArrayList;
import java.util.List;

/**
 * Defers the rows of one state until there are about as many as it has keys. The fold then streams
 * the dictionary and the segment into the cache once, instead of missing on each row. Rows wait in
 * their packed form, and are unpacked in batches that fit the L1 cache. See journal/fold-kernel.md.
 */
final class RowBuffer {
  private static final int BATCH_ROW_COUNT = 1024;
  private static final int MIN_FOLD_ROW_COUNT = 16_384;
  private static final int MAX_FOLD_ROW_COUNT = 262_144;
  private static final int MAX_BYTES = 4 << 20;
  private static final int STAGGER_STEP_COUNT = 16;

  private final AggregationState state;
  private final int partition;
  private final RowQueue queue;
  private final BatchAggregator aggregator;
  private final Prefetcher prefetcher = new Prefetcher();

  /** The segment of each slice in the queue. */
  private final List<Segment> sliceSegments = new ArrayList<>();

  private int rowCount;

  RowBuffer(AggregationState state, List<Column> logColumns, int partition) {
    this.state = state;
    this.partition = partition;
    queue = new RowQueue(logColumns, state.getSchema().listInputColumns());
    aggregator = new BatchAggregator(state.getSchema());
  }

  /** Adds the partition's rows, and returns whether any of them passes the filter. */
  boolean addRows(Segment segment, Block block) {
    int row = block.getFirstRow(partition);
    int endRow = row + block.getRowCount(partition);
    while (row < endRow && !state.getSchema().acceptsRow(block, row)) {
      row++;
    }
    if (row == endRow) {
      return false;
    }
    rowCount += endRow - row;
    segment.countBufferedRows(endRow - row);
    for (; row < endRow; row += BATCH_ROW_COUNT) {
      queue.appendSlice(block, row, Math.min(BATCH_ROW_COUNT, endRow - row));
      sliceSegments.add(segment);
    }
    if (rowCount >= computeFoldRowCount() || queue.getByteCount() >= MAX_BYTES) {
      foldRows();
    }
    return true;
  }

  /** Folds the buffered rows into their segments. */
  void foldRows() {
    if (rowCount == 0) {
      return;
    }
    KeyDictionary dictionary = state.getDictionary();
    if (Prefetcher.isWorthwhile(rowCount, dictionary.getKeyCount())) {
      dictionary.prefetchKeys(prefetcher);
    }
    for (int index = 0; index < sliceSegments.size(); index++) {
      Segment segment = sliceSegments.get(index);
      aggregator.appendSlice(queue.readSlice());
      boolean endsRun =
          index + 1 == sliceSegments.size() || sliceSegments.get(index + 1) != segment;
      if (endsRun || aggregator.getRowCount() >= BATCH_ROW_COUNT) {
        aggregator.foldRows(dictionary, segment, prefetcher);
      }
    }
    queue.clearSlices();
    sliceSegments.clear();
    rowCount = 0;
  }

  long getRetainedBytes() {
    return queue.getCapacityBytes() + aggregator.getRetainedBytes();
  }

  /** Partitions fill at the same rate, so their thresholds differ to keep their folds apart. */
  private int computeFoldRowCount() {
    int limit =
        Math.clamp(state.getDictionary().getKeyCount(), MIN_FOLD_ROW_COUNT, MAX_FOLD_ROW_COUNT);
    return limit - limit / 2 * (partition * 7 % STAGGER_STEP_COUNT) / STAGGER_STEP_COUNT;
  }
}
