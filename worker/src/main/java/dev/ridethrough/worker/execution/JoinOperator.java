package dev.ridethrough.worker.execution;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.PlanNode.Join.JoinType;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.BitVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A hash join on the equalities whose operands are exact; the whole condition is then tested on
 * each such pair. A pair is uncertain if one of its rows or the condition is. A row without a
 * certain match is also output alone, and that is uncertain if it has a possible match.
 */
public record JoinOperator(JoinType type, Expression condition) implements TableOperator {
  /** The root reserves this many more rows than both inputs have, and the join any further ones. */
  public static final int ESTIMATED_ADDED_ROW_COUNT = 20_000;

  /** Bounds the time of a join with few equalities. */
  private static final long MAX_ADDED_PAIR_COUNT = 16_000_000;

  private static final int MIN_BATCH_PAIR_COUNT = 65_536;

  private record Equality(List<Expression> operands, boolean isNullSafe) {}

  /** Pairs of a left and a right row, in which -1 stands for no row. */
  private static final class Pairs {
    final IntArrayList leftRows = new IntArrayList();
    final IntArrayList rightRows = new IntArrayList();
    final BitVector uncertainPairs = new BitVector();
    long chargedCount;

    void addPair(int leftRow, int rightRow, boolean isUncertain) {
      if (isUncertain) {
        uncertainPairs.setBit(leftRows.size());
      }
      leftRows.add(leftRow);
      rightRows.add(rightRow);
    }

    IntervalTable createTable(IntervalTable left, IntervalTable right) {
      return new IntervalTable(
              leftRows.size(),
              left.selectRows(leftRows.toIntArray()),
              uncertainPairs,
              IntervalColumn.NULLS)
          .appendColumns(right.selectRows(rightRows.toIntArray()));
    }
  }

  @Override
  public IntervalTable computeTable(List<IntervalTable> inputs, TimeRange window) {
    IntervalTable left = inputs.getFirst();
    IntervalTable right = inputs.getLast();
    Pairs pairs = findMatches(left, right);
    int matchCount = pairs.leftRows.size();
    if (type != JoinType.INNER) {
      addUnmatchedRows(pairs, matchCount, left, true);
    }
    if (type == JoinType.FULL) {
      addUnmatchedRows(pairs, matchCount, right, false);
    }
    chargeAddedRows(pairs, left, right);
    return pairs.createTable(left, right);
  }

  private Pairs findMatches(IntervalTable left, IntervalTable right) {
    BitSet nullKeyRows = new BitSet();
    int[] groupOfRow = groupRows(left, right, nullKeyRows).groupOfRow();
    RowGroups rightGroups =
        new RowGroups(
            Arrays.copyOfRange(groupOfRow, left.rowCount(), groupOfRow.length), groupOfRow.length);
    int[] starts = rightGroups.listGroupStarts();
    int[] rightRows = rightGroups.sortRows();
    int[] leftRows =
        IntStream.range(0, left.rowCount()).filter(row -> !nullKeyRows.get(row)).toArray();
    long pairCount =
        Arrays.stream(leftRows)
            .mapToLong(row -> starts[groupOfRow[row] + 1] - starts[groupOfRow[row]])
            .sum();
    if (pairCount > groupOfRow.length + MAX_ADDED_PAIR_COUNT) {
      throw new UnavailableTableException(
          "a join must test %d pairs of rows, and the limit is %d more than its %d input rows; add an equality of keys to ON"
              .formatted(pairCount, MAX_ADDED_PAIR_COUNT, groupOfRow.length));
    }
    Pairs matches = new Pairs();
    Pairs batch = new Pairs();
    for (int leftRow : leftRows) {
      for (int index = starts[groupOfRow[leftRow]];
          index < starts[groupOfRow[leftRow] + 1];
          index++) {
        batch.addPair(
            leftRow,
            rightRows[index],
            left.uncertainRows().isSet(leftRow) || right.uncertainRows().isSet(rightRows[index]));
      }
      if (batch.leftRows.size() >= Math.max(MIN_BATCH_PAIR_COUNT, groupOfRow.length)) {
        testPairs(batch, left, right, matches);
        batch = new Pairs();
      }
    }
    testPairs(batch, left, right, matches);
    return matches;
  }

  private void testPairs(Pairs batch, IntervalTable left, IntervalTable right, Pairs matches) {
    BuildBudget.checkCancellation();
    BitVector uncertainIndexes = new BitVector();
    int[] pairs =
        new FilterOperator(condition).findRows(batch.createTable(left, right), uncertainIndexes);
    for (int index = 0; index < pairs.length; index++) {
      matches.addPair(
          batch.leftRows.getInt(pairs[index]),
          batch.rightRows.getInt(pairs[index]),
          uncertainIndexes.isSet(index));
    }
    chargeAddedRows(matches, left, right);
  }

