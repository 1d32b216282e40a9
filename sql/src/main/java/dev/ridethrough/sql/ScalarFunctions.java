package dev.ridethrough.sql;

import static dev.ridethrough.sql.Expressions.FALSE;
import static dev.ridethrough.sql.Expressions.NULL;
import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlCase;
import org.jspecify.annotations.Nullable;

/** Translates one scalar SQL operator or function. Anything not listed here is refused. */
final class ScalarFunctions {
  private static final int MILLISECOND_PRECISION = 3;

  private final SqlCall node;
  private final CallFactory factory;
  private final @Nullable ZoneSnapshot timeZone;
  private final Function<SqlNode, Expression> operandBinder;

  ScalarFunctions(
      SqlCall node, @Nullable ZoneSnapshot timeZone, Function<SqlNode, Expression> operandBinder) {
    this.node = node;
    this.timeZone = timeZone;
    this.factory = new CallFactory(node);
    this.operandBinder = operandBinder;
  }

  Expression bindCall() {
    String name = factory.getName();
    if (node.getFunctionQuantifier() != null) {
      throw refuseConstruct(node, name + "(" + node.getFunctionQuantifier() + " ...)");
    }
    TimeFunctions times = new TimeFunctions(factory, timeZone, operandBinder);
    if (times.hasIntervalOperand()) {
      return times.bindShift();
    }
    TextFunctions texts = new TextFunctions(factory, times, operandBinder);
    return switch (name) {
      case "+" -> node.operandCount() == 1 ? bindSign(Operator.ADD) : bindFixed(Operator.ADD, 2);
      case "-" ->
          node.operandCount() == 1 ? bindSign(Operator.SUBTRACT) : bindFixed(Operator.SUBTRACT, 2);
      case "*" -> bindFixed(Operator.MULTIPLY, 2);
      case "/" -> bindFixed(Operator.DIVIDE, 2);
      case "%", "MOD" -> bindFixed(Operator.MODULO, 2);
      case "=" -> bindFixed(Operator.EQUAL, 2);
      case "<>" -> bindFixed(Operator.NOT_EQUAL, 2);
      case "<" -> bindFixed(Operator.LESS_THAN, 2);
      case "<=" -> bindFixed(Operator.LESS_OR_EQUAL, 2);
      case ">" -> bindFixed(Operator.GREATER_THAN, 2);
      case ">=" -> bindFixed(Operator.GREATER_OR_EQUAL, 2);
      case "||" -> bindFixed(Operator.CONCAT, 2);
      case "AND", "OR" -> bindConnective(Operator.valueOf(name));
      case "NOT", "ABS", "FLOOR", "CEIL", "UPPER", "LOWER" -> bindFixed(Operator.valueOf(name), 1);
      case "COALESCE" -> bindFixed(Operator.COALESCE, Math.max(1, node.operandCount()));
      case "IFNULL" -> bindFixed(Operator.COALESCE, 2);
      case "IF" -> bindFixed(Operator.CASE, 3);
      case "NULLIF" -> bindNullIf();
      case "CASE" -> bindCase();
      case "ROUND" -> bindRound();
      case "SQRT" -> bindFixed(Operator.SQRT, 1);
      case "POWER", "POW" -> bindFixed(Operator.POWER, 2);
      case "GREATEST", "LEAST" ->
          bindOperands(Math.max(1, node.operandCount())).stream()
              .reduce((left, right) -> factory.createCall(Operator.valueOf(name), left, right))
              .orElseThrow();
      case "EXTRACT" -> times.bindExtract();
      case "TIMESTAMPDIFF" -> times.bindDifference();
      case "DATE_FORMAT" -> texts.bindDateFormat();
      case "CONCAT" -> texts.bindConcat();
      case "TRIM" -> texts.bindTrim();
      case "SPLIT_INDEX" -> texts.bindSplitIndex();
      case "REGEXP_EXTRACT" -> texts.bindRegexpExtract();
      case "SUBSTRING" -> bindSubstring();
      case "CAST" -> bindCast(texts);
      default -> bindPredicate(name);
    };
  }

  private Expression bindPredicate(String name) {
    String positiveName = name.replace("NOT ", "");
    Expression predicate =
        switch (positiveName) {
          case "IS NULL" -> bindFixed(Operator.IS_NULL, 1);
          case "IS TRUE" -> factory.createCall(Operator.COALESCE, bindCondition(), FALSE);
          case "IS FALSE" -> factory.createCall(Operator.COALESCE, negate(bindCondition()), FALSE);
          case "IS DISTINCT FROM" -> bindDistinctFrom();
          case "BETWEEN ASYMMETRIC" -> bindBetween();
          case "IN" -> bindIn();
          case "LIKE" -> bindLike();
          case "TUMBLE", "HOP", "CUMULATE", "TUMBLE_START", "TUMBLE_END", "HOP_START", "HOP_END" ->
              throw refuseConstruct(node, name + " outside FROM", WindowFunction.USAGE);
          default -> throw refuseConstruct(node, name);
        };
    return name.equals(positiveName) ? predicate : negate(predicate);
  }

