package dev.ridethrough.core.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Operator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ColumnEvaluatorTest {
  private static final int ROW_COUNT = 70;
  private static final ColumnType BOOLEAN = ColumnType.of(Kind.BOOLEAN);
  private static final ColumnType BIGINT = ColumnType.of(Kind.BIGINT);
  private static final ColumnType DOUBLE = ColumnType.of(Kind.DOUBLE);
  private static final List<ColumnType> TYPES =
      List.of(BIGINT, BIGINT, createDecimal(2), createDecimal(5), DOUBLE, DOUBLE);

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void agreesWithRowEvaluationOnEveryResolvedRow() {
    int resolvedCount = 0;
    for (int trial = 0; trial < 10_000; trial++) {
      List<ColumnVector> columns = TYPES.stream().map(this::generateColumn).toList();
      Expression expression =
          random.nextInt(4) == 0 ? generateCondition(2) : generateNumber(3, random.nextInt(3) == 0);
      var rows =
          VectorEvaluator.compileRows(
              expression, ExpressionCompiler.ErrorMode.THROW_ARITHMETIC_EXCEPTION);
      VectorEvaluator.Cursor cursor = new VectorEvaluator.Cursor(columns::get);
      BitSet unresolvedRows = new BitSet();

      ColumnVector vector =
          new VectorEvaluator(expression)
              .computeVector(
                  columns::get,
                  ROW_COUNT,
                  new BitSet(),
                  row -> {
                    unresolvedRows.set(row);
                    return null;
                  });

      for (cursor.row = unresolvedRows.nextClearBit(0);
          cursor.row < ROW_COUNT;
          cursor.row = unresolvedRows.nextClearBit(cursor.row + 1)) {
        Object value = rows.evaluateRow(cursor);
        assertThat(vector.getValue(cursor.row))
            .as("trial=%d", trial)
            .isEqualTo(value == null ? null : Values.encodeLong(value, expression.type()));
        resolvedCount++;
      }
    }
    assertThat(resolvedCount).isGreaterThan(10_000 * ROW_COUNT / 2);
  }

  /** With the operands of each equality exchanged, the OR is evaluated term by term. */
  @Test
  void evaluatesInListLikeItsEqualities() {
    for (int trial = 0; trial < 3_000; trial++) {
      List<ColumnVector> columns = TYPES.stream().map(this::generateColumn).toList();
      boolean isDouble = random.nextInt(3) == 0;
      Expression value = generateNumber(random.nextInt(2), isDouble);
      List<Expression> equalities = new ArrayList<>();
      List<Expression> exchanged = new ArrayList<>();
      for (int count = random.nextInt(1, 60); count > 0; count--) {
        Expression literal = generateLiteral(isDouble);
        equalities.add(createCall(Operator.EQUAL, BOOLEAN, value, literal));
        exchanged.add(createCall(Operator.EQUAL, BOOLEAN, literal, value));
      }
      Expression.Call list = new Expression.Call(Operator.OR, equalities, BOOLEAN);
      var mode = ExpressionCompiler.ErrorMode.RETURN_NULL;
      var rows = VectorEvaluator.compileRows(list, mode);
      var expectedRows =
          VectorEvaluator.compileRows(new Expression.Call(Operator.OR, exchanged, BOOLEAN), mode);
      VectorEvaluator.Cursor cursor = new VectorEvaluator.Cursor(columns::get);

      ColumnVector vector =
          new VectorEvaluator(list)
              .computeVector(
                  columns::get,
                  ROW_COUNT,
                  new BitSet(),
                  row -> {
                    cursor.row = row;
                    return rows.evaluateRow(cursor);
                  });

      assertThat(InList.fromCall(list)).isNotNull();
      for (cursor.row = 0; cursor.row < ROW_COUNT; cursor.row++) {
        Object expected = expectedRows.evaluateRow(cursor);
        assertThat(rows.evaluateRow(cursor)).as("trial=%d", trial).isEqualTo(expected);
        assertThat(vector.getValue(cursor.row))
            .as("trial=%d", trial)
            .isEqualTo(expected == null ? null : Values.encodeLong(expected, BOOLEAN));
      }
    }
  }

  @Test
  void splitsEveryDoubleIntoExactTerms() {
    for (int trial = 0; trial < 20_000; trial++) {
      double value =
          trial == 0 ? 0 : Math.scalb(random.nextDouble(-2, 2), random.nextInt(-1080, 1023));
      long stored = ColumnType.encodeDouble(value);
      BigDecimal unitCount =
          BigDecimal.valueOf(DoubleBins.computeTerm(stored, true))
              .multiply(BigDecimal.TWO.pow(DoubleBins.LOW_BIT_COUNT))
              .add(BigDecimal.valueOf(DoubleBins.computeTerm(stored, false)));

      assertThat(DoubleBins.computeValue(unitCount, (int) DoubleBins.computeBin(stored)))
          .isEqualByComparingTo(new BigDecimal(value));
    }
  }

  @Test
  void roundsDoubleLikeItsShortestDecimal() {
    for (int trial = 0; trial < 200_000; trial++) {
      double value =
          random.nextBoolean()
              ? random.nextInt(-99_999, 99_999) / 1e3
              : Math.scalb(random.nextDouble(-1, 1), random.nextInt(-30, 60));
      int digitCount = random.nextInt(random.nextBoolean() ? 4 : 21);

      assertThat(ExactOperations.applyToDoubles(Operator.ROUND, value, digitCount) + 0.0)
          .isEqualTo(
              BigDecimal.valueOf(value).setScale(digitCount, RoundingMode.HALF_UP).doubleValue());
    }
  }

  private ColumnVector generateColumn(ColumnType type) {
    ColumnVector vector = new ColumnVector(type, ROW_COUNT);
    for (int row = 0; row < ROW_COUNT; row++) {
      long value =
          switch (random.nextInt(30)) {
            case 0 -> random.nextLong();
            case 1 -> random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
            case 2, 3, 4 -> random.nextInt(-1, 2);
            default -> 5 * random.nextInt(-400, 400);
          };
      vector.appendValue(
          random.nextInt(12) == 0
              ? null
              : Long.valueOf(type.equals(DOUBLE) ? ColumnType.encodeDouble(value / 10.0) : value));
    }
    return vector;
  }

  private Expression generateNumber(int depth, boolean isDouble) {
    if (depth == 0) {
      int index = isDouble ? random.nextInt(4, 6) : random.nextInt(4);
      return random.nextInt(5) > 0
          ? new Expression.ColumnReference(index, TYPES.get(index))
          : new Expression.Literal(
              random.nextInt(6) == 0 ? null : random.nextInt(-3, 4) + (isDouble ? ".0" : ""),
              TYPES.get(index));
    }
    Expression left = generateNumber(depth - 1, isDouble);
    Expression right = generateNumber(random.nextInt(depth), isDouble);
    int scale = Math.max(left.type().scale(), right.type().scale());
    ColumnType type = isDouble ? DOUBLE : scale == 0 ? BIGINT : createDecimal(scale);
    return switch (random.nextInt(8)) {
      case 0 -> createCall(Operator.CASE, type, generateCondition(depth - 1), left, right);
      case 1 ->
          createCall(
              Operator.MULTIPLY,
              isDouble ? DOUBLE : createDecimal(left.type().scale() + right.type().scale()),
              left,
              right);
      case 2 ->
          createCall(
              Operator.DIVIDE, scale == 0 ? type : createDecimal(Math.max(6, scale)), left, right);
      case 3 ->
          createCall(
              Operator.CAST,
              isDouble
                  ? DOUBLE
                  : chooseElement(
                      List.of(ColumnType.of(Kind.INT), BIGINT, new ColumnType(Kind.DECIMAL, 5, 3))),
              generateNumber(depth - 1, random.nextBoolean()));
      case 4 ->
          createCall(
              chooseElement(
                  List.of(
                      Operator.FLOOR, Operator.CEIL, isDouble ? Operator.SQRT : Operator.ROUND)),
              isDouble ? DOUBLE : createDecimal(0),
              left);
      case 5 -> createCall(Operator.ABS, left.type(), left);
      default ->
          createCall(
              chooseElement(
                  List.of(
                      Operator.ADD,
                      Operator.SUBTRACT,
                      Operator.MODULO,
                      Operator.GREATEST,
                      Operator.LEAST,
                      Operator.COALESCE)),
              type,
              left,
              right);
    };
  }

  private Expression generateLiteral(boolean isDouble) {
    int scale = isDouble ? 1 : chooseElement(List.of(0, 0, 2, 5));
    long unscaledValue = random.nextInt(20) == 0 ? Long.MAX_VALUE : 5 * random.nextInt(-20, 20);
    BigDecimal number = BigDecimal.valueOf(unscaledValue, scale);
    return new Expression.Literal(
        random.nextInt(80) == 0
            ? null
            : (isDouble ? Values.fromDouble(number.doubleValue()) : number).toString(),
        isDouble ? DOUBLE : createDecimal(scale));
  }

  private Expression generateCondition(int depth) {
    boolean isDouble = random.nextInt(4) == 0;
    return switch (random.nextInt(depth == 0 ? 3 : 6)) {
      case 0 -> createCall(Operator.IS_NULL, BOOLEAN, generateNumber(depth, isDouble));
      case 1, 2 ->
          createCall(
              Operator.values()[
                  random.nextInt(
                      Operator.EQUAL.ordinal(), Operator.GREATER_OR_EQUAL.ordinal() + 1)],
              BOOLEAN,
              generateNumber(depth, isDouble),
              generateNumber(0, isDouble));
      case 3 -> createCall(Operator.NOT, BOOLEAN, generateCondition(depth - 1));
      default -> {
        List<Expression> operands = new ArrayList<>();
        for (int count = random.nextInt(2, 4); count > 0; count--) {
          operands.add(generateCondition(depth - 1));
        }
        yield new Expression.Call(
            chooseElement(List.of(Operator.AND, Operator.OR)), operands, BOOLEAN);
      }
    };
  }

  private <T> T chooseElement(List<T> alternatives) {
    return alternatives.get(random.nextInt(alternatives.size()));
  }

  private static ColumnType createDecimal(int scale) {
    return new ColumnType(Kind.DECIMAL, 38, scale);
  }

  private static Expression createCall(Operator operator, ColumnType type, Expression... operands) {
    return new Expression.Call(operator, List.of(operands), type);
  }
}
