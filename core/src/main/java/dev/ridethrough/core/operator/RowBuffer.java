package dev.ridethrough.core.operator;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.plan.Measure;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Collects the rows of many blocks, for any segments of one state, and folds them in one batch. A
 * block has too few rows of one partition to overlap cache misses. Rows are copied, so the buffer
 * keeps no block alive.
 */
final class RowBuffer {
  private static final int MIN_FOLD_ROW_COUNT = 512;
  private static final int MAX_FOLD_ROW_COUNT = 16_384;
  private static final int MAX_TEXT_BYTES = 1 << 20;

  private final AggregationState state;
  private final AggregationSchema schema;
  private final int[] groupColumns;
  private final int[] memberColumns;
  private final Measure[] measures;
  private final RowSet groupRows;
  private final RowSet memberRows;
  private final LongVector[] inputs;

  /** The rows from the previous run's end up to {@code runEnds[i]} belong to segment {@code i}. */
  private final List<Segment> runSegments = new ArrayList<>();

  private final IntArrayList runEnds = new IntArrayList();
  private int[] keyIds = IntArrays.EMPTY_ARRAY;
  private int[] hashes = IntArrays.EMPTY_ARRAY;

  RowBuffer(AggregationState state) {
    this.state = state;
    schema = state.getSchema();
    groupColumns = new IntArrayList(schema.plan().groupColumnIndexes()).toIntArray();
    memberColumns = new IntArrayList(schema.plan().memberColumnIndexes()).toIntArray();
    measures = schema.plan().measures().toArray(Measure[]::new);
    groupRows = schema.createGroupRows();
    memberRows = schema.createMemberRows();
    inputs = new LongVector[measures.length];
    Arrays.setAll(inputs, _ -> new LongVector());
  }

  /** Adds the partition's rows that pass the filter, and returns whether there were any. */
  boolean addRows(Segment segment, Block block, int partition) {
    int previousRowCount = groupRows.getRowCount();
    int firstRow = block.getFirstRow(partition);
    appendFilteredRows(block, firstRow, firstRow + block.getRowCount(partition));
    int rowCount = groupRows.getRowCount();
    if (rowCount == previousRowCount) {
      return false;
    }
    if (!runSegments.isEmpty() && runSegments.getLast() == segment) {
      runEnds.set(runEnds.size() - 1, rowCount);
    } else {
      runSegments.add(segment);
      runEnds.add(rowCount);
    }
    int keyCount = state.getDictionary().getKeyCount();
    if (rowCount >= Math.clamp(keyCount, MIN_FOLD_ROW_COUNT, MAX_FOLD_ROW_COUNT)
        || groupRows.countTextBytes() + memberRows.countTextBytes() > MAX_TEXT_BYTES) {
      foldRows();
    }
    return true;
  }

  /** Folds the buffered rows into their segments. */
  void foldRows() {
    if (runSegments.isEmpty()) {
      return;
    }
    keyIds = Capacity.ensureLength(keyIds, groupRows.getRowCount());
    hashes = Capacity.ensureLength(hashes, groupRows.getRowCount());
    state.getDictionary().resolveKeys(groupRows, memberRows, keyIds, hashes);
    int fromRow = 0;
    for (int run = 0; run < runSegments.size(); run++) {
      runSegments.get(run).foldRows(keyIds, inputs, fromRow, runEnds.getInt(run));
      fromRow = runEnds.getInt(run);
    }
    runSegments.clear();
    runEnds.clear();
    groupRows.clearRows();
    memberRows.clearRows();
    for (LongVector input : inputs) {
      input.clearNulls();
    }
  }

  long getRetainedBytes() {
    return groupRows.getRetainedBytes()
        + memberRows.getRetainedBytes()
        + Arrays.stream(inputs).mapToLong(LongVector::getRetainedBytes).sum()
        + (long) Integer.BYTES * (keyIds.length + hashes.length);
  }

  private void appendFilteredRows(Block block, int firstRow, int endRow) {
    Integer filterColumn = schema.plan().filterColumnIndex();
    int runStart = firstRow;
    if (filterColumn != null) {
      for (int row = firstRow; row < endRow; row++) {
        if (block.isNull(filterColumn, row) || block.getLong(filterColumn, row) == 0) {
          appendRows(block, runStart, row - runStart);
          runStart = row + 1;
        }
      }
    }
    appendRows(block, runStart, endRow - runStart);
  }

  private void appendRows(Block block, int firstRow, int count) {
    if (count == 0) {
      return;
    }
    int targetRow = groupRows.getRowCount();
    groupRows.appendBlockRows(block, groupColumns, firstRow, count);
    if (schema.hasMembers()) {
      memberRows.appendBlockRows(block, memberColumns, firstRow, count);
    }
    for (int index = 0; index < measures.length; index++) {
      Integer column = measures[index].columnIndex();
      if (column == null || measures[index].kind() == Measure.Kind.COUNT) {
        inputs[index].appendCounts(block, column, firstRow, count, targetRow);
      } else {
        inputs[index].appendBlockRows(block, column, firstRow, count, targetRow);
      }
    }
  }
}
