package dev.ridethrough.worker.state.measure;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.MeasureAccuracy;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.List;
import java.util.Objects;

/** An aggregation's plan with the types of its columns. */
public record AggregationSchema(
    int aggregationIndex,
    AggregationPlan plan,
    List<ColumnType> groupTypes,
    List<ColumnType> memberTypes,
    List<Measure.Kind> measureKinds,
    List<ColumnType> measureTypes) {

  public static AggregationSchema fromPlan(JobPlan job, int aggregationIndex) {
    AggregationPlan plan = job.aggregations().get(aggregationIndex);
    List<ColumnType> types = job.listLogColumns().stream().map(Column::type).toList();
    return new AggregationSchema(
        aggregationIndex,
        plan,
        plan.groupColumnIndexes().stream().map(types::get).toList(),
        plan.memberColumnIndexes().stream().map(types::get).toList(),
        plan.measures().stream().map(Measure::kind).toList(),
        plan.measures().stream().map(measure -> getMeasureType(measure, types)).toList());
  }

  public boolean hasMembers() {
    return !memberTypes.isEmpty();
  }

  public int getMeasureCount() {
    return measureKinds.size();
  }

  public boolean isAdditive(int measureIndex) {
    return getFunction(measureIndex).getCombiner() == AggregateFunction.Combiner.ADD;
  }

  public AggregateFunction getFunction(int measureIndex) {
    return AggregateFunction.fromKind(measureKinds.get(measureIndex));
  }

  /**
   * A result gives bounds only for a number, so a measure of another type is never rounded. Nor is
   * a DOUBLE, whose stored form is not proportional to its value.
   */
  public boolean allowsRounding(int measureIndex) {
    return plan.accuracies().get(measureIndex) == MeasureAccuracy.BOUNDED
        && measureTypes.get(measureIndex).holdsNumbers()
        && measureTypes.get(measureIndex).kind() != ColumnType.Kind.DOUBLE;
  }

  /** Returns the first row in {@code [fromRow, toRow)} that passes the filter, or {@code toRow}. */
  public int findAcceptedRow(Block block, int fromRow, int toRow) {
    return plan.filterColumnIndex() == null ? fromRow : findRow(block, fromRow, toRow, true);
  }

  /** Returns the first row in {@code [fromRow, toRow)} that fails the filter, or {@code toRow}. */
  public int findRejectedRow(Block block, int fromRow, int toRow) {
    return plan.filterColumnIndex() == null ? toRow : findRow(block, fromRow, toRow, false);
  }

  public RowSet createGroupRows() {
    return new RowSet(groupTypes, false);
  }

  public RowSet createMemberRows() {
    return new RowSet(memberTypes, true);
  }

  private int findRow(Block block, int fromRow, int toRow, boolean accepted) {
    int column = Objects.requireNonNull(plan.filterColumnIndex());
    int row = fromRow;
    while (row < toRow
        && (!block.isNull(column, row) && block.getLong(column, row) != 0) != accepted) {
      row++;
    }
    return row;
  }

  private static ColumnType getMeasureType(Measure measure, List<ColumnType> types) {
    Integer column = measure.columnIndex();
    return AggregateFunction.fromKind(measure.kind())
        .getResultType(column == null ? null : types.get(column));
  }
}
