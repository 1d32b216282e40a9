package dev.ridethrough.worker.state.partial;

import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.result.Interval;
import dev.ridethrough.core.result.ReducedTable;
import dev.ridethrough.worker.state.measure.Accumulator;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import dev.ridethrough.worker.state.measure.MeasureColumn;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts a fully merged {@link Partial} to a {@link ReducedTable}. */
final class TableBuilder {
  private final Partial partial;
  private final int[] selectedMeasures;
  private final List<ReducedTable.Row> rows = new ArrayList<>();
  private final Map<List<@Nullable Object>, BigInteger> unlistedBounds = new LinkedHashMap<>();

  private TableBuilder(Partial partial, int[] selectedMeasures) {
    this.selectedMeasures = selectedMeasures;
    this.partial = partial;
  }

  static ReducedTable buildTable(
      AggregationSchema schema,
      Reduction reduction,
      Partial partial,
      IntPredicate measureSelector) {
    TableBuilder builder =
        new TableBuilder(
            partial,
            IntStream.range(0, schema.getMeasureCount()).filter(measureSelector).toArray());
    switch (reduction) {
      case Reduction.AllKeys _ -> builder.addGroupRows(schema.getMeasureCount());
      case Reduction.DistinctCount _ -> builder.addCountRows();
      case Reduction.TopMembers _, Reduction.MergedTopMembers _ -> builder.addMemberRows();
    }
    return new ReducedTable(builder.rows, builder.unlistedBounds);
  }

  private void addGroupRows(int measureCount) {
    MeasureColumn[] measures = Arrays.copyOf(partial.groupValues(), measureCount);
    for (int group = 0; group < partial.groups().getRowCount(); group++) {
      rows.add(
          new ReducedTable.Row(partial.groups().listValues(group), listIntervals(measures, group)));
    }
  }

  private void addCountRows() {
    int[] listedCounts = new int[partial.groups().getRowCount()];
    for (int row = 0; row < partial.members().getRowCount(); row++) {
      listedCounts[partial.members().getGroupIds()[row]]++;
    }
    MeasureColumn unlistedCounts = partial.groupValues()[Partial.UNLISTED_COUNT];

    for (int group = 0; group < listedCounts.length; group++) {
      BigInteger listedCount = BigInteger.valueOf(listedCounts[group]);
      BigInteger lowerBound = listedCount.add(unlistedCounts.getLower().getValue(group));
      BigInteger upperBound = listedCount.add(unlistedCounts.getUpper().getValue(group));
      List<@Nullable Interval> values = new ArrayList<>();
      values.add(new Interval(lowerBound, upperBound));
      rows.add(new ReducedTable.Row(partial.groups().listValues(group), values));
    }
  }

  private void addMemberRows() {
    for (int row = 0; row < partial.members().getRowCount(); row++) {
      List<@Nullable Object> key =
          partial.groups().listValues(partial.members().getGroupIds()[row]);
      key.addAll(partial.members().listValues(row));
      rows.add(new ReducedTable.Row(key, listIntervals(partial.memberValues(), row)));
    }
    Accumulator bounds = partial.groupValues()[Partial.UNLISTED_BOUND].getLower();
    for (int group : bounds.getNonNullSlots().listIndexes()) {
      unlistedBounds.put(partial.groups().listValues(group), bounds.getValue(group));
    }
  }

  private List<@Nullable Interval> listIntervals(MeasureColumn[] measures, int slot) {
    @Nullable Interval[] intervals = new Interval[measures.length];
    for (int index : selectedMeasures) {
      intervals[index] = measures[index].getInterval(slot);
    }
    return Arrays.asList(intervals);
  }
}
