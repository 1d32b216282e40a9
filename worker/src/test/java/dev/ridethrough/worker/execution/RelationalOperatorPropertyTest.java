package dev.ridethrough.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.PlanNode.Join.JoinType;
import dev.ridethrough.core.plan.PlanNode.TopN.RankFunction;
import dev.ridethrough.core.plan.SortKey;
import dev.ridethrough.worker.state.array.IntMapping;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Widening the inputs of aggregates, joins, unions and ranks never excludes the exact output. The
 * exact outputs are compared with another engine's in the module sql-oracle.
 */
class RelationalOperatorPropertyTest extends RandomTables {
  @ParameterizedTest
  @EnumSource
  void aggregateContainsExactOutput(AggregateCall.Kind kind) {
    checkSeeds(
        () -> {
          Expression argument = generateNumber(random.nextInt(2));
          AggregateCall call =
              switch (kind) {
                case FIRST_VALUE, LAST_VALUE ->
                    new AggregateCall(kind, argument, referToColumn(GROUP));
                case PERCENTILE_DISC, PERCENTILE_CONT ->
                    new AggregateCall(
                        kind,
                        List.of(argument, generateWeight()),
                        BigDecimal.valueOf(random.nextInt(11), 1));
                default -> new AggregateCall(kind, argument);
              };
          TableOperator operator =
              new AggregateOperator(
                  List.of(referToColumn(GROUP)), List.of(List.of(0), List.of()), List.of(call));
          checkOperator(operator, 1, new int[] {0, 1});
        });
  }

  @ParameterizedTest
  @EnumSource
  void joinContainsExactOutput(JoinType type) {
    checkSeeds(
        () -> {
          int column = random.nextInt(GROUP, COLUMN_COUNT);
          Expression equality =
              new Expression.Call(
                  Operator.EQUAL,
                  List.of(referToColumn(column), referToColumn(COLUMN_COUNT + column)),
                  BOOLEAN);
          Expression condition =
              new Expression.Call(
                  chooseOperator(Operator.AND, Operator.AND, Operator.OR),
                  List.of(equality, generateCondition(0)),
                  BOOLEAN);
          checkOperator(new JoinOperator(type, condition), 2, new int[] {ID, COLUMN_COUNT + ID});
        });
  }

  @Test
  void unionContainsExactOutputAfterEncoding() {
    checkSeeds(
        () -> {
          List<List<Object>> rows = generateRows();
          IntervalTable widened = widenTable(rows);
          int splitRow = random.nextInt(widened.rowCount() + 1);
          IntervalTable union =
              new UnionOperator()
                  .computeTable(
                      List.of(
                          widened.keepRows(IntMapping.createRange(0, splitRow)),
                          widened.keepRows(IntMapping.createRange(splitRow, widened.rowCount()))),
                      WINDOW);
          List<ColumnType> types = Collections.nCopies(COLUMN_COUNT, NUMBER);
          ByteWriter writer = new ByteWriter();
          TableCodec.writeTable(writer, union, types);
          checkContainsRows(
              TableCodec.readTable(new ByteReader(writer.toByteArray()), types), rows);
        });
  }

  @ParameterizedTest
  @EnumSource
  void rankOfCandidatesContainsExactRankOfAllRows(RankFunction function) {
    checkSeeds(
        () -> {
          List<SortKey> sortKeys = new ArrayList<>();
          for (int column = MEASURE; column < random.nextInt(MEASURE, COLUMN_COUNT) + 1; column++) {
            sortKeys.add(
                new SortKey(referToColumn(column), random.nextBoolean(), random.nextBoolean()));
          }
          if (function == RankFunction.ROW_NUMBER) {
            sortKeys.add(new SortKey(referToColumn(ID), false, true));
          }
          int limit = random.nextInt(1, 4);
          TableOperator rank = new RankOperator(List.of(GROUP), sortKeys, function, limit, false);
          TableOperator candidates =
              new TopCandidatesOperator(
                  List.of(referToColumn(GROUP)),
                  sortKeys.getFirst(),
                  function == RankFunction.DENSE_RANK,
                  limit);
          List<List<Object>> rows = generateRows();
          List<List<Object>> exactRows =
              listRows(rank.computeTable(List.of(createTable(rows)), WINDOW));

          for (IntervalTable input : List.of(createTable(rows), widenTable(rows))) {
            checkContainsRows(rank.computeTable(List.of(input), WINDOW), exactRows);
            checkContainsRows(
                rank.computeTable(List.of(candidates.computeTable(List.of(input), WINDOW)), WINDOW),
                exactRows);
          }
        });
  }

  /** A weight is positive, and has bounds whenever its column has. */
  private Expression generateWeight() {
    Expression magnitude =
        new Expression.Call(Operator.ABS, List.of(referToColumn(MEASURE + 1)), NUMBER);
    Expression one = new Expression.Literal("1", NUMBER);
    return random.nextBoolean()
        ? one
        : new Expression.Call(
            Operator.COALESCE,
            List.of(new Expression.Call(Operator.ADD, List.of(magnitude, one), NUMBER), one),
            NUMBER);
  }

  /** The columns {@code idIndexes} identify an output row. */
  private void checkOperator(TableOperator operator, int inputCount, int[] idIndexes) {
    List<List<List<Object>>> inputs =
        IntStream.range(0, inputCount).mapToObj(_ -> generateRows()).toList();
    IntervalTable exact =
        operator.computeTable(inputs.stream().map(RandomTables::createTable).toList(), WINDOW);
    IntervalTable output =
        operator.computeTable(inputs.stream().map(this::widenTable).toList(), WINDOW);

    assertThat(exact.uncertainRows().countBits()).isZero();
    Map<List<Object>, List<Object>> exactRowsById = new HashMap<>();
    List<List<Object>> exactRows = listRows(exact);
    IntStream.range(0, exact.rowCount())
        .forEach(row -> exactRowsById.put(exact.listValues(idIndexes, row), exactRows.get(row)));
    List<List<Object>> rows = listRows(output);
    for (int row = 0; row < rows.size(); row++) {
      List<Object> exactRow = exactRowsById.remove(output.listValues(idIndexes, row));
      assertThat(exactRow != null || output.uncertainRows().isSet(row))
          .as("certain row=%s", rows.get(row))
          .isTrue();
      if (exactRow != null) {
        checkContainsValues(rows.get(row), exactRow);
      }
    }
    assertThat(exactRowsById).isEmpty();
  }
}
