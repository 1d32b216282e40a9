package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.worker.execution.IntervalColumn;
import dev.ridethrough.worker.state.measure.Accumulator;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.segment.Snapshot;
import java.util.List;
import java.util.stream.Stream;

/**
 * The group values are the measures, and then for each measure the total of the partitions in which
 * it is negative. There are no members.
 */
record AllKeysOperator() implements ReductionOperator {
  @Override
  public List<Measure.Kind> listGroupKinds(AggregationSchema schema) {
    return Stream.concat(
            schema.measureKinds().stream(),
            schema.measureKinds().stream().map(_ -> Measure.Kind.SUM))
        .toList();
  }

  @Override
  public boolean allowsOmission() {
    return false;
  }

  @Override
  public boolean hasDisjointMembers() {
    return false;
  }

  @Override
  public boolean outputsMembers() {
    return false;
  }

  @Override
  public boolean allowsEarlyCompletion() {
    return true;
  }

  @Override
  public Partial createPartial(Snapshot snapshot) {
    PartialBuilder builder = new PartialBuilder(snapshot, this);
    MemberTable table = snapshot.table();
    int measureCount = snapshot.schema().getMeasureCount();
    // Without member columns, each slot is the group of the same number.
    for (int index = 0; index < measureCount; index++) {
      Accumulator values = table.measures()[index].getLower();
      builder.groupValues[index] = table.measures()[index];
      builder.scales[index] = PartialBuilder.sumMagnitudes(table, index);
      for (int slot = 0; slot < table.slotCount(); slot++) {
        if (values.estimateValue(slot) < 0) {
          builder.groupValues[measureCount + index].getLower().addSlot(slot, values, slot);
        }
      }
    }
    return builder.assemblePartial(
        table.presentSlots().listIndexes(), new int[0], new MeasureColumn[0]);
  }

  @Override
  public IntervalColumn createValueColumn(Partial completed, Expression.ColumnReference value) {
    return new PartialColumns.ValueColumn(completed.groupValues()[value.index()], value.type());
  }

  @Override
  public List<Measure.Kind> listMemberKinds(AggregationSchema schema) {
    return List.of();
  }

  @Override
  public Partial completePartial(Partial merged) {
    return merged;
  }

  @Override
  public IntervalColumn createUnlistedBounds(
      Partial completed, List<Expression.ColumnReference> values) {
    return IntervalColumn.NULLS;
  }
}
