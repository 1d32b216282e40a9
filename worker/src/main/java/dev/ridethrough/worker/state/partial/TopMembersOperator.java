package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.execution.IntervalColumn;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.measure.Accumulator;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.measure.TopSelection;
import dev.ridethrough.worker.state.segment.Snapshot;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.List;

/**
 * The members have their measures. The group value is the best optimistic bound of the unlisted
 * members, or NULL if exact values exclude them all.
 *
 * @param partitionLocal whether one partition has a member's whole value, so that a partial lists
 *     only each group's first members. Otherwise it lists all, and only a shard or the root
 *     selects.
 */
record TopMembersOperator(Reduction.TopMembers ranking, boolean partitionLocal)
    implements ReductionOperator {
  private static final int UNLISTED_BOUND = 0;

  @Override
  public List<Measure.Kind> listGroupKinds(AggregationSchema schema) {
    return listBoundKinds();
  }

  @Override
  public List<Measure.Kind> listMemberKinds(AggregationSchema schema) {
    return schema.measureKinds();
  }

  @Override
  public boolean allowsOmission() {
    return partitionLocal;
  }

  @Override
  public boolean hasDisjointMembers() {
    return partitionLocal;
  }

  @Override
  public boolean outputsMembers() {
    return true;
  }

  @Override
  public boolean allowsEarlyCompletion() {
    return partitionLocal;
  }

  @Override
  public Partial createPartial(Snapshot snapshot) {
    PartialBuilder builder = new PartialBuilder(snapshot, this);
    MemberTable table = snapshot.table();
    if (!partitionLocal) {
      int[] slotCounts = snapshot.countSlots();
      int[] slots = table.presentSlots().listIndexes();
      return builder.assemblePartial(
          builder.listGroups(group -> slotCounts[group] > 0),
          slots,
          MeasureColumn.selectSlots(table.measures(), slots));
    }
    TopSelection selection = new TopSelection(table, ranking);
    int[] slots = selection.getSlots();
    int[] groups = builder.listGroups(group -> selection.getSize(group) > 0);
    builder.scales[ranking.measureIndex()] =
        PartialBuilder.computeScale(selection.estimateFirstScores());
    addUnlistedBounds(table, slots, builder.groupValues[UNLISTED_BOUND].getLower());
    snapshot.tracker().concludeTrials(ranking, table, slots);
    return builder.assemblePartial(
        groups, slots, MeasureColumn.selectSlots(table.measures(), slots));
  }

  @Override
  public Partial completePartial(Partial merged) {
    RowSet memberKeys = merged.members();
    int groupCount = merged.groups().getRowCount();
    MemberTable table = merged.createMemberTable();
    int[] slots = new TopSelection(table, ranking).sortSlots();
    // A partition-local member that is unlisted stays so after more partials, so its bound is kept.
    MeasureColumn[] bounds =
        partitionLocal
            ? merged.groupValues()
            : MeasureColumn.selectSlots(
                merged.groupValues(), IntMapping.createIdentity(groupCount));
    addUnlistedBounds(table, slots, bounds[UNLISTED_BOUND].getLower());
    return new Partial(
        merged.scales(),
        merged.groups(),
        bounds,
        memberKeys.selectRows(slots),
        MeasureColumn.selectSlots(merged.memberValues(), slots));
  }

  @Override
  public IntervalColumn createValueColumn(Partial completed, Expression.ColumnReference value) {
    return new PartialColumns.ValueColumn(completed.memberValues()[value.index()], value.type());
  }

  @Override
  public IntervalColumn createUnlistedBounds(
      Partial completed, List<Expression.ColumnReference> values) {
    ColumnType type =
        values.stream()
            .filter(value -> value.index() == ranking.measureIndex())
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "values=%s lacks the measure of %s".formatted(values, ranking)))
            .type();
    Accumulator bounds = completed.groupValues()[UNLISTED_BOUND].getLower();
    IntervalColumn boundsByGroup =
        group ->
            bounds.isNull(group)
                ? null
                : type.kind() == ColumnType.Kind.DOUBLE
                    ? bounds.decodeValue(group, type)
                    : bounds.getDecimal(group, type.scale());
    return boundsByGroup.selectRows(completed.members().getGroupIds());
  }

  private List<Measure.Kind> listBoundKinds() {
    return List.of(ranking.descending() ? Measure.Kind.MAX : Measure.Kind.MIN);
  }

  /** Adds the optimistic bound of each member that is not selected to its group's bound. */
  private void addUnlistedBounds(MemberTable table, int[] selectedSlots, Accumulator bounds) {
    MeasureColumn measure = table.measures()[ranking.measureIndex()];
    if (measure.isExact()) {
      return;
    }
    Accumulator values = measure.getOptimistic(ranking.descending());
    BitVector unlistedSlots = new BitVector();
    unlistedSlots.addAll(values.getNonNullSlots());
    for (int slot : selectedSlots) {
      unlistedSlots.clearBit(slot);
    }
    int[] slots =
        values.hasCarries()
            ? unlistedSlots.listIndexes()
            : table.listRunningMaxima(
                unlistedSlots, values.getLows(), ranking.descending() ? 0 : -1);
    bounds.addSlots(IntMapping.selectValues(table.groupOfSlot(), slots), values, slots);
  }
}
