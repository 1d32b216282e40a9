package dev.ridethrough.core.expression;

import static dev.ridethrough.core.expression.Uncertain.UNKNOWN;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Lookup;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns expressions into closures. One evaluator serves exact and {@link Uncertain} inputs: the
 * result for uncertain inputs contains the result for every exact input within their bounds.
 */
public final class ExpressionCompiler<R> {
  /** What a division by zero or a failed CAST does. */
  public enum ErrorMode {
    THROW_ARITHMETIC_EXCEPTION,
    RETURN_NULL
  }

  private final Function<ColumnReference, CompiledExpression<R>> columnCompiler;
  private final ErrorMode errorMode;
  private final Supplier<TableReader> tables;

  public ExpressionCompiler(
      Function<ColumnReference, CompiledExpression<R>> columnCompiler, ErrorMode errorMode) {
    this(
        columnCompiler,
        errorMode,
        () -> {
          throw new IllegalArgumentException("the expression has a LOOKUP, but no tables");
        });
  }

  /** {@code tables} is called when a lookup is compiled. */
  public ExpressionCompiler(
      Function<ColumnReference, CompiledExpression<R>> columnCompiler,
      ErrorMode errorMode,
      Supplier<TableReader> tables) {
    this.tables = tables;
    this.columnCompiler = columnCompiler;
    this.errorMode = errorMode;
  }

  public List<CompiledExpression<R>> compileExpressions(List<Expression> expressions) {
    return expressions.stream().map(this::compileExpression).toList();
  }

  public CompiledExpression<R> compileExpression(Expression expression) {
    return switch (expression) {
      case ColumnReference column -> columnCompiler.apply(column);
      case Literal literal -> {
        Object value = Values.parseLiteral(literal);
        yield row -> value;
      }
      case Call call -> compileCall(call, compileExpressions(call.operands()));
    };
  }

  private CompiledExpression<R> compileCall(Call call, List<CompiledExpression<R>> operands) {
    CompiledExpression<R> first = operands.getFirst();
    CompiledExpression<R> last = operands.getLast();
    CompiledFunctions.Function function = CompiledFunctions.compileFunction(call);
    if (function != null) {
      return row -> applyFunction(function, first.evaluateRow(row));
    }
    return switch (call.operator()) {
      case AND -> row -> evaluateConnective(operands, false, row);
      case OR -> {
        CompiledExpression<R> connective = row -> evaluateConnective(operands, true, row);
        yield InList.fromCall(call) instanceof InList list
            ? list.compileTest(compileExpression(list.value()), connective)
            : connective;
      }
      case CASE -> row -> evaluateCase(operands, 0, row);
      case LOOKUP -> compileLookup(Objects.requireNonNull(Lookup.fromExpression(call)));
      case COALESCE -> row -> evaluateCoalesce(operands, row);

      case IS_NULL ->
          row -> {
            Object value = first.evaluateRow(row);
            return value == UNKNOWN ? UNKNOWN : Boolean.valueOf(value == null);
          };
      default ->
          operands.size() == 1
              ? row -> applyUnary(call, first.evaluateRow(row))
              : row -> applyBinary(call, first.evaluateRow(row), last.evaluateRow(row));
    };
  }

  private @Nullable Object applyFunction(
      CompiledFunctions.Function function, @Nullable Object operand) {
    if (operand == null) {
      return null;
    }
    try {
      return operand instanceof Uncertain ? UNKNOWN : function.applyFunction(operand);
    } catch (ArithmeticException error) {
      return handleError(error);
    }
  }

  private @Nullable Object applyUnary(Call call, @Nullable Object operand) {
    if (operand == null) {
      return null;
    }
    try {
      return operand instanceof Uncertain uncertain
          ? IntervalOperations.applyUnary(call, uncertain)
          : ExactOperations.applyUnary(call, operand);
    } catch (ArithmeticException error) {
      return operand instanceof Uncertain ? UNKNOWN : handleError(error);
    }
  }

  private @Nullable Object applyBinary(Call call, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return null;
    }
    boolean isUncertain = left instanceof Uncertain || right instanceof Uncertain;
    try {
      return isUncertain
          ? IntervalOperations.applyBinary(call, left, right)
          : ExactOperations.applyBinary(call, left, right);
    } catch (ArithmeticException error) {
      return isUncertain ? UNKNOWN : handleError(error);
    }
  }

  private CompiledExpression<R> compileLookup(Lookup lookup) {
    TableReader reader = tables.get();
    CompiledExpression<R> keys = compileExpression(lookup.key());
    CompiledExpression<R> times = compileExpression(lookup.time());
    return row -> {
      Object key = keys.evaluateRow(row);
      Object time = times.evaluateRow(row);
      if (key == null || time == null) {
        return lookup.columnIndex() == Lookup.ROW_EXISTS ? false : null;
      }
      return key instanceof Uncertain || time instanceof Uncertain
          ? UNKNOWN
          : reader.readValue(lookup, key, ((BigDecimal) time).longValueExact());
    };
  }

  private @Nullable Object handleError(ArithmeticException error) {
    if (errorMode == ErrorMode.THROW_ARITHMETIC_EXCEPTION) {
      throw error;
    }
    return null;
  }

  /** Evaluates AND if {@code decisiveValue} is false, and OR if it is true. */
  private @Nullable Object evaluateConnective(
      List<CompiledExpression<R>> operands, boolean decisiveValue, R row) {
    Object result = !decisiveValue;
    for (CompiledExpression<R> operand : operands) {
      Object value;
      try {
        value = operand.evaluateRow(row);
      } catch (ArithmeticException error) {
        if (decisiveValue || result != null) {
          throw error;
        }
        // After a NULL operand the AND cannot be true, so that operand protects this one.
        continue;
      }
      if (value instanceof Boolean condition) {
        if (condition == decisiveValue) {
          return condition;
        }
      } else if (result != UNKNOWN) {
        result = value;
      }
    }
    return result;
  }

  private @Nullable Object evaluateCase(
      List<CompiledExpression<R>> operands, int firstConditionIndex, R row) {
    for (int index = firstConditionIndex; index + 1 < operands.size(); index += 2) {
      Object condition = operands.get(index).evaluateRow(row);
      if (condition == UNKNOWN) {
        return Uncertain.mergeAlternatives(
            operands.get(index + 1).evaluateRow(row), evaluateCase(operands, index + 2, row));
      }
      if (Boolean.TRUE.equals(condition)) {
        return operands.get(index + 1).evaluateRow(row);
      }
    }
    return operands.getLast().evaluateRow(row);
  }

  private @Nullable Object evaluateCoalesce(List<CompiledExpression<R>> operands, R row) {
    for (CompiledExpression<R> operand : operands) {
      Object value = operand.evaluateRow(row);
      if (value != null) {
        return value;
      }
    }
    return null;
  }
}
