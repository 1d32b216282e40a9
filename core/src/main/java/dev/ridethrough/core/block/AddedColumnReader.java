package dev.ridethrough.core.block;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Parses a batch so that a column that an update has added decides nothing about a row before that
 * update's boundary. An attempt at a batch then rejects the same rows before and after the update.
 */
public final class AddedColumnReader {
  private AddedColumnReader() {}

  /** For a request, whose retry must get the same answer even after its windows are final. */
  public static RowBatch readRows(JobPlan plan, Function<JobPlan, RowBatch> parser) {
    return readRows(plan, 0, parser);
  }

  /**
   * Returns the source columns of {@code plan}. It normally calls {@code parser} once.
   *
   * @param floorMillis earlier rows are late, so it does not matter whether they are invalid too
   */
  public static RowBatch readRows(
      JobPlan plan, long floorMillis, Function<JobPlan, RowBatch> parser) {
    RowBatch rows = parser.apply(plan);
    List<InputEpoch> epochs = plan.history().epochs();
    int index = 0;
    while (epochs.get(index).sourceColumnCount() < plan.source().columns().size()) {
      index++;
    }
    long boundaryMillis = epochs.get(index).fromMillis();
    if (index == 0 || !mayDifferBefore(rows, boundaryMillis, floorMillis)) {
      return rows;
    }
    JobPlan earlierPlan = plan.selectSourceColumns(epochs.get(index - 1).sourceColumnCount());
    int submittedCount = plan.getSubmittedColumnCount();
    // Usually no added column matters, which one more call shows for all updates at once.
    if (earlierPlan.source().columns().size() > submittedCount
        && parser
            .apply(plan.selectSourceColumns(submittedCount))
            .listRejections()
            .equals(rows.listRejections())) {
      return rows;
    }
    return combineRows(plan, readRows(earlierPlan, floorMillis, parser), rows, boundaryMillis);
  }

  /**
   * An invalid row has no known time. A valid row was invalid only if it lacked a column and had
   * the added one in its place.
   */
  private static boolean mayDifferBefore(RowBatch rows, long boundaryMillis, long floorMillis) {
    return (rows.getRejectedCount() > 0 && floorMillis < boundaryMillis)
        || (rows.computeEventTimeRange().minimum() < boundaryMillis
            && IntStream.range(0, rows.getColumnCount())
                .anyMatch(column -> rows.getColumn(column).hasNulls()));
  }

  private static RowBatch combineRows(
      JobPlan plan, RowBatch earlier, RowBatch later, long boundaryMillis) {
    List<Rejection> earlierRejections = earlier.listRejections();
    if (earlierRejections.equals(later.listRejections())) {
      return later;
    }
    IntPredicate isEarlier =
        row -> {
          RowBatch valid = earlier.isRejected(row) ? later : earlier;
          return !valid.isRejected(row) && valid.getEventTimeMillis(row) < boundaryMillis;
        };
    List<ColumnVector> columns = new ArrayList<>();
    for (Column column : plan.source().columns()) {
      ColumnVector vector = new ColumnVector(column.type(), later.getRowCount());
      for (int row = 0; row < later.getRowCount(); row++) {
        RowBatch origin = isEarlier.test(row) ? earlier : later;
        boolean hasValue = !origin.isRejected(row) && columns.size() < origin.getColumnCount();
        vector.appendValue(hasValue ? origin.getColumn(columns.size()).getValue(row) : null);
      }
      columns.add(vector);
    }
    RowBatch rows = new RowBatch(plan.source(), columns, later::getRowText);
    Stream.concat(
            earlierRejections.stream().filter(each -> isEarlier.test(each.index())),
            later.listRejections().stream().filter(each -> !isEarlier.test(each.index())))
        .forEach(each -> rows.rejectRow(each.index(), each.message()));
    rows.copyNotes(later);
    return rows;
  }
}
