package dev.ridethrough.sql;

import static dev.ridethrough.sql.Expressions.BIGINT;
import static dev.ridethrough.sql.Expressions.BOOLEAN;
import static dev.ridethrough.sql.Expressions.NULL;
import static dev.ridethrough.sql.Expressions.VARCHAR;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;

/** Creates the calls that implement one SQL construct, checking operand types and limits. */
record CallFactory(SqlCall node) {
  /** The least scale of a DECIMAL quotient. */
  private static final int MIN_QUOTIENT_SCALE = 6;

  /** Calcite prefixes some built-in names with a dollar sign. */
  String getName() {
    return node.getOperator().getName().toUpperCase(Locale.ROOT).replace("$", "");
  }

  Expression createCall(Operator operator, Expression... operands) {
    return createCall(operator, List.of(operands));
  }

  Expression createCall(Operator operator, List<Expression> operands) {
    ColumnType type = inferType(operator, operands);
    boolean takesDoubles =
        type.equals(Expressions.DOUBLE)
            || operands.stream().anyMatch(operand -> operand.type().equals(Expressions.DOUBLE));
    return createTypedCall(
        operator,
        operands.stream()
            .map(
                operand ->
                    takesDoubles && operand.type().holdsNumbers()
                        ? widenValue(operand, Expressions.DOUBLE)
                        : operand)
            .toList(),
        type);
  }

  /** Converts {@code value} to the result of {@link #findCommonType}, which cannot fail. */
  Expression widenValue(Expression value, ColumnType type) {
    if (value.equals(NULL)) {
      return new Expression.Literal(null, type);
    }
    if (type.equals(Expressions.DOUBLE) && !value.type().equals(type)) {
      return value instanceof Expression.Literal(String text, _) && text != null
          ? new Expression.Literal(BigDecimal.valueOf(Double.parseDouble(text)).toString(), type)
          : createTypedCall(Operator.CAST, List.of(value), type);
    }
    return value.type().scale() == type.scale()
        ? value
        : createTypedCall(Operator.COALESCE, List.of(value), type);
  }

  Expression createTypedCall(Operator operator, List<Expression> operands, ColumnType type) {
    Call call = new Call(operator, List.copyOf(operands), type);
    if (Expressions.countNodes(call) > Limits.MAX_EXPRESSION_NODE_COUNT
        || Expressions.measureDepth(call) > Limits.MAX_NESTING_DEPTH) {
      throw createSizeError(node);
    }
    return call;
  }

  static QueryException createSizeError(SqlNode node) {
    return new QueryException(
        SqlErrorCode.LIMIT_EXCEEDED,
        node,
        "the expression has more than %d nodes or %d levels"
            .formatted(Limits.MAX_EXPRESSION_NODE_COUNT, Limits.MAX_NESTING_DEPTH));
  }

  ColumnType createDecimalType(int scale) {
    if (scale > Limits.MAX_STORED_PRECISION) {
      throw new QueryException(
          SqlErrorCode.NUMBER_OUT_OF_RANGE,
          node,
          "the result of %s has scale %d, above the limit of %d; ROUND or CAST an operand"
              .formatted(getName(), scale, Limits.MAX_STORED_PRECISION));
    }
    return new ColumnType(Kind.DECIMAL, Limits.MAX_COMPUTED_PRECISION, scale);
  }

  ColumnType createQuotientType(ColumnType operandType) {
    return createDecimalType(Math.max(MIN_QUOTIENT_SCALE, operandType.scale()));
  }

  /**
   * Returns DOUBLE if an operand is, BIGINT if all are integers, else DECIMAL with their largest
   * scale.
   */
  ColumnType checkNumbers(List<Expression> operands) {
    ColumnType type = BIGINT;
    for (Expression operand : operands) {
      if (!operand.equals(NULL) && !operand.type().holdsNumbers()) {
        throw createTypeError("a number", operand);
      }
      if (operand.type().kind() == Kind.DECIMAL) {
        type = createDecimalType(Math.max(type.scale(), operand.type().scale()));
      }
    }
    return operands.stream().anyMatch(operand -> operand.type().equals(Expressions.DOUBLE))
        ? Expressions.DOUBLE
        : type;
  }