  private Expression bindFixed(Operator operator, int operandCount) {
    return factory.createCall(operator, bindOperands(operandCount));
  }

  private List<Expression> bindOperands(int operandCount) {
    if (node.operandCount() != operandCount) {
      throw refuseConstruct(
          node, "%s with %d arguments".formatted(factory.getName(), node.operandCount()));
    }
    return node.getOperandList().stream().map(operandBinder).toList();
  }

  /** Flattens {@code a OR b OR c}, so that a long chain does not count as deep nesting. */
  private Expression bindConnective(Operator operator) {
    List<SqlNode> reversedOperands = new ArrayList<>();
    SqlNode left = node;
    while (left instanceof SqlCall call && call.getKind() == node.getKind()) {
      reversedOperands.add(call.operand(1));
      left = call.operand(0);
    }
    reversedOperands.add(left);
    return factory.createCall(
        operator, reversedOperands.reversed().stream().map(operandBinder).toList());
  }

  private Expression bindSign(Operator operator) {
    return factory.createCall(
        operator, new Literal("0", Expressions.BIGINT), operandBinder.apply(node.operand(0)));
  }

  private Expression bindCondition() {
    List<Expression> operands = bindOperands(1);
    factory.checkType(operands, Expressions.BOOLEAN);
    return operands.getFirst();
  }

  private Expression negate(Expression condition) {
    return factory.createCall(Operator.NOT, condition);
  }

  private Expression bindNullIf() {
    List<Expression> operands = bindOperands(2);
    Expression equal = factory.createCall(Operator.EQUAL, operands);
    return factory.createCall(Operator.CASE, equal, NULL, operands.getFirst());
  }

  private Expression bindDistinctFrom() {
    List<Expression> operands = bindOperands(2);
    return factory.createCall(
        Operator.COALESCE,
        factory.createCall(Operator.NOT_EQUAL, operands),
        factory.createCall(
            Operator.NOT_EQUAL,
            operands.stream().map(value -> factory.createCall(Operator.IS_NULL, value)).toList()));
  }

  private Expression bindBetween() {
    List<Expression> operands = bindOperands(3);
    return factory.createCall(
        Operator.AND,
        factory.createCall(Operator.GREATER_OR_EQUAL, operands.get(0), operands.get(1)),
        factory.createCall(Operator.LESS_OR_EQUAL, operands.get(0), operands.get(2)));
  }

  private Expression bindIn() {
    if (!(node.operand(1) instanceof SqlNodeList elements)) {
      throw refuseConstruct(node, "IN with a subquery");
    }
    Expression value = operandBinder.apply(node.operand(0));
    return factory.createCall(
        Operator.OR,
        elements.stream()
            .map(element -> factory.createCall(Operator.EQUAL, value, operandBinder.apply(element)))
            .toList());
  }

  private Expression bindLike() {
    if (node.operandCount() > 2) {
      throw refuseConstruct(node, "LIKE with ESCAPE");
    }
    return bindFixed(Operator.LIKE, 2);
  }

  /** The parser has already rewritten {@code CASE value WHEN} and added {@code ELSE NULL}. */
  private Expression bindCase() {
    SqlCase sqlCase = (SqlCase) node;
    List<Expression> operands = new ArrayList<>();
    for (int index = 0; index < sqlCase.getWhenOperands().size(); index++) {
      operands.add(operandBinder.apply(sqlCase.getWhenOperands().get(index)));
      operands.add(operandBinder.apply(sqlCase.getThenOperands().get(index)));
    }
    SqlNode elseResult = sqlCase.getElseOperand();
    operands.add(elseResult == null ? NULL : operandBinder.apply(elseResult));
    return factory.createCall(Operator.CASE, operands);
  }

  private Expression bindRound() {
    if (node.operandCount() == 1) {
      return bindFixed(Operator.ROUND, 1);
    }
    List<Expression> operands = bindOperands(2);
    if (!(operands.getLast() instanceof Literal(String digitCount, _))
        || !String.valueOf(digitCount).matches("\\d{1,2}")) {
      throw refuseConstruct(node, "ROUND to a digit count that is negative or not a constant");
    }
    List<Expression> value = operands.subList(0, 1);
    if (value.getFirst().type().equals(Expressions.DOUBLE)) {
      return factory.createCall(Operator.ROUND, operands);
    }
    int scale = Integer.parseInt(digitCount);
    return scale >= factory.checkNumbers(value).scale()
        ? value.getFirst()
        : factory.createTypedCall(Operator.ROUND, value, factory.createDecimalType(scale));
  }

