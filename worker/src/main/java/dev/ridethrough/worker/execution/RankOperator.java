package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.expression.Uncertain.Range;
import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.plan.PlanNode.TopN.RankFunction;
import dev.ridethrough.core.plan.SortKey;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.BitVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Executes a TopN node so that any operator may read the output: each row keeps its own values, and
 * gets bounds of its rank. It is uncertain unless its highest possible rank is within the limit.
 *
 * @param isFinal whether the rows are served. A group that certainly exists then has a certain row,
 *     whose rank is unknown if the row itself may be absent.
 */
record RankOperator(
    List<Integer> partitionIndexes,
    List<SortKey> sortKeys,
    RankFunction function,
    int limit,
    boolean isFinal)
    implements TableOperator {
  /** The first and the last position that a row can have. UNKNOWN precedes or follows any value. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Position(@Nullable Object[] sortValues, int row, boolean isLast) {}

  private record Member(Position first, Position last, boolean isExact, boolean isCertain) {}

  @Override
  public IntervalTable computeTable(List<IntervalTable> inputs, TimeRange window) {
    IntervalTable input = inputs.getFirst();
    int[] keyIndexes = partitionIndexes.stream().mapToInt(Integer::intValue).toArray();
    List<IntervalColumn> sortColumns =
        sortKeys.stream().map(key -> input.computeColumn(key.expression())).toList();
    Map<List<@Nullable Object>, List<Member>> groups = new LinkedHashMap<>();
    for (int row = 0; row < input.rowCount(); row++) {
      groups
          .computeIfAbsent(input.listKeyValues(keyIndexes, row), _ -> new ArrayList<>())
          .add(createMember(sortColumns, row, !input.uncertainRows().isSet(row)));
    }
    IntArrayList rows = new IntArrayList();
    List<Object> ranks = new ArrayList<>();
    BitVector uncertainRows = new BitVector();
    for (List<Member> members : groups.values()) {
      int firstIndex = rows.size();
      rankMembers(members, rows, ranks, uncertainRows);
      if (isFinal
          && uncertainRows.isSet(firstIndex)
          && members.stream().anyMatch(Member::isCertain)) {
        uncertainRows.clearBit(firstIndex);
        ranks.set(firstIndex, Uncertain.UNKNOWN);
      }
    }
    int[] inputRows = rows.toIntArray();
    return new IntervalTable(
            inputRows.length, input.selectRows(inputRows), uncertainRows, IntervalColumn.NULLS)
        .appendColumns(List.of(sortColumns.getFirst().selectRows(inputRows), ranks::get));
  }

  private void rankMembers(
      List<Member> members, IntArrayList rows, List<Object> ranks, BitVector uncertainRows) {
    members.sort(Comparator.comparing(Member::first, this::comparePositions));
    boolean isDense = function == RankFunction.DENSE_RANK;
    List<Position> possiblePositions = new ArrayList<>();
    List<Position> certainPositions = new ArrayList<>();
    Position previousExact = null;
    for (Member member : members) {
      boolean repeatsValue =
          isDense
              && member.isExact
              && previousExact != null
              && comparePositions(previousExact, member.first) == 0;
      if (!repeatsValue) {
        possiblePositions.add(member.first);
      }
      previousExact = member.isExact ? member.first : previousExact;
      if (member.isCertain
          && (!isDense
              || (member.isExact
                  && (certainPositions.isEmpty()
                      || comparePositions(certainPositions.getLast(), member.last) != 0)))) {
        certainPositions.add(member.last);
      }
    }
    certainPositions.sort(this::comparePositions);
    for (Member member : members) {
      int minRank = 1 + countPositionsBefore(certainPositions, member.first);
      if (minRank > limit) {
        break;
      }
      int maxRank = countPositionsBefore(possiblePositions, member.last) + (member.isExact ? 1 : 0);
      if (maxRank > limit || !member.isCertain) {
        uncertainRows.setBit(rows.size());
      }
      rows.add(member.first.row);
      ranks.add(
          new Range(BigDecimal.valueOf(minRank), BigDecimal.valueOf(Math.min(limit, maxRank)))
              .toValue());
    }
  }

  private int countPositionsBefore(List<Position> sortedPositions, Position position) {
    int low = 0;
    int high = sortedPositions.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (comparePositions(sortedPositions.get(middle), position) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Member createMember(List<IntervalColumn> sortColumns, int row, boolean isCertain) {
    @Nullable Object[] firstValues = new Object[sortColumns.size()];
    Arrays.setAll(firstValues, index -> sortColumns.get(index).getValue(row));
    if (Arrays.stream(firstValues).noneMatch(Uncertain.class::isInstance)) {
      Position position = new Position(firstValues, row, false);
      return new Member(position, position, true, isCertain);
    }
    @Nullable Object[] lastValues = firstValues.clone();
    for (int index = 0; index < firstValues.length; index++) {
      if (firstValues[index] instanceof Range range) {
        boolean descending = sortKeys.get(index).descending();
        firstValues[index] = descending ? range.upper() : range.lower();
        lastValues[index] = descending ? range.lower() : range.upper();
      }
    }
    return new Member(
        new Position(firstValues, row, false),
        new Position(lastValues, row, true),
        false,
        isCertain);
  }

  /** ROW_NUMBER sorts by every column, so the row decides only between equal rows. */
  private int comparePositions(Position left, Position right) {
    for (int index = 0; index < sortKeys.size(); index++) {
      Object leftValue = left.sortValues[index];
      Object rightValue = right.sortValues[index];
      int order =
          leftValue instanceof Uncertain || rightValue instanceof Uncertain
              ? Integer.compare(getInfinitySign(left, index), getInfinitySign(right, index))
              : compareSortValues(sortKeys.get(index), leftValue, rightValue);
      if (order != 0) {
        return order;
      }
    }
    return function == RankFunction.ROW_NUMBER ? Integer.compare(left.row, right.row) : 0;
  }

  private static int getInfinitySign(Position position, int index) {
    return position.sortValues[index] instanceof Uncertain ? (position.isLast ? 1 : -1) : 0;
  }

  /** Returns a negative number if the exact value {@code left} is listed before {@code right}. */
  static int compareSortValues(SortKey sortKey, @Nullable Object left, @Nullable Object right) {
    boolean reversed = left == null || right == null ? !sortKey.nullsFirst() : sortKey.descending();
    return reversed ? Values.compareValues(right, left) : Values.compareValues(left, right);
  }
}