  /** Groups the left rows followed by the right ones, and sets the left rows with a NULL key. */
  private RowGroups groupRows(IntervalTable left, IntervalTable right, BitSet nullKeyRows) {
    int rowCount = left.rowCount() + right.rowCount();
    int leftColumnCount = left.columns().size();
    List<IntervalColumn> rightColumns = new ArrayList<>(left.columns());
    rightColumns.addAll(right.columns());
    IntervalTable shiftedRight = new IntervalTable(right.rowCount(), rightColumns);
    RowGroups groups = RowGroups.createSingleGroup(rowCount);
    for (Equality equality : streamEqualities(condition).toList()) {
      List<Expression> operands = equality.operands();
      List<Expression> sides =
          readsOnly(operands.getFirst(), true, leftColumnCount) ? operands : operands.reversed();
      if (!readsOnly(sides.getFirst(), true, leftColumnCount)
          || !readsOnly(sides.getLast(), false, leftColumnCount)) {
        continue;
      }
      ColumnType keyType =
          sides.getFirst().type().scale() >= sides.getLast().type().scale()
              ? sides.getFirst().type()
              : sides.getLast().type();
      IntervalColumn keys =
          UnionOperator.concatenateTables(
                  List.of(
                      projectKey(left, sides.getFirst(), keyType),
                      projectKey(shiftedRight, sides.getLast(), keyType)))
              .columns()
              .getFirst();
      try {
        groups = groups.splitGroups(RowGroups.fromColumn(keys, keyType, rowCount));
        IntStream.range(0, left.rowCount())
            .filter(row -> !equality.isNullSafe() && keys.getValue(row) == null)
            .forEach(nullKeyRows::set);
      } catch (UnavailableTableException _) {
        // An equality of intervals is tested on each pair instead.
      }
    }
    return groups;
  }

  private static IntervalTable projectKey(IntervalTable table, Expression key, ColumnType type) {
    Expression converted =
        key.type().scale() == type.scale() ? key : new Call(Operator.COALESCE, List.of(key), type);
    return new IntervalTable(table.rowCount(), List.of(table.computeColumn(converted)));
  }

  private static Stream<Equality> streamEqualities(Expression expression) {
    if (expression instanceof Call call && call.operator() == Operator.AND) {
      return call.operands().stream().flatMap(JoinOperator::streamEqualities);
    }
    return Stream.of(
            new Equality(listOperands(expression, Operator.EQUAL), false),
            new Equality(listNullSafeOperands(expression), true))
        .filter(equality -> !equality.operands().isEmpty());
  }

  /** Matches {@code NOT COALESCE(a <> b, a IS NULL <> b IS NULL)}: a bound IS NOT DISTINCT FROM. */
  private static List<Expression> listNullSafeOperands(Expression expression) {
    List<List<Expression>> comparisons =
        listOperands(expression, Operator.NOT).stream()
            .flatMap(operand -> listOperands(operand, Operator.COALESCE).stream())
            .map(operand -> listOperands(operand, Operator.NOT_EQUAL))
            .toList();
    if (comparisons.size() != 2) {
      return List.of();
    }
    List<Expression> nullTestedOperands =
        comparisons.getLast().stream()
            .flatMap(operand -> listOperands(operand, Operator.IS_NULL).stream())
            .toList();
    return nullTestedOperands.equals(comparisons.getFirst()) ? nullTestedOperands : List.of();
  }

  /** Returns an empty list unless {@code expression} calls {@code operator}. */
  private static List<Expression> listOperands(Expression expression, Operator operator) {
    return expression instanceof Call call && call.operator() == operator
        ? call.operands()
        : List.of();
  }

  private static boolean readsOnly(Expression expression, boolean isLeft, int leftColumnCount) {
    List<ColumnReference> columns = expression.streamColumns().toList();
    return !columns.isEmpty()
        && columns.stream().allMatch(column -> column.index() < leftColumnCount == isLeft);
  }

  private static void addUnmatchedRows(
      Pairs pairs, int matchCount, IntervalTable table, boolean isLeft) {
    BitSet possibleMatches = new BitSet();
    BitSet certainMatches = new BitSet();
    for (int pair = 0; pair < matchCount; pair++) {
      int row = (isLeft ? pairs.leftRows : pairs.rightRows).getInt(pair);
      (pairs.uncertainPairs.isSet(pair) ? possibleMatches : certainMatches).set(row);
    }
    for (int row = certainMatches.nextClearBit(0);
        row < table.rowCount();
        row = certainMatches.nextClearBit(row + 1)) {
      pairs.addPair(
          isLeft ? row : -1,
          isLeft ? -1 : row,
          possibleMatches.get(row) || table.uncertainRows().isSet(row));
    }
  }

  private static void chargeAddedRows(Pairs pairs, IntervalTable left, IntervalTable right) {
    long estimatedCount = (long) left.rowCount() + right.rowCount() + ESTIMATED_ADDED_ROW_COUNT;
    long excessCount = Math.max(0, pairs.leftRows.size() - estimatedCount);
    BuildBudget.chargeJoinRows(excessCount - pairs.chargedCount);
    pairs.chargedCount = excessCount;
  }
}
