package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.array.IntMapping;
import dev.ridethrough.worker.state.measure.Accumulator;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.measure.TopSelection;
import dev.ridethrough.worker.state.segment.Snapshot;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Reduces one partition's snapshot to a {@link Partial}. */
public final class PartialBuilder {
  private final Snapshot snapshot;
  private final AggregationSchema schema;
  private final MemberTable table;
  private final double[] scales;

  /** By group of the table, including the groups without members. */
  private final MeasureColumn[] groupValues;

  private PartialBuilder(Snapshot snapshot, Reduction reduction) {
    this.snapshot = snapshot;
    schema = snapshot.schema();
    table = snapshot.table();
    scales = new double[schema.getMeasureCount()];
    groupValues =
        MeasureColumn.createColumns(Partial.listGroupKinds(schema, reduction), table.groupCount());
  }

  public static Partial buildPartial(Snapshot snapshot, Reduction reduction) {
    PartialBuilder builder = new PartialBuilder(snapshot, reduction);
    return switch (reduction) {
      case Reduction.AllKeys _ -> builder.reduceAllKeys();
      case Reduction.DistinctCount count -> builder.reduceDistinctCount(count);
      case Reduction.TopMembers ranking -> builder.reduceTopMembers(ranking);
      case Reduction.MergedTopMembers _ -> builder.listAllMembers();
    };
  }

  /** Adds the optimistic bound of each member that is not selected to its group's bound. */
  static void addUnlistedBounds(
      MemberTable table, Reduction.TopMembers ranking, int[] selectedSlots, Accumulator bounds) {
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

  /** Returns the sum of the magnitudes of a measure's lower bounds. */
  public static double sumMagnitudes(MemberTable table, int measureIndex) {
    Accumulator values = table.measures()[measureIndex].getLower();
    double sum = 0;
    for (int slot = 0; slot < table.slotCount(); slot++) {
      sum += Math.abs(values.estimateValue(slot));
    }
    return sum;
  }

  private Partial reduceAllKeys() {
    // Without member columns, each slot is the group of the same number.
    for (int index = 0; index < scales.length; index++) {
      Accumulator values = table.measures()[index].getLower();
      groupValues[index] = table.measures()[index];
      scales[index] = sumMagnitudes(table, index);
      for (int slot = 0; slot < table.slotCount(); slot++) {
        if (values.estimateValue(slot) < 0) {
          groupValues[scales.length + index].getLower().addSlot(slot, values, slot);
        }
      }
    }
    return assemblePartial(table.presentSlots().listIndexes(), new int[0], new MeasureColumn[0]);
  }

  private Partial reduceDistinctCount(Reduction.DistinctCount reduction) {
    int[] slotCounts = snapshot.countSlots();
    int[] counts = table.subtractNullMembers(slotCounts);
    int[] groups = listGroups(group -> slotCounts[group] > 0);
    for (int group : groups) {
      int unlistedCount = reduction.partitionLocal() ? counts[group] : 0;
      groupValues[Partial.UNLISTED_COUNT].getLower().addValue(group, unlistedCount);
    }
    int[] slots = reduction.partitionLocal() ? new int[0] : table.presentSlots().listIndexes();
    if (table.memberKeys().getColumn(0).hasNulls()) {
      slots = Arrays.stream(slots).filter(slot -> !table.isNullMember(slot)).toArray();
    }
    return assemblePartial(groups, slots, new MeasureColumn[0]);
  }

  private Partial reduceTopMembers(Reduction.TopMembers ranking) {
    TopSelection selection = new TopSelection(table, ranking);
    int[] slots = selection.getSlots();
    int[] groups = listGroups(group -> selection.getSize(group) > 0);
    scales[ranking.measureIndex()] = computeScale(selection.estimateFirstScores());
    Accumulator bounds = groupValues[Partial.UNLISTED_BOUND].getLower();
    addUnlistedBounds(table, ranking, slots, bounds);
    snapshot.tracker().concludeTrials(ranking, table, slots);
    return assemblePartial(groups, slots, MeasureColumn.selectSlots(table.measures(), slots));
  }

  private Partial listAllMembers() {
    int[] slotCounts = snapshot.countSlots();
    int[] slots = table.presentSlots().listIndexes();
    return assemblePartial(
        listGroups(group -> slotCounts[group] > 0),
        slots,
        MeasureColumn.selectSlots(table.measures(), slots));
  }

  private int[] listGroups(IntPredicate isPresent) {
    return IntStream.range(0, table.groupCount()).filter(isPresent).toArray();
  }

  private Partial assemblePartial(int[] groups, int[] memberSlots, MeasureColumn[] memberValues) {
    int[] groupRows = new int[table.groupCount()];
    for (int row = 0; row < groups.length; row++) {
      groupRows[groups[row]] = row;
    }
    RowSet members = table.memberKeys().selectRows(table.listKeyIds(memberSlots));
    for (int row = 0; row < memberSlots.length; row++) {
      members.getGroupIds()[row] = groupRows[table.groupOfSlot()[memberSlots[row]]];
    }
    return new Partial(
        scales,
        snapshot.selectGroupKeys(groups),
        MeasureColumn.selectSlots(groupValues, groups),
        members,
        memberValues);
  }

  /** Returns the median of the positive scores, a scale that a few hot keys do not move, or 0. */
  public static double computeScale(double[] firstScores) {
    double[] sorted = firstScores.clone();
    Arrays.sort(sorted);
    int firstPositive = 0;
    while (firstPositive < sorted.length && sorted[firstPositive] <= 0) {
      firstPositive++;
    }
    return firstPositive == sorted.length ? 0 : sorted[(firstPositive + sorted.length) / 2];
  }
}
