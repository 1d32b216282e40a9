package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.math.BigDecimal;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Translates one function of timestamps. Intervals and differences are elapsed time. */
record TimeFunctions(
    CallFactory factory,
    @Nullable ZoneSnapshot timeZone,
    Function<SqlNode, Expression> operandBinder) {
  /** Keeps every computed timestamp far inside the range of a long. */
  private static final BigDecimal MAX_INTERVAL_MILLIS =
      BigDecimal.valueOf(ChronoUnit.MILLENNIA.getDuration().toMillis());

  boolean hasIntervalOperand() {
    return factory.node().getOperandList().stream().anyMatch(SqlIntervalLiteral.class::isInstance)
        && List.of(SqlKind.PLUS, SqlKind.MINUS).contains(factory.node().getKind());
  }

  /** Binds the sum or difference of a timestamp and an interval. */
  Expression bindShift() {
    SqlCall node = factory.node();
    boolean isSum = node.getKind() == SqlKind.PLUS;
    int timeIndex = isSum && node.operand(0) instanceof SqlIntervalLiteral ? 1 : 0;
    Expression time = bindTimestamp(timeIndex);
    SqlNode interval = node.operand(1 - timeIndex);
    BigDecimal millis = WindowFunction.readInterval(interval, true);
    if (millis.abs().compareTo(MAX_INTERVAL_MILLIS) > 0
        || millis.stripTrailingZeros().scale() > 0) {
      throw new QueryException(
          SqlErrorCode.NUMBER_OUT_OF_RANGE,
          interval,
          "an interval is a whole number of milliseconds, and at most 1,000 years");
    }
    return factory.createTypedCall(
        isSum ? Operator.ADD : Operator.SUBTRACT,
        List.of(time, Expressions.createInteger(millis.longValueExact())),
        Expressions.TIMESTAMP);
  }

  Expression bindDifference() {
    String unitName = readUnit(3, "TIMESTAMPDIFF(unit, start, end)");
    if (!List.of("SECOND", "MINUTE", "HOUR", "DAY", "WEEK").contains(unitName)) {
      throw refuseConstruct(
          factory.node(),
          "TIMESTAMPDIFF of " + unitName,
          "the units are SECOND, MINUTE, HOUR, DAY and WEEK");
    }
    Expression millis =
        factory.createTypedCall(
            Operator.SUBTRACT, List.of(bindTimestamp(2), bindTimestamp(1)), Expressions.BIGINT);
    return factory.createCall(
        Operator.DIVIDE,
        millis,
        Expressions.createInteger(ChronoUnit.valueOf(unitName + "S").getDuration().toMillis()));
  }

  Expression bindExtract() {
    String unitName = readUnit(2, "EXTRACT(unit FROM timestamp)");
    ChronoField field =
        switch (unitName) {
          case "YEAR" -> ChronoField.YEAR;
          case "MONTH" -> ChronoField.MONTH_OF_YEAR;
          case "DAY" -> ChronoField.DAY_OF_MONTH;
          case "DOY" -> ChronoField.DAY_OF_YEAR;
          case "ISODOW" -> ChronoField.DAY_OF_WEEK;
          case "HOUR" -> ChronoField.HOUR_OF_DAY;
          case "MINUTE" -> ChronoField.MINUTE_OF_HOUR;
          case "SECOND" -> ChronoField.SECOND_OF_MINUTE;
          case "EPOCH" -> ChronoField.INSTANT_SECONDS;
          default ->
              throw refuseConstruct(
                  factory.node(),
                  "EXTRACT of " + unitName,
                  "the units are YEAR, MONTH, DAY, DOY, ISODOW, HOUR, MINUTE, SECOND and EPOCH");
        };
    Expression time = bindTimestamp(1);
    return factory.createCall(
        Operator.EXTRACT,
        new Literal(field.name(), Expressions.VARCHAR),
        field == ChronoField.INSTANT_SECONDS ? time : convertZone(Operator.AT_TIME_ZONE, time));
  }

  /** Applies AT_TIME_ZONE or FROM_TIME_ZONE, if the query has a zone. */
  Expression convertZone(Operator operator, Expression time) {
    return timeZone == null
        ? time
        : factory.createCall(
            operator, time, new Literal(timeZone.encodeText(), Expressions.VARCHAR));
  }

  Expression bindTimestamp(int operandIndex) {
    Expression time = operandBinder.apply(factory.node().operand(operandIndex));
    factory.checkType(List.of(time), Expressions.TIMESTAMP);
    return time;
  }

  private String readUnit(int operandCount, String usage) {
    SqlCall node = factory.node();
    if (node.operandCount() != operandCount
        || !(node.operand(0) instanceof SqlIntervalQualifier unit)) {
      throw new QueryException(
          SqlErrorCode.SYNTAX_ERROR,
          node,
          "%s needs the form %s".formatted(factory.getName(), usage));
    }
    return (unit.timeFrameName == null ? unit.getStartUnit().name() : unit.timeFrameName)
        .toUpperCase(Locale.ROOT);
  }
}
