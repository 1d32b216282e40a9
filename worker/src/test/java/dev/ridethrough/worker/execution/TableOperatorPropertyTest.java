package dev.ridethrough.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.SortKey;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.IntMapping;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Widening an operator's input never excludes the exact output. A table's columns are a unique ID,
 * a group, and two measures.
 */
class TableOperatorPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 2_000);
  private static final ColumnType NUMBER = ColumnType.of(ColumnType.Kind.BIGINT);
  private static final ColumnType BOOLEAN = ColumnType.of(ColumnType.Kind.BOOLEAN);
  private static final TimeRange WINDOW = new TimeRange(10_000, 20_000);
  private static final int ID = 0;
  private static final int GROUP = 1;
  private static final int MEASURE = 2;
  private static final int COLUMN_COUNT = 4;
  private static final int RANKED_VALUE = COLUMN_COUNT;

  private SplittableRandom random;
  private int checkedIntervalCount;

  @Test
  void filterContainsExactOutput() {
    checkSeeds(() -> checkUnaryOperator(new FilterOperator(generateCondition(2))));
  }

  @Test
  void projectionContainsExactOutput() {
    checkSeeds(
        () ->
            checkUnaryOperator(
                new ProjectOperator(
                    List.of(referToColumn(ID), generateNumber(3), generateCondition(2)))));
  }

  @Test
  void windowBoundsContainExactOutput() {
    checkSeeds(() -> checkUnaryOperator(new WindowBoundsOperator()));
  }

  @Test
  void oneToOneJoinContainsExactOutput() {
    checkSeeds(
        () -> {
          List<List<Object>> left = generateRows();
          List<List<Object>> right = new ArrayList<>();
          List<List<Object>> expectedRows = new ArrayList<>();
          for (List<Object> row : left) {
            right.add(Arrays.asList(row.get(ID), row.get(GROUP), generateMeasure()));
            expectedRows.add(new ArrayList<>(row));
            expectedRows.getLast().add(right.getLast().get(MEASURE));
          }
          Collections.shuffle(right, random);
          List<IntervalTable> inputs =
              List.of(createTable(widenMeasures(left)), createTable(widenMeasures(right)));

          checkContainsRows(new OneToOneJoinOperator(2).computeTable(inputs, WINDOW), expectedRows);
        });
  }

  @Test
  void topNContainsExactValueOfEachRank() {
    checkSeeds(
        () -> {
          SortKey key =
              new SortKey(referToColumn(MEASURE), random.nextBoolean(), random.nextBoolean());
          int limit = random.nextInt(1, 4);
          List<List<Object>> rows = generateRows();
          TableOperator operator =
              new TopNOperator(
                  List.of(GROUP), List.of(key, new SortKey(referToColumn(ID), false, true)), limit);
          Comparator<BigDecimal> order =
              key.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
          Map<Object, List<List<Object>>> rankings =
              rows.stream()
                  .sorted(
                      Comparator.comparing(
                          row -> (BigDecimal) row.get(MEASURE),
                          key.nullsFirst()
                              ? Comparator.nullsFirst(order)
                              : Comparator.nullsLast(order)))
                  .collect(Collectors.groupingBy(row -> row.get(GROUP)));

          assertThat(listRows(operator.computeTable(List.of(createTable(rows)), WINDOW)))
              .map(row -> row.subList(0, COLUMN_COUNT))
              .containsExactlyInAnyOrderElementsOf(
                  rankings.values().stream()
                      .flatMap(ranking -> ranking.stream().limit(limit))
                      .toList());
          checkRankings(operator.computeTable(List.of(widenTable(rows)), WINDOW), rankings, limit);
        });
  }

  private void checkRankings(
      IntervalTable output, Map<Object, List<List<Object>>> rankings, int limit) {
    Map<Object, List<List<Object>>> groups =
        listRows(output).stream().collect(Collectors.groupingBy(row -> row.get(GROUP)));
    for (int row = 0; row < output.rowCount(); row++) {
      assertThat(
              output.uncertainRows().isSet(row)
                  || rankings.containsKey(output.getValue(GROUP, row)))
          .isTrue();
    }
    rankings.forEach(
        (group, ranking) -> {
          List<List<Object>> rows = groups.get(group);
          if (Uncertain.UNKNOWN.equals(rows.getFirst().get(RANKED_VALUE))) {
            return;
          }
          assertThat(rows).hasSize(Math.min(limit, ranking.size()));
          for (int index = 0; index < rows.size(); index++) {
            List<Object> row = rows.get(index);
            List<Object> member = findRow(ranking, row.get(ID)).orElseThrow();
            checkContainsValues(row.subList(0, COLUMN_COUNT), member);
            checkContainsValue(row.get(RANKED_VALUE), member.get(MEASURE));
            checkContainsValue(row.get(RANKED_VALUE), ranking.get(index).get(MEASURE));
          }
        });
  }

  private void checkSeeds(Runnable check) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      random = new SplittableRandom(seed);
      try {
        check.run();
      } catch (AssertionError | RuntimeException cause) {
        throw new AssertionError("seed=%d failed".formatted(seed), cause);
      }
    }
    assertThat(checkedIntervalCount).isGreaterThan(SEED_COUNT / 2);
  }

  private void checkUnaryOperator(TableOperator operator) {
    List<List<Object>> rows = generateRows();
    IntervalTable exactOutput = operator.computeTable(List.of(createTable(rows)), WINDOW);

    assertThat(exactOutput.uncertainRows().countBits()).isZero();
    checkContainsRows(
        operator.computeTable(List.of(widenTable(rows)), WINDOW), listRows(exactOutput));
  }

  private void checkContainsRows(IntervalTable output, List<List<Object>> exactRows) {
    List<List<Object>> rows = listRows(output);
    for (List<Object> exactRow : exactRows) {
      checkContainsValues(findRow(rows, exactRow.get(ID)).orElseThrow(), exactRow);
    }
    for (int row = 0; row < rows.size(); row++) {
      if (!output.uncertainRows().isSet(row)) {
        assertThat(findRow(exactRows, rows.get(row).get(ID)))
            .as("certain row=%s", rows.get(row))
            .isPresent();
      }
    }
  }

  private void checkContainsValues(List<Object> values, List<Object> exactValues) {
    assertThat(values).hasSameSizeAs(exactValues);
    for (int index = 0; index < values.size(); index++) {
      checkContainsValue(values.get(index), exactValues.get(index));
    }
  }

  private void checkContainsValue(Object value, Object exactValue) {
    assertThat(exactValue instanceof Uncertain).isFalse();
    if (value instanceof Uncertain.Range range) {
      assertThat((BigDecimal) exactValue).isBetween(range.lower(), range.upper());
      checkedIntervalCount++;
    } else if (!Uncertain.UNKNOWN.equals(value)) {
      assertThat(value).isEqualTo(exactValue);
    }
  }

  /** Widens measures, makes some rows uncertain, and adds uncertain rows that do not exist. */
  private IntervalTable widenTable(List<List<Object>> exactRows) {
    List<List<Object>> rows = new ArrayList<>(exactRows);
    for (int count = random.nextInt(3); count > 0; count--) {
      rows.add(random.nextInt(rows.size() + 1), generateRow(-count));
    }
    IntervalTable table = createTable(widenMeasures(rows));
    for (int row = 0; row < rows.size(); row++) {
      if (!exactRows.contains(rows.get(row)) || random.nextInt(6) == 0) {
        table.uncertainRows().setBit(row);
      }
    }
    return table;
  }

  private List<List<Object>> widenMeasures(List<List<Object>> rows) {
    List<List<Object>> widenedRows = new ArrayList<>();
    for (List<Object> row : rows) {
      widenedRows.add(new ArrayList<>(row));
      widenedRows.getLast().subList(MEASURE, row.size()).replaceAll(this::widenValue);
    }
    return widenedRows;
  }

  private Object widenValue(Object value) {
    if (random.nextInt(40) == 0) {
      return Uncertain.UNKNOWN;
    }
    return value instanceof BigDecimal number
        ? new Uncertain.Range(
                number.subtract(BigDecimal.valueOf(random.nextInt(4))),
                number.add(BigDecimal.valueOf(random.nextInt(4))))
            .toValue()
        : null;
  }

  private List<List<Object>> generateRows() {
    return IntStream.range(0, random.nextInt(12)).mapToObj(this::generateRow).toList();
  }

  private List<Object> generateRow(int id) {
    return Arrays.asList(
        BigDecimal.valueOf(id),
        BigDecimal.valueOf(random.nextInt(3)),
        generateMeasure(),
        generateMeasure());
  }

  private BigDecimal generateMeasure() {
    return random.nextInt(8) == 0 ? null : BigDecimal.valueOf(random.nextInt(-10, 11));
  }

  private Expression generateNumber(int depth) {
    return switch (random.nextInt(depth == 0 ? 3 : 8)) {
      case 0 -> new Expression.Literal(Integer.toString(random.nextInt(-5, 6)), NUMBER);
      case 1, 2 -> referToColumn(random.nextInt(GROUP, COLUMN_COUNT));
      case 3 -> new Expression.Call(Operator.ABS, List.of(generateNumber(depth - 1)), NUMBER);
      case 4 ->
          new Expression.Call(
              Operator.CASE,
              List.of(
                  generateCondition(depth - 1),
                  generateNumber(depth - 1),
                  generateNumber(depth - 1)),
              NUMBER);
      default ->
          new Expression.Call(
              chooseOperator(
                  Operator.ADD,
                  Operator.SUBTRACT,
                  Operator.MULTIPLY,
                  Operator.DIVIDE,
                  Operator.MODULO,
                  Operator.COALESCE),
              List.of(generateNumber(depth - 1), generateNumber(depth - 1)),
              NUMBER);
    };
  }

  private Expression generateCondition(int depth) {
    return switch (random.nextInt(depth == 0 ? 3 : 5)) {
      case 0 -> new Expression.Call(Operator.IS_NULL, List.of(generateNumber(depth)), BOOLEAN);
      case 1, 2 ->
          new Expression.Call(
              chooseOperator(Operator.EQUAL, Operator.LESS_THAN, Operator.GREATER_OR_EQUAL),
              List.of(generateNumber(depth), generateNumber(depth)),
              BOOLEAN);
      case 3 -> new Expression.Call(Operator.NOT, List.of(generateCondition(depth - 1)), BOOLEAN);
      default ->
          new Expression.Call(
              chooseOperator(Operator.AND, Operator.OR),
              List.of(generateCondition(depth - 1), generateCondition(depth - 1)),
              BOOLEAN);
    };
  }

  private Operator chooseOperator(Operator... operators) {
    return operators[random.nextInt(operators.length)];
  }

  private static Expression referToColumn(int index) {
    return new Expression.ColumnReference(index, NUMBER);
  }

  private static Optional<List<Object>> findRow(List<List<Object>> rows, Object id) {
    return rows.stream().filter(row -> row.get(ID).equals(id)).findFirst();
  }

  private static IntervalTable createTable(List<List<Object>> rows) {
    return new IntervalTable(
        rows.size(),
        IntStream.range(0, rows.isEmpty() ? COLUMN_COUNT : rows.getFirst().size())
            .<IntervalColumn>mapToObj(index -> row -> rows.get(row).get(index))
            .toList());
  }

  private static List<List<Object>> listRows(IntervalTable table) {
    int[] columnIndexes = IntMapping.createIdentity(table.columns().size());
    return IntStream.range(0, table.rowCount())
        .mapToObj(row -> table.listValues(columnIndexes, row))
        .toList();
  }
}
