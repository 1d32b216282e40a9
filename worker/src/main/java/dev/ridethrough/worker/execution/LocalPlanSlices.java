package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.time.TimeRange;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Objects;

/**
 * Runs the plan of a {@link Reduction.LocalTable} on slices of a partition's rows, so that its
 * working memory follows the partition's size, whatever its grouping sets and calls. The slices
 * divide the values of the partition key, and so merge as partitions do.
 */
public final class LocalPlanSlices {
  /** The row numbers and hash slots of one row in one node. */
  private static final long NODE_ROW_BYTES = 64;

  private static final long EXPRESSION_BYTES = 24;

  /** The room beside the pool, and for each row the share of the job's reserve for a step. */
  private static final long MIN_SLICE_BYTES = 16 << 20;

  private static final long SLICE_BYTES_PER_INPUT_ROW = 128;

  private LocalPlanSlices() {}

  /**
   * Returns the partial of one partition.
   *
   * @param input the output of the plan's exchange for the partition's rows
   * @param keyIndex the column of {@code input} that holds the partition key
   */
  public static byte[] computePartial(
      Reduction.LocalTable reduction,
      IntervalTable input,
      int keyIndex,
      ColumnType keyType,
      TimeRange window) {
    int rowCount = input.rowCount();
    double sliceBytes = Math.max(MIN_SLICE_BYTES, SLICE_BYTES_PER_INPUT_ROW * rowCount);
    int sliceCount =
        (int)
            Math.min(
                rowCount, Math.ceil(rowCount * estimateRowBytes(reduction.plan()) / sliceBytes));
    if (sliceCount <= 1) {
      return LocalTableMerger.computePartial(reduction, input, window);
    }
    RowGroups slices = assignSlices(input.columns().get(keyIndex), keyType, rowCount, sliceCount);
    int[] rows = slices.sortRows();
    int[] starts = slices.listGroupStarts();
    LocalTableMerger merger = new LocalTableMerger(reduction);
    for (int slice = 0; slice < sliceCount; slice++) {
      IntervalTable sliceRows =
          input.keepRows(Arrays.copyOfRange(rows, starts[slice], starts[slice + 1]));
      merger.addPartial(LocalTableMerger.computePartial(reduction, sliceRows, window));
    }
    return merger.encodePartial();
  }

  /** Returns the working memory for one input row if no node drops or combines rows. */
  private static double estimateRowBytes(PlanNode plan) {
    double rowsPerInputRow = 1;
    double byteCount = 0;
    // The plan is a chain, and the list starts at its input.
    for (PlanNode node : plan.listNodes(PlanNode.class)) {
      if (node instanceof PlanNode.Aggregate aggregate) {
        rowsPerInputRow *= aggregate.groupingSets().size();
      }
      if (node instanceof PlanNode.Aggregate || node instanceof PlanNode.TopN) {
        byteCount +=
            rowsPerInputRow * (NODE_ROW_BYTES + EXPRESSION_BYTES * node.listExpressions().size());
      }
    }
    return byteCount;
  }

  private static RowGroups assignSlices(
      IntervalColumn keys, ColumnType type, int rowCount, int sliceCount) {
    LongColumn longs =
        type.kind() == ColumnType.Kind.VARCHAR ? null : keys.readLongs(rowCount, type);
    int[] sliceOfRow = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      long key =
          longs == null
              ? Objects.hashCode(keys.getValue(row))
              : longs.nullRows().get(row) ? 0 : longs.values()[row];
      sliceOfRow[row] = Math.floorMod(HashCommon.murmurHash3(key), sliceCount);
    }
    return new RowGroups(sliceOfRow, sliceCount);
  }
}
