package dev.ridethrough.core.operator;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.plan.Measure;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Unpacks up to a few thousand rows of one segment, looks up their keys and adds them. */
final class BatchAggregator {
  private final AggregationSchema schema;
  private final int[] groupColumns;
  private final int[] memberColumns;
  private final Measure[] measures;
  private final RowSet groupRows;
  private final RowSet memberRows;
  private final LongVector[] inputs;
  private int[] keyIds = IntArrays.EMPTY_ARRAY;

  BatchAggregator(AggregationSchema schema) {
    this.schema = schema;
    groupColumns = new IntArrayList(schema.plan().groupColumnIndexes()).toIntArray();
    memberColumns = new IntArrayList(schema.plan().memberColumnIndexes()).toIntArray();
    measures = schema.plan().measures().toArray(Measure[]::new);
    groupRows = schema.createGroupRows();
    memberRows = schema.createMemberRows();
    inputs = new LongVector[measures.length];
    Arrays.setAll(inputs, _ -> new LongVector());
  }

  int getRowCount() {
    return groupRows.getRowCount();
  }

  /** Unpacks the rows of a {@code RowQueue} slice that pass the filter. */
  void appendSlice(Block slice) {
    int runStart = slice.getFirstRow(0);
    int endRow = slice.getRowCount();
    if (schema.plan().filterColumnIndex() != null) {
      for (int row = runStart; row < endRow; row++) {
        if (!schema.acceptsRow(slice, row)) {
          appendRows(slice, runStart, row - runStart);
          runStart = row + 1;
        }
      }
    }
    appendRows(slice, runStart, endRow - runStart);
  }

  /** Moves the unpacked rows to {@code segment}. */
  void foldRows(KeyDictionary dictionary, Segment segment, Prefetcher prefetcher) {
    keyIds = Capacity.ensureLength(keyIds, getRowCount());
    dictionary.resolveKeys(groupRows, memberRows, keyIds);
    segment.foldRows(keyIds, inputs, getRowCount(), prefetcher);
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
        + (long) Integer.BYTES * keyIds.length;
  }

  private void appendRows(Block block, int firstRow, int count) {
    if (count == 0) {
      return;
    }
    int targetRow = getRowCount();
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
