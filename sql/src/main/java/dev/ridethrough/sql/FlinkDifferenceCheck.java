package dev.ridethrough.sql;

import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.EnumSet;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlKind;
import org.jspecify.annotations.Nullable;

/** Reports the {@link FlinkDifference} of a scalar call or a window. */
final class FlinkDifferenceCheck {
  /** Flink rounds a product of over 38 digits, but keeps this scale. */
  private static final int MIN_PRODUCT_SCALE = 6;

  private static final Pattern NESTED_CLASS = Pattern.compile("\\[[^\\]]*(\\[|&&)");

  private FlinkDifferenceCheck() {}

  /** {@code result} is the bound form of {@code node}. */
  static void checkCall(SqlCall node, Expression result, QueryState state) {
    boolean isDecimal = result.type().kind() == Kind.DECIMAL;
    if (node.getKind() == SqlKind.DIVIDE && isDecimal) {
      state.reportDifference(FlinkDifference.QUOTIENT_SCALE);
    } else if (node.getKind() == SqlKind.TIMES && result.type().scale() > MIN_PRODUCT_SCALE) {
      state.reportDifference(FlinkDifference.PRODUCT_SCALE);
    } else if (isTimeArithmetic(node, result) && hasClockChanges(state.getTimeZone())) {
      state.reportDifference(FlinkDifference.LOCAL_TIMESTAMP);
    } else if (node.getKind() == SqlKind.CAST) {
      checkCast(node.operand(1), result, state);
    } else if (result instanceof Expression.Call call) {
      checkFunction(call, state);
    }
  }

  static void checkWindow(WindowSpec window, QueryState state) {
    if (hasClockChanges(window.getTimeZone())
        && window.slideMillis() < Duration.ofDays(1).toMillis()) {
      state.reportDifference(FlinkDifference.REPEATED_HOUR);
    }
  }

  private static boolean isTimeArithmetic(SqlCall node, Expression result) {
    return result.type().kind() == Kind.TIMESTAMP
        ? node.isA(EnumSet.of(SqlKind.PLUS, SqlKind.MINUS, SqlKind.CAST))
        : new CallFactory(node).getName().equals("TIMESTAMPDIFF");
  }

  private static void checkCast(SqlDataTypeSpec target, Expression result, QueryState state) {
    if (target.getTypeName().toString().matches("(?i)FLOAT|REAL")) {
      state.reportDifference(FlinkDifference.FLOAT_CAST);
    } else if (result.type().kind() == Kind.VARCHAR
        && result instanceof Expression.Call call
        && call.operator() == Expression.Operator.CAST
        && call.operands().getFirst().type().kind() == Kind.TIMESTAMP) {
      state.reportDifference(FlinkDifference.TIMESTAMP_TEXT);
    }
  }

  private static void checkFunction(Expression.Call call, QueryState state) {
    ZoneSnapshot timeZone = state.getTimeZone();
    if (call.operator() == Expression.Operator.EXTRACT
        && getLiteralText(call, 0).equals(ChronoField.INSTANT_SECONDS.name())
        && timeZone != null
        && !timeZone.rules().equals(ZoneOffset.UTC.getRules())) {
      state.reportDifference(FlinkDifference.LOCAL_EPOCH);
    } else if (call.operator() == Expression.Operator.REGEXP_EXTRACT
        && NESTED_CLASS.matcher(getLiteralText(call, 1)).find()) {
      state.reportDifference(FlinkDifference.NESTED_CHARACTER_CLASS);
    }
  }

  private static String getLiteralText(Expression.Call call, int operandIndex) {
    return String.valueOf(((Expression.Literal) call.operands().get(operandIndex)).text());
  }

  private static boolean hasClockChanges(@Nullable ZoneSnapshot timeZone) {
    return timeZone != null && timeZone.rules().nextTransition(Instant.EPOCH) != null;
  }
}
