package dev.ridethrough.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.expression.Uncertain;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.worker.state.array.IntMapping;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Generates, widens and compares tables whose columns are a unique ID, a group, and two measures.
 */
abstract class RandomTables {
  static final int SEED_COUNT = Integer.getInteger("seedCount", 2_000);
  static final ColumnType NUMBER = ColumnType.of(ColumnType.Kind.BIGINT);
  static final ColumnType BOOLEAN = ColumnType.of(ColumnType.Kind.BOOLEAN);
  static final TimeRange WINDOW = new TimeRange(10_000, 20_000);
  static final int ID = 0;
  static final int GROUP = 1;
  static final int MEASURE = 2;
  static final int COLUMN_COUNT = 4;
  static final int RANKED_VALUE = COLUMN_COUNT;

  SplittableRandom random;
  int checkedIntervalCount;

  void checkSeeds(Runnable check) {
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

  void checkUnaryOperator(TableOperator operator) {
    List<List<Object>> rows = generateRows();
    IntervalTable exactOutput = operator.computeTable(List.of(createTable(rows)), WINDOW);

    assertThat(exactOutput.uncertainRows().countBits()).isZero();
    checkContainsRows(
        operator.computeTable(List.of(widenTable(rows)), WINDOW), listRows(exactOutput));
  }

  void checkContainsRows(IntervalTable output, List<List<Object>> exactRows) {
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

  void checkContainsValues(List<Object> values, List<Object> exactValues) {
    assertThat(values).hasSameSizeAs(exactValues);
    for (int index = 0; index < values.size(); index++) {
      checkContainsValue(values.get(index), exactValues.get(index));
    }
  }

  void checkContainsValue(Object value, Object exactValue) {
    assertThat(exactValue instanceof Uncertain).isFalse();
    if (value instanceof Uncertain.Range range) {
      assertThat((BigDecimal) exactValue).isBetween(range.lower(), range.upper());
      checkedIntervalCount++;
    } else if (!Uncertain.UNKNOWN.equals(value)) {
      assertThat(value).isEqualTo(exactValue);
    }
  }

  /** Widens measures, makes some rows uncertain, and adds uncertain rows that do not exist. */
  IntervalTable widenTable(List<List<Object>> exactRows) {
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

  List<List<Object>> widenMeasures(List<List<Object>> rows) {
    List<List<Object>> widenedRows = new ArrayList<>();
    for (List<Object> row : rows) {
      widenedRows.add(new ArrayList<>(row));
      widenedRows.getLast().subList(MEASURE, row.size()).replaceAll(this::widenValue);
    }
    return widenedRows;
  }

  Object widenValue(Object value) {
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

  List<List<Object>> generateRows() {
    return IntStream.range(0, random.nextInt(12)).mapToObj(this::generateRow).toList();
  }

  List<Object> generateRow(int id) {
    return Arrays.asList(
        BigDecimal.valueOf(id),
        BigDecimal.valueOf(random.nextInt(3)),
        generateMeasure(),
        generateMeasure());
  }

  BigDecimal generateMeasure() {
    return random.nextInt(8) == 0 ? null : BigDecimal.valueOf(random.nextInt(-10, 11));
  }

  Expression generateNumber(int depth) {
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

  Expression generateCondition(int depth) {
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

  Operator chooseOperator(Operator... operators) {
    return operators[random.nextInt(operators.length)];
  }

  static Expression referToColumn(int index) {
    return new Expression.ColumnReference(index, NUMBER);
  }

  static Optional<List<Object>> findRow(List<List<Object>> rows, Object id) {
    return rows.stream().filter(row -> row.get(ID).equals(id)).findFirst();
  }

  static IntervalTable createTable(List<List<Object>> rows) {
    return new IntervalTable(
        rows.size(),
        IntStream.range(0, rows.isEmpty() ? COLUMN_COUNT : rows.getFirst().size())
            .<IntervalColumn>mapToObj(index -> row -> rows.get(row).get(index))
            .toList());
  }

  static List<List<Object>> listRows(IntervalTable table) {
    int[] columnIndexes = IntMapping.createIdentity(table.columns().size());
    return IntStream.range(0, table.rowCount())
        .mapToObj(row -> table.listValues(columnIndexes, row))
        .toList();
  }
}
