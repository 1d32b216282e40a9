package dev.ridethrough.worker.execution;

import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.BitVector;
import java.util.ArrayList;
import java.util.List;

/**
 * Executes an Aggregate node. A group without a certain row is uncertain, and its values hold if it
 * exists.
 */
record AggregateOperator(
    List<Expression> keys, List<List<Integer>> groupingSets, List<AggregateCall> calls)
    implements TableOperator {
  @Override
  public IntervalTable computeTable(List<IntervalTable> inputs, TimeRange window) {
    return aggregateTable(inputs.getFirst());
  }

  IntervalTable aggregateTable(IntervalTable input) {
    List<IntervalColumn> keyColumns = keys.stream().map(input::computeColumn).toList();
    List<RowGroups> groupsByKey = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      groupsByKey.add(
          RowGroups.fromColumn(keyColumns.get(index), keys.get(index).type(), input.rowCount()));
    }
    List<IntervalTable> tables = new ArrayList<>();
    for (List<Integer> set : groupingSets) {
      RowGroups groups =
          set.stream()
              .map(groupsByKey::get)
              .reduce(RowGroups.createSingleGroup(input.rowCount()), RowGroups::splitGroups);
      tables.add(aggregateGroups(input, keyColumns, set, groups));
    }
    return UnionOperator.concatenateTables(tables);
  }

  private IntervalTable aggregateGroups(
      IntervalTable input, List<IntervalColumn> keyColumns, List<Integer> set, RowGroups groups) {
    int[] firstRows = groups.listFirstRows();
    List<IntervalColumn> columns = new ArrayList<>();
    long groupingId = 0;
    for (int index = 0; index < keys.size(); index++) {
      columns.add(
          set.contains(index) ? keyColumns.get(index).selectRows(firstRows) : IntervalColumn.NULLS);
      groupingId = 2 * groupingId + (set.contains(index) ? 0 : 1);
    }
    columns.add(
        new IntervalTable(groups.groupCount(), List.of())
            .computeColumn(
                new Expression.Literal(
                    Long.toString(groupingId), ColumnType.of(ColumnType.Kind.BIGINT))));
    GroupAggregator aggregator = new GroupAggregator(input, groups);
    calls.forEach(call -> columns.add(aggregator.computeCall(call)));
    return new IntervalTable(
        groups.groupCount(), columns, findUncertainGroups(input, groups), IntervalColumn.NULLS);
  }

  private static BitVector findUncertainGroups(IntervalTable input, RowGroups groups) {
    if (input.uncertainRows().countBits() == 0) {
      return new BitVector();
    }
    BitVector uncertainGroups = BitVector.createFull(groups.groupCount());
    for (int row = 0; row < input.rowCount(); row++) {
      if (!input.uncertainRows().isSet(row)) {
        uncertainGroups.clearBit(groups.groupOfRow()[row]);
      }
    }
    return uncertainGroups;
  }
}
