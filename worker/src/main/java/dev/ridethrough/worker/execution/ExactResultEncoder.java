package dev.ridethrough.worker.execution;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.result.codec.EncodedGroups;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes an exact result from its columns, without objects for each row. See {@code
 * journal/large-results.md}.
 */
final class ExactResultEncoder {
  private static final int EXPECTED_VALUE_BYTES = 8;

  private ExactResultEncoder() {}

  /**
   * Returns null if a row or a value needs {@link RowBuilder}.
   *
   * @param hasOrderedRows whether the rows of each group are in their served order
   */
  static @Nullable EncodedGroups encodeGroups(
      QueryPlan query, IntervalTable table, boolean hasOrderedRows) {
    if (table.uncertainRows().countBits() > 0) {
      return null;
    }
    List<Expression> expressions = query.root().listExpressions();
    List<ServedColumn> columns = new ArrayList<>();
    for (IntervalColumn column : table.columns()) {
      // A column beyond the expressions is the rank.
      ColumnType type =
          columns.size() < expressions.size()
              ? expressions.get(columns.size()).type()
              : ColumnType.of(ColumnType.Kind.BIGINT);
      ServedColumn served = ServedColumn.readColumn(column, type, table.rowCount());
      if (served == null) {
        return null;
      }
      columns.add(served);
    }
    int keyCount = query.resultSchema().keyColumns().size();
    KeyOrder order = KeyOrder.sortRows(columns.subList(0, keyCount), table.rowCount());
    int groupCount = order.groupStarts().cardinality();
    if (groupCount < table.rowCount() && !hasOrderedRows) {
      return null;
    }
    ServedColumn[] sorted =
        columns.stream()
            .limit(keyCount + query.resultSchema().rowColumns().size())
            .map(column -> column.selectRows(order.rows()))
            .toArray(ServedColumn[]::new);
    return writeGroups(sorted, keyCount, order);
  }

  private static EncodedGroups writeGroups(ServedColumn[] columns, int keyCount, KeyOrder order) {
    int rowCount = order.rows().length;
    EncodedGroups.Writer writer =
        new EncodedGroups.Writer(
            order.groupStarts().cardinality(),
            (int) Math.min(1 << 30, (long) EXPECTED_VALUE_BYTES * columns.length * rowCount));
    for (int startRow = 0; startRow < rowCount; ) {
      startRow = writeGroup(writer, columns, keyCount, order, startRow);
    }
    return writer.finishGroups();
  }

  /**
   * Returns the next group's first row. A method that runs for each group is compiled after one
   * result, whereas a loop that runs once a window stays in slower code for many.
   */
  private static int writeGroup(
      EncodedGroups.Writer writer,
      ServedColumn[] columns,
      int keyCount,
      KeyOrder order,
      int startRow) {
    int nextStart = order.groupStarts().nextSetBit(startRow + 1);
    int endRow = nextStart < 0 ? order.rows().length : nextStart;
    writeValues(writer, columns, 0, keyCount, startRow);
    writer.finishKey(endRow - startRow);
    for (int row = startRow; row < endRow; row++) {
      writeValues(writer, columns, keyCount, columns.length, row);
      writer.finishRow();
    }
    return endRow;
  }

  private static void writeValues(
      EncodedGroups.Writer writer, ServedColumn[] columns, int fromIndex, int toIndex, int row) {
    writer.startValues(toIndex - fromIndex);
    for (int index = fromIndex; index < toIndex; index++) {
      columns[index].writeValue(writer, row);
    }
  }
}
