package dev.ridethrough.core.block;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.JobPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The rows {@code [fromRow, toRow)} of a batch. */
public record RowSlice(RowBatch batch, int fromRow, int toRow) {
  public int getRowCount() {
    return toRow - fromRow;
  }

  /**
   * Copies the slices, which have the derived columns too, into one batch. See {@link RowBatch}.
   */
  public static RowBatch concatenateSlices(
      JobPlan plan, List<RowSlice> slices, @Nullable IntFunction<String> originalText) {
    int rowCount = slices.stream().mapToInt(RowSlice::getRowCount).sum();
    List<ColumnVector> columns = new ArrayList<>();
    for (Column column : plan.listBatchColumns()) {
      ColumnVector vector = new ColumnVector(column.type(), rowCount);
      for (RowSlice slice : slices) {
        vector.appendRows(slice.batch.getColumn(columns.size()), slice.fromRow, slice.toRow);
      }
      columns.add(vector);
    }
    RowBatch result = new RowBatch(plan.source(), columns, originalText);
    int firstRow = 0;
    for (RowSlice slice : slices) {
      slice.batch.copyRejections(slice.fromRow, slice.toRow, result, firstRow);
      firstRow += slice.getRowCount();
    }
    return result;
  }
}