  ColumnType checkType(List<Expression> operands, ColumnType expectedType) {
    for (Expression operand : operands) {
      if (!operand.equals(NULL) && !operand.type().equals(expectedType)) {
        throw createTypeError(expectedType.toString(), operand);
      }
    }
    return expectedType;
  }

  private ColumnType inferType(Operator operator, List<Expression> operands) {
    return switch (operator) {
      case ADD, SUBTRACT, MODULO, ABS -> checkNumbers(operands);
      case MULTIPLY ->
          checkNumbers(operands).kind() != Kind.DECIMAL
              ? checkNumbers(operands)
              : createDecimalType(operands.stream().mapToInt(value -> value.type().scale()).sum());
      case DIVIDE -> {
        ColumnType type = checkNumbers(operands);
        yield type.kind() != Kind.DECIMAL ? type : createQuotientType(type);
      }
      case SQRT_OF_QUOTIENT -> createQuotientType(checkNumbers(operands));
      case AT_TIME_ZONE, FROM_TIME_ZONE -> Expressions.TIMESTAMP;
      case FLOOR, CEIL, ROUND, CAST ->
          checkNumbers(operands).kind() != Kind.DECIMAL
              ? checkNumbers(operands)
              : createDecimalType(0);
      case EQUAL, NOT_EQUAL, LESS_THAN, LESS_OR_EQUAL, GREATER_THAN, GREATER_OR_EQUAL -> {
        findCommonType(operands);
        yield BOOLEAN;
      }
      case AND, OR, NOT -> checkType(operands, BOOLEAN);
      case UPPER, LOWER, CONCAT -> checkType(operands, VARCHAR);
      case SUBSTRING, LEFT, TRIM, SPLIT_INDEX, REGEXP_EXTRACT ->
          checkType(List.of(operands.getFirst()), VARCHAR);
      case EXTRACT -> {
        checkType(List.of(operands.getLast()), Expressions.TIMESTAMP);
        yield BIGINT;
      }
      case LIKE -> {
        checkType(operands, VARCHAR);
        yield BOOLEAN;
      }
      case IS_NULL -> BOOLEAN;
      case SQRT, POWER -> {
        checkNumbers(operands);
        yield Expressions.DOUBLE;
      }
      case DATE_FORMAT -> {
        checkType(List.of(operands.getFirst()), Expressions.TIMESTAMP);
        yield VARCHAR;
      }
      case LOOKUP, WINDOW_START, WINDOW_END, DOUBLE_BIN, BIN_VALUE, EXACT_VALUE ->
          throw new IllegalArgumentException("operator=" + operator + " is no SQL function");
      case COALESCE, GREATEST, LEAST -> findCommonType(operands);
      case CASE -> inferCaseType(operands);
    };
  }

  private ColumnType inferCaseType(List<Expression> operands) {
    List<Expression> results = new ArrayList<>();
    for (int index = 0; index + 1 < operands.size(); index += 2) {
      checkType(List.of(operands.get(index)), BOOLEAN);
      results.add(operands.get(index + 1));
    }
    results.add(operands.getLast());
    return findCommonType(results);
  }

  ColumnType findCommonType(List<Expression> operands) {
    ColumnType firstType =
        operands.stream().filter(operand -> !operand.equals(NULL)).findFirst().orElse(NULL).type();
    return firstType.holdsNumbers() ? checkNumbers(operands) : checkType(operands, firstType);
  }

  private QueryException createTypeError(String expectedType, Expression operand) {
    return new QueryException(
        SqlErrorCode.TYPE_MISMATCH,
        node,
        "%s expects %s, but an operand is %s".formatted(getName(), expectedType, operand.type()));
  }
}
