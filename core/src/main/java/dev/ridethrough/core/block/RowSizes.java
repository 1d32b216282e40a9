package dev.ridethrough.core.block;

import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PartitionLayout;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Upper bounds on the encoded size of a batch's rows, with the columns of one epoch. */
final class RowSizes {
  /** A packed value or text offset, and a null flag. */
  private static final int MAX_CELL_BYTES = Long.BYTES + 1;

  private final RowBatch batch;
  private final List<ColumnVector> columns;
  private final ColumnVector[] textColumns;
  private final int maxPayloadBytes;
  private final int maxValidRowBytes;
  private final long maxRowBytes;

  /** {@code layout} is that of the blocks, which for late rows may be newer than their epoch. */
  RowSizes(JobPlan plan, InputEpoch epoch, PartitionLayout layout, RowBatch batch) {
    this.batch = batch;
    int columnCount = plan.getSubmittedColumnCount() + epoch.derivedColumnCount();
    columns =
        IntStream.range(0, columnCount)
            .map(plan::getBatchColumnIndex)
            .mapToObj(batch::getColumn)
            .toList();
    textColumns = columns.stream().filter(ColumnVector::isText).toArray(ColumnVector[]::new);
    maxPayloadBytes =
        Log.MAX_RECORD_BYTES
            - BlockWriter.computeMaxHeaderBytes(columnCount, layout.partitionCount());
    maxValidRowBytes =
        Log.MAX_RECORD_BYTES
            - BlockWriter.computeMaxHeaderBytes(
                columnCount, epoch.findLayout(plan).partitionCount());
    maxRowBytes =
        (long) columnCount * MAX_CELL_BYTES
            + Arrays.stream(textColumns).mapToLong(ColumnVector::getMaxTextLength).sum();
  }

  List<ColumnVector> listColumns() {
    return columns;
  }

  long getMaxRowBytes() {
    return maxRowBytes;
  }

  /** Returns the index after the last of {@code rows} from {@code startIndex} on in one block. */
  int findPartEnd(int[] rows, int startIndex, int endIndex) {
    int fittingCount = (int) (maxPayloadBytes / maxRowBytes);
    if (textColumns.length == 0 || endIndex - startIndex <= fittingCount) {
      return Math.min(endIndex, startIndex + fittingCount);
    }
    long payloadBytes = 0;
    for (int index = startIndex; index < endIndex; index++) {
      payloadBytes += computeMaxRowBytes(rows[index]);
      if (payloadBytes > maxPayloadBytes) {
        // A block of one row has the header of one partition.
        return Math.max(index, startIndex + 1);
      }
    }
    return endIndex;
  }

  void rejectOversizedRows(ValueRange times) {
    if (maxRowBytes <= maxValidRowBytes) {
      return;
    }
    for (int row = 0; row < batch.getRowCount(); row++) {
      if (computeMaxRowBytes(row) > maxValidRowBytes
          && times.containsValue(batch.getEventTimeMillis(row))) {
        batch.rejectRowByPlan(
            row, "the record's values exceed %d bytes".formatted(maxValidRowBytes));
      }
    }
  }

  private long computeMaxRowBytes(int row) {
    long byteCount = (long) columns.size() * MAX_CELL_BYTES;
    for (ColumnVector column : textColumns) {
      byteCount += column.getTextLength(row);
    }
    return byteCount;
  }
}
