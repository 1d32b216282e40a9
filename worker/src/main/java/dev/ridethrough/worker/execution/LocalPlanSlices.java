package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.LongColumn;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.memory.StepMemory;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs the plan of a {@link Reduction.LocalTable} on slices of a partition's rows, so that its
 * working memory follows the partition's size, whatever its grouping sets and calls. The slices
 * divide the values of the partition key, and so merge as partitions do.
 */
public final class LocalPlanSlices {
  /** The row numbers and hash slots of one row in one node. */
  private static final long NODE_ROW_BYTES = 64;

  private static final long EXPRESSION_BYTES = 24;

  /** A slice takes the larger of these two, if that is at most half of the available memory. */
  private static final long TARGET_SLICE_BYTES = 16 << 20;

  private static final long SLICE_BYTES_PER_INPUT_ROW = 128;
  private static final long MIN_SLICE_BYTES = 64 << 10;

  private LocalPlanSlices() {}

  /**
   * Returns the partial of one partition, or null if {@code memory} does not admit it.
   *
   * @param input the output of the plan's exchange for the partition's rows
   * @param keyIndex the column of {@code input} that holds the partition key
   */
  public static byte @Nullable [] computePartial(
      Reduction.LocalTable reduction,
      IntervalTable input,
      int keyIndex,
      ColumnType keyType,
      TimeRange window,
      StepMemory memory) {
    int rowCount = input.rowCount();
    long sliceBytes =
        Math.clamp(
            memory.getAvailableBytes() / 2,
            MIN_SLICE_BYTES,
            Math.max(TARGET_SLICE_BYTES, SLICE_BYTES_PER_INPUT_ROW * rowCount));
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
      // The encoding takes no more than the merger, and can reuse the memory of the slices.
      if (!memory.admitBytes(2 * merger.getRetainedBytes())) {
        return null;
      }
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
