package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.expression.CompiledFunctions;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import java.util.List;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;

/** Translates one function that reads or writes text, with the meaning that Flink gives it. */
record TextFunctions(
    CallFactory factory, TimeFunctions times, Function<SqlNode, Expression> operandBinder) {
  Expression bindConcat() {
    checkOperandCount(1, Integer.MAX_VALUE);
    return factory.node().getOperandList().stream()
        .map(operandBinder)
        .map(this::formatValue)
        .reduce((left, right) -> factory.createCall(Operator.CONCAT, left, right))
        .orElseThrow();
  }

  /** The parser gives TRIM its side, its characters and its text. */
  Expression bindTrim() {
    checkOperandCount(3, 3);
    SqlCall node = factory.node();
    Expression characters =
        node.getOperandList().get(1) == null
            ? new Literal(" ", Expressions.VARCHAR)
            : bindConstantText(1, "characters");
    return createCall(
        Operator.TRIM,
        bindOperand(2),
        characters,
        new Literal(((SqlLiteral) node.operand(0)).toValue(), Expressions.VARCHAR));
  }

  Expression bindSplitIndex() {
    checkOperandCount(3, 3);
    return createCall(
        Operator.SPLIT_INDEX,
        bindOperand(0),
        bindConstantText(1, "separator"),
        bindConstantIndex(2));
  }

  Expression bindRegexpExtract() {
    checkOperandCount(2, 3);
    return createCall(
        Operator.REGEXP_EXTRACT,
        bindOperand(0),
        bindConstantText(1, "pattern"),
        factory.node().operandCount() == 2 ? Expressions.createInteger(0) : bindConstantIndex(2));
  }

  Expression bindDateFormat() {
    checkOperandCount(2, 2);
    return createCall(
        Operator.DATE_FORMAT,
        times.convertZone(Operator.AT_TIME_ZONE, times.bindTimestamp(0)),
        bindConstantText(1, "pattern"));
  }

  /** Returns the CAST of {@code value} to VARCHAR. */
  Expression formatValue(Expression value) {
    if (value.type().equals(Expressions.VARCHAR)) {
      return value;
    }
    Expression local =
        value.type().equals(Expressions.TIMESTAMP)
            ? times.convertZone(Operator.AT_TIME_ZONE, value)
            : value;
    return factory.createTypedCall(Operator.CAST, List.of(local), Expressions.VARCHAR);
  }

  /** Returns the CAST of {@code text} to another type. */
  Expression parseText(Expression text, ColumnType type) {
    factory.checkType(List.of(text), Expressions.VARCHAR);
    Expression value = factory.createTypedCall(Operator.CAST, List.of(text), type);
    return type.equals(Expressions.TIMESTAMP)
        ? times.convertZone(Operator.FROM_TIME_ZONE, value)
        : value;
  }

  private Expression createCall(Operator operator, Expression... operands) {
    Call call = (Call) factory.createCall(operator, operands);
    try {
      CompiledFunctions.checkLiterals(call);
    } catch (IllegalArgumentException error) {
      throw new QueryException(
          SqlErrorCode.INVALID_ARGUMENT,
          factory.node(),
          factory.getName() + ": " + error.getMessage());
    }
    return call;
  }

  private Expression bindOperand(int index) {
    return operandBinder.apply(factory.node().operand(index));
  }

  private Expression bindConstantText(int index, String name) {
    if (bindOperand(index) instanceof Literal literal
        && literal.type().equals(Expressions.VARCHAR)
        && literal.text() != null) {
      return literal;
    }
    throw new QueryException(
        SqlErrorCode.INVALID_ARGUMENT,
        factory.node(),
        "the %s of %s must be a text constant".formatted(name, factory.getName()));
  }

  private Expression bindConstantIndex(int index) {
    if (bindOperand(index) instanceof Literal literal
        && literal.type().holdsNumbers()
        && String.valueOf(literal.text()).matches("\\d{1,9}")) {
      return literal;
    }
    throw new QueryException(
        SqlErrorCode.INVALID_ARGUMENT,
        factory.node(),
        "the index of %s must be an integer constant from 0 to 999999999"
            .formatted(factory.getName()));
  }

  private void checkOperandCount(int minCount, int maxCount) {
    int count = factory.node().operandCount();
    if (count < minCount || count > maxCount) {
      throw refuseConstruct(
          factory.node(), "%s with %d arguments".formatted(factory.getName(), count));
    }
  }
}
