package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.worker.execution.IntervalColumn;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.measure.Accumulator;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.segment.Snapshot;
import java.util.Arrays;
import java.util.List;

/**
 * The group value is the number of members to add to the listed ones. The members are listed unless
 * the count is {@code partitionLocal}, or the partial is completed.
 */
record DistinctCountOperator(boolean partitionLocal) implements ReductionOperator {
  private static final int UNLISTED_COUNT = 0;

  @Override
  public List<Measure.Kind> listGroupKinds(AggregationSchema schema) {
    return List.of(Measure.Kind.SUM);
  }

  @Override
  public boolean allowsOmission() {
    return true;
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
    return partitionLocal;
  }

  @Override
  public Partial createPartial(Snapshot snapshot) {
    PartialBuilder builder = new PartialBuilder(snapshot, this);
    MemberTable table = snapshot.table();
    int[] slotCounts = snapshot.countSlots();
    int[] counts = table.subtractNullMembers(slotCounts);
    int[] groups = builder.listGroups(group -> slotCounts[group] > 0);
    for (int group : groups) {
      int unlistedCount = partitionLocal ? counts[group] : 0;
      builder.groupValues[UNLISTED_COUNT].getLower().addValue(group, unlistedCount);
    }
    int[] slots = partitionLocal ? new int[0] : table.presentSlots().listIndexes();
    if (table.memberKeys().getColumn(0).hasNulls()) {
      slots = Arrays.stream(slots).filter(slot -> !table.isNullMember(slot)).toArray();
    }
    return builder.assemblePartial(groups, slots, new MeasureColumn[0]);
  }

  @Override
  public IntervalColumn createValueColumn(Partial completed, Expression.ColumnReference value) {
    // Every backup lists every key, so the count is exact.
    Accumulator counts = completed.groupValues()[UNLISTED_COUNT].getLower();
    return row -> counts.getDecimal(row, 0);
  }

  @Override
  public List<Measure.Kind> listMemberKinds(AggregationSchema schema) {
    return List.of();
  }

  @Override
  public Partial completePartial(Partial merged) {
    if (partitionLocal) {
      return merged;
    }
    int[] listedCounts = new int[merged.groups().getRowCount()];
    for (int row = 0; row < merged.members().getRowCount(); row++) {
      listedCounts[merged.members().getGroupIds()[row]]++;
    }
    MeasureColumn[] counts =
        MeasureColumn.selectSlots(
            merged.groupValues(), IntMapping.createIdentity(listedCounts.length));
    for (int group = 0; group < listedCounts.length; group++) {
      counts[UNLISTED_COUNT].getLower().addValue(group, listedCounts[group]);
    }
    return new Partial(
        merged.scales(),
        merged.groups(),
        counts,
        merged.members().selectRows(new int[0]),
        merged.memberValues());
  }

  @Override
  public IntervalColumn createUnlistedBounds(
      Partial completed, List<Expression.ColumnReference> values) {
    return IntervalColumn.NULLS;
  }
}
