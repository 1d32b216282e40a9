package dev.ridethrough.worker.state.partial;

import dev.ridethrough.worker.state.measure.Accumulator;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import dev.ridethrough.worker.state.measure.MemberTable;
import dev.ridethrough.worker.state.segment.Snapshot;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Assembles a {@link Partial} from the groups and members that a reduction selects. */
public final class PartialBuilder {
  private final Snapshot snapshot;

  private final MemberTable table;
  final double[] scales;

  /** By group of the table, including the groups without members. */
  final MeasureColumn[] groupValues;

  PartialBuilder(Snapshot snapshot, ReductionOperator reduction) {
    this.snapshot = snapshot;
    AggregationSchema schema = snapshot.schema();
    table = snapshot.table();
    scales = new double[schema.getMeasureCount()];
    groupValues = MeasureColumn.createColumns(reduction.listGroupKinds(schema), table.groupCount());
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

  int[] listGroups(IntPredicate isPresent) {
    return IntStream.range(0, table.groupCount()).filter(isPresent).toArray();
  }

  Partial assemblePartial(int[] groups, int[] memberSlots, MeasureColumn[] memberValues) {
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
