package dev.ridethrough.core.operator;

import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Measure;
import java.util.List;

/** An aggregation's plan with the types of its columns. */
record AggregationSchema(
    int aggregationIndex,
    AggregationPlan plan,
    List<ColumnType> groupTypes,
    List<ColumnType> memberTypes,
    List<Measure.Kind> measureKinds,
    List<Integer> measureScales) {

  static AggregationSchema fromPlan(JobPlan job, int aggregationIndex) {
    AggregationPlan plan = job.aggregations().get(aggregationIndex);
    List<ColumnType> types = job.listLogColumns().stream().map(Column::type).toList();
    return new AggregationSchema(
        aggregationIndex,
        plan,
        plan.groupColumnIndexes().stream().map(types::get).toList(),
        plan.memberColumnIndexes().stream().map(types::get).toList(),
        plan.measures().stream().map(Measure::kind).toList(),
        plan.measures().stream().map(measure -> getScale(measure, types)).toList());
  }

  boolean hasMembers() {
    return !memberTypes.isEmpty();
  }

  int getMeasureCount() {
    return measureKinds.size();
  }

  boolean isAdditive(int measureIndex) {
    return Accumulator.isAdditive(measureKinds.get(measureIndex));
  }

  RowSet createGroupRows() {
    return new RowSet(groupTypes, false);
  }

  RowSet createMemberRows() {
    return new RowSet(memberTypes, true);
  }

  private static int getScale(Measure measure, List<ColumnType> types) {
    Integer column = measure.columnIndex();
    return column == null || measure.kind() == Measure.Kind.COUNT ? 0 : types.get(column).scale();
  }
}
