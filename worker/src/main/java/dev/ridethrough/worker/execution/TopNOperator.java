package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.SortKey;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.BitVector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ranks the rows of each group, and outputs them in order of rank. With intervals, a listed row
 * need not be the one with that rank in the exact output, but its ranked value contains both rows'
 * values; see {@link GroupRanking}. So only a projection may read the output.
 *
 * <p>A group whose ranking cannot be bounded has one row, in which every column but the partition
 * keys is unknown. That row is uncertain if the group may have no rows.
 */
record TopNOperator(List<Integer> partitionIndexes, List<SortKey> sortKeys, int limit)
    implements TableOperator {
  private record Group(int firstRow, GroupRanking ranking) {}

  @Override
  public IntervalTable computeTable(List<IntervalTable> inputs, TimeRange window) {
    IntervalTable input = inputs.getFirst();
    List<GroupRanking.RankedRow> rows = new ArrayList<>();
    BitVector unboundedRows = new BitVector();
    BitVector uncertainRows = new BitVector();
    for (Group group : rankGroups(input)) {
      if (!rows.addAll(group.ranking.listRankedRows())) {
        if (!group.ranking.hasCertainMember()) {
          uncertainRows.setBit(rows.size());
        }
        unboundedRows.setBit(rows.size());
        rows.add(new GroupRanking.RankedRow(group.firstRow, null, 0));
      }
    }
    int[] inputRows = rows.stream().mapToInt(GroupRanking.RankedRow::inputRow).toArray();
    List<IntervalColumn> columns = new ArrayList<>(input.selectRows(inputRows));
    columns.add(row -> rows.get(row).rankedValue());
    columns.add(row -> BigDecimal.valueOf(rows.get(row).rank()));
    for (int index = 0; index < columns.size(); index++) {
      IntervalColumn column = columns.get(index);
      if (!partitionIndexes.contains(index)) {
        columns.set(
            index, row -> unboundedRows.isSet(row) ? Uncertain.UNKNOWN : column.getValue(row));
      }
    }
    return new IntervalTable(rows.size(), columns, uncertainRows, IntervalColumn.NULLS);
  }

  private Collection<Group> rankGroups(IntervalTable input) {
    int[] keyIndexes = partitionIndexes.stream().mapToInt(Integer::intValue).toArray();
    List<IntervalColumn> sortColumns =
        sortKeys.stream().map(key -> input.computeColumn(key.expression())).toList();
    Map<List<@Nullable Object>, Group> groups = new LinkedHashMap<>();
    for (int row = 0; row < input.rowCount(); row++) {
      List<@Nullable Object> key = input.listKeyValues(keyIndexes, row);
      Group group = groups.get(key);
      if (group == null) {
        group = new Group(row, new GroupRanking(sortKeys, limit, sortColumns));
        groups.put(key, group);
        if (input.unlistedBounds().getValue(row) instanceof BigDecimal bound) {
          group.ranking.addOmittedMembers(bound);
        }
      }
      group.ranking.addMember(row, !input.uncertainRows().isSet(row));
    }
    return groups.values();
  }
}