  private Expression bindSubstring() {
    List<Expression> operands = bindOperands(Math.clamp(node.operandCount(), 2, 3));
    checkSubstringArgument(operands.get(1), "start", 1);
    Expression suffix = factory.createCall(Operator.SUBSTRING, operands.subList(0, 2));
    if (operands.size() == 2) {
      return suffix;
    }
    checkSubstringArgument(operands.get(2), "length", 0);
    return factory.createCall(Operator.LEFT, suffix, operands.get(2));
  }

  private void checkSubstringArgument(Expression argument, String name, int minimum) {
    if (!(argument instanceof Literal(String text, ColumnType type))
        || !type.holdsNumbers()
        || text == null
        || !text.matches("\\d{1,9}")
        || Integer.parseInt(text) < minimum) {
      throw new QueryException(
          SqlErrorCode.INVALID_ARGUMENT,
          node,
          "the %s of SUBSTRING must be an integer constant from %d to 999999999"
              .formatted(name, minimum));
    }
  }

  private Expression bindCast(TextFunctions texts) {
    SqlDataTypeSpec typeSpec = node.operand(1);
    String typeName = typeSpec.getTypeName().toString().toUpperCase(Locale.ROOT);
    ColumnType type =
        switch (typeName) {
          case "INTEGER" -> ColumnType.of(Kind.INT);
          case "BIGINT" -> Expressions.BIGINT;
          case "DECIMAL" -> readDecimalType(typeSpec);
          case "DOUBLE", "FLOAT", "REAL" -> Expressions.DOUBLE;
          case "VARCHAR", "STRING" -> Expressions.VARCHAR;
          case "BOOLEAN" -> Expressions.BOOLEAN;
          case "TIMESTAMP" -> Expressions.TIMESTAMP;
          default ->
              throw refuseConstruct(
                  node, "CAST to " + typeName, "the targets are the column types");
        };
    if (node.operandCount() > 2) {
      throw refuseConstruct(node, "CAST with FORMAT");
    }
    Expression value = operandBinder.apply(node.operand(0));
    if (!type.holdsNumbers() && (value.equals(NULL) || value.type().equals(type))) {
      return applyPrecision(factory.widenValue(value, type), typeSpec);
    }
    if (type.equals(Expressions.VARCHAR)) {
      return applyPrecision(texts.formatValue(value), typeSpec);
    }
    if (value.type().equals(Expressions.VARCHAR) || !type.holdsNumbers()) {
      return applyPrecision(texts.parseText(value, type), typeSpec);
    }
    factory.checkNumbers(List.of(value));
    return type.equals(Expressions.DOUBLE)
        ? factory.widenValue(value, type)
        : factory.createTypedCall(Operator.CAST, List.of(value), type);
  }

  /** Truncates to the length of VARCHAR(n), or to the fractional digits of TIMESTAMP(p). */
  private Expression applyPrecision(Expression value, SqlDataTypeSpec typeSpec) {
    int precision =
        typeSpec.getTypeNameSpec() instanceof SqlBasicTypeNameSpec spec ? spec.getPrecision() : -1;
    if (precision >= 0 && value.type().equals(Expressions.VARCHAR)) {
      return factory.createCall(Operator.LEFT, value, Expressions.createInteger(precision));
    }
    if (precision >= 0
        && precision < MILLISECOND_PRECISION
        && value.type().equals(Expressions.TIMESTAMP)) {
      long unitMillis = Math.powExact(10L, MILLISECOND_PRECISION - precision);
      return Expressions.createWindowBound(
          Operator.WINDOW_START, value, new SlidingWindow(unitMillis, unitMillis, 0L, null));
    }
    return value;
  }

  private ColumnType readDecimalType(SqlDataTypeSpec typeSpec) {
    if (typeSpec.getTypeNameSpec() instanceof SqlBasicTypeNameSpec spec) {
      // Calcite reports an omitted scale as Integer.MIN_VALUE.
      int scale = spec.getScale() == Integer.MIN_VALUE ? 0 : spec.getScale();
      int precision = spec.getPrecision();
      if (precision >= 1
          && precision <= Limits.MAX_COMPUTED_PRECISION
          && scale >= 0
          && scale <= Math.min(precision, Limits.MAX_STORED_PRECISION)) {
        return new ColumnType(Kind.DECIMAL, precision, scale);
      }
    }
    throw new QueryException(
        SqlErrorCode.INVALID_ARGUMENT,
        node,
        "CAST to DECIMAL(p,s) needs p from 1 to %d, and s from 0 to min(p, %d)"
            .formatted(Limits.MAX_COMPUTED_PRECISION, Limits.MAX_STORED_PRECISION));
  }
}
