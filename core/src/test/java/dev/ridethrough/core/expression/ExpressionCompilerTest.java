package dev.ridethrough.core.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.expression.Uncertain.Range;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Operator;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExpressionCompilerTest {
  private static final ColumnType BOOLEAN = ColumnType.of(Kind.BOOLEAN);
  private static final List<ColumnType> NUMBER_TYPES =
      List.of(ColumnType.of(Kind.BIGINT), new ColumnType(Kind.DECIMAL, 2, 1));

  private final Random random = new Random(1);
  private final ExpressionCompiler<Object[]> compiler =
      new ExpressionCompiler<>(
          column -> row -> row[column.index()], ExpressionCompiler.ErrorMode.RETURN_NULL);

  @Test
  void boundsContainResultOfEveryExactInput() {
    int rangeCount = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      Expression expression = generateNumber(3);
      CompiledExpression<Object[]> compiled = compiler.compileExpression(expression);
      int[] lowers = random.ints(2, -6, 6).toArray();
      Object bounded =
          compiled.evaluateRow(new Object[] {createRange(lowers[0]), createRange(lowers[1])});
      rangeCount += bounded instanceof Range ? 1 : 0;
      for (int offset = 0; offset < 9 && bounded != Uncertain.UNKNOWN; offset++) {
        Object[] row = {
          BigDecimal.valueOf(lowers[0] + offset % 3), BigDecimal.valueOf(lowers[1] + offset / 3)
        };
        BigDecimal exact = (BigDecimal) compiled.evaluateRow(row);
        if (bounded == null) {
          assertThat(exact).as("%s", expression).isNull();
        } else {
          Range range = Range.fromValue(bounded);
          assertThat(exact).as("%s", expression).isBetween(range.lower(), range.upper());
        }
      }
    }
    assertThat(rangeCount).isGreaterThan(4000);
  }

  @Test
  void extractsNoBoundsFromAnApproximateTimestamp() {
    Expression minute =
        createCall(
            Operator.EXTRACT,
            ColumnType.of(Kind.BIGINT),
            new Expression.Literal("MINUTE_OF_HOUR", ColumnType.of(Kind.VARCHAR)),
            new Expression.ColumnReference(0, ColumnType.of(Kind.TIMESTAMP)));

    assertThat(compiler.compileExpression(minute).evaluateRow(new Object[] {createRange(59_999)}))
        .isEqualTo(Uncertain.UNKNOWN);
  }

  private CompiledExpression<Object[]> compileLike() {
    ColumnType text = ColumnType.of(Kind.VARCHAR);
    return compiler.compileExpression(
        createCall(
            Operator.LIKE,
            BOOLEAN,
            new Expression.ColumnReference(0, text),
            new Expression.ColumnReference(1, text)));
  }

  @Test
  void matchesALongRepetitiveLikePatternWithinOneCpuSecond() {
    CompiledExpression<Object[]> like = compileLike();
    Object[] row = {"я".repeat(65_000) + "b", "%" + "я_".repeat(16_000) + "b%"};
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();

    assertThat(like.evaluateRow(row)).isEqualTo(true);
    assertThat(threads.getCurrentThreadCpuTime() - startNanos).isLessThan(1_000_000_000L);
  }

  @Test
  void matchesLongLikePatternAsRegularExpressionDoes() {
    CompiledExpression<Object[]> like = compileLike();
    String[] symbols = {"a", "b", "😀", "\uF600"};
    int matchCount = 0;
    for (int trial = 0; trial < 2_000; trial++) {
      StringBuilder value = new StringBuilder();
      StringBuilder pattern = new StringBuilder();
      for (int remaining = random.nextInt(200); remaining > 0; remaining--) {
        String symbol = symbols[random.nextInt(symbols.length)];
        value.append(symbol);
        pattern.append(
            switch (random.nextInt(150)) {
              case 0 -> "%";
              case 1 -> "😀";
              case 2, 3, 4 -> "_";
              default -> symbol;
            });
      }
      boolean expected =
          value.toString().matches(pattern.toString().replace("%", ".*").replace('_', '.'));
      matchCount += expected ? 1 : 0;

      assertThat(like.evaluateRow(new Object[] {value.toString(), pattern.toString()}))
          .as("%s LIKE %s", value, pattern)
          .isEqualTo(expected);
    }
    assertThat(matchCount).isBetween(500, 1_500);
  }

  @Test
  void matchesLikePatternAsRegularExpressionDoes() {
    CompiledExpression<Object[]> like = compileLike();
    for (int trial = 0; trial < 20_000; trial++) {
      String value = generateText("a", "b", "😀", "😁", "%");
      String pattern = generateText("a", "😀", "%", "_");

      assertThat(like.evaluateRow(new Object[] {value, pattern}))
          .as("%s LIKE %s", value, pattern)
          .isEqualTo(value.matches(pattern.replace("%", ".*").replace('_', '.')));
    }
  }

  private String generateText(String... symbols) {
    return String.join(
        "",
        random
            .ints(random.nextInt(6), 0, symbols.length)
            .mapToObj(index -> symbols[index])
            .toList());
  }

  private static Range createRange(int lower) {
    return new Range(BigDecimal.valueOf(lower), BigDecimal.valueOf(lower + 2));
  }

  private Expression generateNumber(int depth) {
    ColumnType type = NUMBER_TYPES.get(random.nextInt(2));
    if (depth == 0) {
      return random.nextInt(4) > 0
          ? new Expression.ColumnReference(random.nextInt(2), type)
          : new Expression.Literal(
              random.nextInt(5) == 0 ? null : "" + random.nextInt(-3, 4), type);
    }
    Expression first = generateNumber(depth - 1);
    Expression second = generateNumber(random.nextInt(depth));
    return switch (random.nextInt(5)) {
      case 0 -> createCall(selectOperator(Operator.ABS, Operator.CAST), type, first);
      case 1 -> createCall(Operator.CASE, type, generateCondition(depth - 1), first, second);
      case 2 -> createCall(Operator.COALESCE, type, first, second);
      default -> createCall(selectOperator(Operator.ADD, Operator.MODULO), type, first, second);
    };
  }

  private Expression generateCondition(int depth) {
    return switch (random.nextInt(depth == 0 ? 2 : 4)) {
      case 0 ->
          createCall(
              selectOperator(Operator.EQUAL, Operator.GREATER_OR_EQUAL),
              BOOLEAN,
              generateNumber(depth),
              generateNumber(0));
      case 1 -> createCall(Operator.IS_NULL, BOOLEAN, generateNumber(depth));
      case 2 -> createCall(Operator.NOT, BOOLEAN, generateCondition(depth - 1));
      default ->
          createCall(
              selectOperator(Operator.AND, Operator.OR),
              BOOLEAN,
              generateCondition(depth - 1),
              generateCondition(depth - 1));
    };
  }

  private Operator selectOperator(Operator first, Operator last) {
    return Operator.values()[random.nextInt(first.ordinal(), last.ordinal() + 1)];
  }

  private static Expression createCall(Operator operator, ColumnType type, Expression... operands) {
    return new Expression.Call(operator, List.of(operands), type);
  }
}
