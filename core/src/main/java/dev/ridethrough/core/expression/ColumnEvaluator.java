package dev.ridethrough.core.expression;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression for all rows at once, on longs. It leaves a row unresolved unless it is
 * certain to agree with {@link ExpressionCompiler}, which alone defines errors and intervals.
 *
 * @param columnReader returns an input column that is not VARCHAR
 * @param rowCompiler returns the value by row of a subexpression that has no kernel, such as one
 *     that reads text
 */
public record ColumnEvaluator(
    int rowCount,
    Function<ColumnReference, LongColumn> columnReader,
    Function<Expression, IntFunction<@Nullable Object>> rowCompiler) {
  /** {@code expression} is not VARCHAR. */
  public LongColumn evaluateExpression(Expression expression) {
    return switch (expression) {
      case ColumnReference column -> columnReader.apply(column);
      case Literal literal -> evaluateLiteral(literal);
      case Call call -> evaluateCall(call);
    };
  }

  /** Returns the values in the stored form of {@code type}, whose scale is not smaller. */
  private LongColumn evaluateAs(Expression expression, ColumnType type) {
    return NumberKernels.changeScale(
        evaluateExpression(expression), type.scale() - expression.type().scale(), true, rowCount);
  }

  private LongColumn evaluateLiteral(Literal literal) {
    LongColumn single = LongColumn.fromValues(1, literal.type(), _ -> Values.parseLiteral(literal));
    LongColumn column = new LongColumn(new long[rowCount]);
    Arrays.fill(column.values(), single.values()[0]);
    column.nullRows().set(0, rowCount, single.nullRows().get(0));
    column.unresolvedRows().set(0, rowCount, single.unresolvedRows().get(0));
    return column;
  }

  private LongColumn evaluateCall(Call call) {
    List<Expression> operands = call.operands();
    LongUnaryOperator timeFunction = CompiledFunctions.compileTimeFunction(call);
    if (timeFunction != null) {
      return NumberKernels.mapValues(
          evaluateExpression(operands.getFirst()), timeFunction, rowCount);
    }
    if (operands.stream().anyMatch(operand -> operand.type().kind() == Kind.VARCHAR)) {
      return evaluateRows(call);
    }
    if (InList.fromCall(call) instanceof InList list) {
      return list.type().kind() == Kind.VARCHAR || list.type().scale() > LongColumn.MAX_SCALE
          ? evaluateRows(call)
          : list.testColumn(evaluateAs(list.value(), list.type()), rowCount);
    }
    return switch (call.operator()) {
      case AND, OR -> evaluateConnective(call);
      case CASE, COALESCE -> evaluateAlternatives(call);
      case NOT ->
          NumberKernels.mapValues(
              evaluateExpression(operands.getFirst()), value -> value ^ 1, rowCount);
      case IS_NULL -> evaluateNullTest(evaluateExpression(operands.getFirst()));
      case EQUAL, NOT_EQUAL, LESS_THAN, LESS_OR_EQUAL, GREATER_THAN, GREATER_OR_EQUAL -> {
        ColumnType type = findFinerType(operands);
        yield NumberKernels.compareValues(
            call.operator(),
            evaluateAs(operands.getFirst(), type),
            evaluateAs(operands.getLast(), type),
            rowCount);
      }
      case DOUBLE_BIN ->
          NumberKernels.mapValues(
              evaluateExpression(operands.getFirst()), DoubleBins::computeBin, rowCount);
      default ->
          call.type().kind() == Kind.DOUBLE ? evaluateDoubleCall(call) : evaluateDecimalCall(call);
    };
  }

  private LongColumn evaluateDoubleCall(Call call) {
    Expression first = call.operands().getFirst();
    return switch (call.operator()) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, POWER, GREATEST, LEAST ->
          NumberKernels.combineDoubles(
              call.operator(),
              evaluateExpression(first),
              evaluateExpression(call.operands().getLast()),
              rowCount);
      case ROUND ->
          call.operands().size() == 1
              ? evaluateRows(call)
              : NumberKernels.combineDoubles(
                  Operator.ROUND,
                  evaluateExpression(first),
                  evaluateExpression(call.operands().getLast()),
                  rowCount);
      case ABS -> NumberKernels.mapDoubles(evaluateExpression(first), Math::abs, rowCount);
      case FLOOR -> NumberKernels.mapDoubles(evaluateExpression(first), Math::floor, rowCount);
      case CEIL -> NumberKernels.mapDoubles(evaluateExpression(first), Math::ceil, rowCount);
      case SQRT -> NumberKernels.mapDoubles(evaluateExpression(first), Math::sqrt, rowCount);
      case CAST ->
          first.type().kind() == Kind.DOUBLE || !NumberKernels.supportsScale(first.type().scale())
              ? evaluateRows(call)
              : NumberKernels.convertToDoubles(
                  evaluateExpression(first), first.type().scale(), rowCount);
      default -> evaluateRows(call);
    };
  }

  private LongColumn evaluateDecimalCall(Call call) {
    Expression left = call.operands().getFirst();
    Expression right = call.operands().getLast();
    ColumnType type = call.type();
    if (left.type().kind() == Kind.DOUBLE) {
      return evaluateRows(call);
    }
    boolean roundsHalfUp = type.kind() == Kind.DECIMAL;
    int scaleChange = type.scale() - left.type().scale();
    return switch (call.operator()) {
      case ADD, SUBTRACT, MODULO, GREATEST, LEAST ->
          NumberKernels.combineLongs(
              call.operator(), evaluateAs(left, type), evaluateAs(right, type), rowCount);
      case MULTIPLY ->
          scaleChange == right.type().scale()
              ? NumberKernels.combineLongs(
                  Operator.MULTIPLY, evaluateExpression(left), evaluateExpression(right), rowCount)
              : evaluateRows(call);
      case DIVIDE ->
          scaleChange + right.type().scale() < 0
              ? evaluateRows(call)
              : NumberKernels.divideLongs(
                  NumberKernels.changeScale(
                      evaluateExpression(left), scaleChange + right.type().scale(), true, rowCount),
                  evaluateExpression(right),
                  roundsHalfUp,
                  rowCount);
      case ABS -> NumberKernels.computeMagnitudes(evaluateAs(left, type), rowCount);
      case ROUND ->
          NumberKernels.changeScale(evaluateExpression(left), scaleChange, true, rowCount);
      case CAST ->
          NumberKernels.checkRange(
              NumberKernels.changeScale(
                  evaluateExpression(left), scaleChange, roundsHalfUp, rowCount),
              type,
              rowCount);
      case FLOOR, CEIL ->
          scaleChange <= 0 && NumberKernels.supportsScale(-scaleChange)
              ? NumberKernels.roundToward(
                  evaluateExpression(left),
                  -scaleChange,
                  call.operator() == Operator.CEIL,
                  rowCount)
              : evaluateRows(call);
      default -> evaluateRows(call);
    };
  }

  private LongColumn evaluateRows(Expression expression) {
    return LongColumn.fromValues(rowCount, expression.type(), rowCompiler.apply(expression));
  }

  private LongColumn evaluateNullTest(LongColumn operand) {
    LongColumn result = new LongColumn(new long[rowCount], new BitSet(), operand.unresolvedRows());
    operand.nullRows().stream().forEach(row -> result.values()[row] = 1);
    return result;
  }

  /** An operand after the decisive one cannot make a row unresolved. */
  private LongColumn evaluateConnective(Call call) {
    long decisiveValue = call.operator() == Operator.OR ? 1 : 0;
    LongColumn result = new LongColumn(new long[rowCount]);
    BitSet decidedRows = new BitSet();
    for (Expression operand : call.operands()) {
      LongColumn column = evaluateExpression(operand);
      addUndecidedRows(result.unresolvedRows(), column.unresolvedRows(), decidedRows);
      result.nullRows().or(column.nullRows());
      decidedRows.or(findRows(column, decisiveValue));
    }
    result.nullRows().andNot(decidedRows);
    Arrays.fill(result.values(), decisiveValue ^ 1);
    decidedRows.stream().forEach(row -> result.values()[row] = decisiveValue);
    return result;
  }

  /** Each row takes its value from the first alternative that applies to it. */
  private LongColumn evaluateAlternatives(Call call) {
    List<Expression> operands = call.operands();
    LongColumn result = new LongColumn(new long[rowCount]);
    BitSet decidedRows = new BitSet();
    int index = 0;
    while (index < operands.size()) {
      BitSet rows = new BitSet();
      rows.set(0, rowCount);
      if (call.operator() == Operator.CASE && index + 1 < operands.size()) {
        LongColumn condition = evaluateExpression(operands.get(index++));
        addUndecidedRows(result.unresolvedRows(), condition.unresolvedRows(), decidedRows);
        rows = findRows(condition, 1);
      }
      LongColumn alternative = evaluateAs(operands.get(index++), call.type());
      if (call.operator() == Operator.COALESCE && index < operands.size()) {
        rows.andNot(alternative.nullRows());
        rows.or(alternative.unresolvedRows());
      }
      rows.andNot(decidedRows);
      copyRows(alternative, rows, result);
      decidedRows.or(rows);
    }
    return result;
  }

  private static void copyRows(LongColumn source, BitSet rows, LongColumn target) {
    long[] words = rows.toLongArray();
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      for (long bits = words[wordIndex]; bits != 0; bits &= bits - 1) {
        int row = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits);
        target.values()[row] = source.values()[row];
      }
    }
    BitSet flags = (BitSet) rows.clone();
    flags.and(source.nullRows());
    target.nullRows().or(flags);
    flags = (BitSet) rows.clone();
    flags.and(source.unresolvedRows());
    target.unresolvedRows().or(flags);
  }

  private static void addUndecidedRows(BitSet target, BitSet rows, BitSet decidedRows) {
    BitSet undecidedRows = (BitSet) rows.clone();
    undecidedRows.andNot(decidedRows);
    target.or(undecidedRows);
  }

  /** Returns the rows of a BOOLEAN column that are not NULL and equal {@code value}. */
  private BitSet findRows(LongColumn column, long value) {
    long[] words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
    long[] values = column.values();
    for (int row = 0; row < rowCount; row++) {
      words[row >>> 6] |= ((values[row] ^ value ^ 1) & 1) << row;
    }
    BitSet rows = BitSet.valueOf(words);
    rows.andNot(column.nullRows());
    return rows;
  }

  private static ColumnType findFinerType(List<Expression> operands) {
    ColumnType first = operands.getFirst().type();
    ColumnType last = operands.getLast().type();
    return first.scale() >= last.scale() ? first : last;
  }
}
