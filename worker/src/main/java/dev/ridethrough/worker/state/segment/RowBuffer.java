package dev.ridethrough.worker.state.segment;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.ColumnQueue;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Defers the rows of one state until there are about as many as it has keys. The aggregation then
 * streams the dictionary and the segment into the cache once, instead of missing on each row. Rows
 * wait in their packed form, and are unpacked in batches that fit the L1 cache. See
 * journal/fold-kernel.md.
 */
public final class RowBuffer {
  private static final int MIN_BUFFERED_ROW_COUNT = 16_384;
  private static final int MAX_BUFFERED_ROW_COUNT = 262_144;

  /** Between these limits, the rows may take twice the memory of the state that they update. */
  private static final int MIN_LIMIT_BYTES = 256 << 10;

  private static final int MAX_LIMIT_BYTES = 4 << 20;

  /** Narrow rows wait until they and their key IDs take this much, which spreads a pass's cost. */
  private static final int TARGET_BYTES_PER_KEY = 16;

  private static final int STAGGER_STEP_COUNT = 16;

  private final SegmentOwner state;
  private final int partition;
  private final ColumnQueue[] queues;
  private final BatchAggregator aggregator;

  /** The batches that have not been aggregated. The queues are cleared when there is none. */
  private final List<QueuedBatch> batches = new ArrayList<>();

  private int sliceCount;
  private int rowCount;
  private int limitBytes = MIN_LIMIT_BYTES;

  public RowBuffer(SegmentOwner state, List<Column> logColumns, int partition) {
    this.state = state;
    this.partition = partition;
    Map<Integer, ColumnQueue> queueByColumn = new TreeMap<>();
    aggregator =
        new BatchAggregator(
            state.getSchema(),
            column ->
                queueByColumn.computeIfAbsent(column, _ -> new ColumnQueue(logColumns, column)));
    queues = queueByColumn.values().toArray(ColumnQueue[]::new);
  }

  /** Adds the partition's rows that pass the filter. Returns whether the partition has any row. */
  public boolean addRows(Segment segment, Block block) {
    AggregationSchema schema = state.getSchema();
    int blockEndRow = block.getFirstRow(partition + 1);
    if (block.getFirstRow(partition) == blockEndRow) {
      return false;
    }
    // A new pane means that an older one will soon be sealed, whose aggregation would delay its
    // result.
    if (segment.isEmpty()) {
      aggregateRows();
    }
    int row = schema.findAcceptedRow(block, block.getFirstRow(partition), blockEndRow);
    while (row < blockEndRow) {
      QueuedBatch batch = openBatch(segment);
      int maxEndRow = Math.min(blockEndRow, row + QueuedBatch.MAX_ROW_COUNT - batch.rowCount);
      int endRow = schema.findRejectedRow(block, row, maxEndRow);
      appendSlice(batch, block, row, endRow - row);
      row = schema.findAcceptedRow(block, endRow, blockEndRow);
    }
    if (isAggregationDue()) {
      aggregateRows();
    }
    return true;
  }

  /** Aggregates all buffered rows into their segments. */
  public void aggregateRows() {
    if (!batches.isEmpty()) {
      aggregator.aggregateBatches(batches, state.getDictionary());
      batches.clear();
      clearQueues();
    }
  }

  /** Aggregates the buffered rows of {@code segment} only. */
  public void aggregateRows(Segment segment) {
    List<QueuedBatch> selected =
        batches.stream().filter(batch -> batch.segment == segment).toList();
    if (selected.size() == batches.size()) {
      aggregateRows();
    } else if (!selected.isEmpty()) {
      aggregator.aggregateBatches(selected, state.getDictionary());
      batches.removeIf(batch -> batch.segment == segment);
    }
  }

  public void discardRows() {
    batches.clear();
    clearQueues();
  }

  public long getRetainedBytes() {
    return Arrays.stream(queues).mapToLong(ColumnQueue::getRetainedBytes).sum()
        + aggregator.getRetainedBytes();
  }

  /** Returns the last batch, or a new one if that cannot take a row of {@code segment}. */
  private QueuedBatch openBatch(Segment segment) {
    if (batches.isEmpty() || !canExtend(batches.getLast(), segment)) {
      batches.add(new QueuedBatch(segment, sliceCount, rowCount));
    }
    return batches.getLast();
  }

  private void appendSlice(QueuedBatch batch, Block block, int firstRow, int count) {
    for (ColumnQueue queue : queues) {
      queue.appendSlice(block, firstRow, count);
    }
    batch.endSlice = ++sliceCount;
    batch.rowCount += count;
    rowCount += count;
    batch.segment.countBufferedRows(count);
  }

  private boolean canExtend(QueuedBatch batch, Segment segment) {
    return batch.segment == segment
        && batch.endSlice == sliceCount
        && batch.rowCount < QueuedBatch.MAX_ROW_COUNT;
  }

  private void clearQueues() {
    for (ColumnQueue queue : queues) {
      queue.clearSlices();
    }
    sliceCount = 0;
    rowCount = 0;
  }

  private int countQueuedBytes() {
    int byteCount = 0;
    for (ColumnQueue queue : queues) {
      byteCount += queue.getByteCount();
    }
    return byteCount;
  }

  private boolean isAggregationDue() {
    int keyCount = computeStaggeredKeyCount();
    int byteCount = countQueuedBytes();
    if (byteCount >= limitBytes) {
      limitBytes = computeLimitBytes();
    }
    return byteCount >= limitBytes
        || (rowCount >= keyCount
            && byteCount + Integer.BYTES * rowCount >= TARGET_BYTES_PER_KEY * keyCount);
  }

  private int computeLimitBytes() {
    KeyDictionary dictionary = state.getDictionary();
    long measureBytes =
        (long) Long.BYTES * state.getSchema().getMeasureCount() * dictionary.getKeyCount();
    return Math.clamp(
        2 * (dictionary.getRetainedBytes() + measureBytes), MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
  }

  /** Partitions fill at the same rate, so their thresholds differ to keep their passes apart. */
  private int computeStaggeredKeyCount() {
    int limit =
        Math.clamp(
            state.getDictionary().getKeyCount(), MIN_BUFFERED_ROW_COUNT, MAX_BUFFERED_ROW_COUNT);
    return limit - limit / 2 * (partition * 7 % STAGGER_STEP_COUNT) / STAGGER_STEP_COUNT;
  }
}
