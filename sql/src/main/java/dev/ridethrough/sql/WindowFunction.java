package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.CumulativeWindow;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalLiteral.IntervalValue;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** A call of TUMBLE, HOP or CUMULATE, with Flink's order and names of arguments. */
record WindowFunction(SqlNode table, SqlNode timeColumn, WindowSpec window) {
  static final List<String> COLUMN_NAMES = List.of("window_start", "window_end", "window_time");
  static final String USAGE =
      "write FROM TABLE(TUMBLE(TABLE source, DESCRIPTOR(event_time), INTERVAL '10' SECOND))";

  static WindowFunction parseCall(SqlCall call, @Nullable ZoneSnapshot timeZone) {
    String name = new CallFactory(call).getName();
    List<String> requiredNames =
        switch (name) {
          case "TUMBLE" -> List.of("DATA", "TIMECOL", "SIZE");
          case "HOP" -> List.of("DATA", "TIMECOL", "SLIDE", "SIZE");
          case "CUMULATE" -> List.of("DATA", "TIMECOL", "STEP", "SIZE");
          default ->
              throw refuseConstruct(
                  call, name, "the window functions are TUMBLE, HOP and CUMULATE");
        };
    List<SqlNode> arguments = orderArguments(call, requiredNames);
    SqlNode table = arguments.get(0);
    if (table.getKind() == SqlKind.EXPLICIT_TABLE) {
      table = ((SqlCall) table).operand(0);
    }
    if (!(arguments.get(1) instanceof SqlCall descriptor)
        || !new CallFactory(descriptor).getName().equals("DESCRIPTOR")
        || descriptor.operandCount() != 1) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW, call, name + " needs DESCRIPTOR with one column; " + USAGE);
    }
    long slideMillis = readMillis(arguments.get(2), Limits.MIN_WINDOW_MILLIS);
    long sizeMillis = readMillis(arguments.get(requiredNames.size() - 1), Limits.MIN_WINDOW_MILLIS);
    long offsetMillis =
        arguments.size() > requiredNames.size()
            ? readMillis(arguments.getLast(), -Limits.MAX_WINDOW_MILLIS)
            : 0;
    if (name.equals("CUMULATE")) {
      return new WindowFunction(
          table,
          descriptor.operand(0),
          createCumulativeWindow(call, sizeMillis, slideMillis, offsetMillis, timeZone));
    }
    if (sizeMillis % slideMillis != 0 || sizeMillis / slideMillis > Limits.MAX_SLIDES_PER_WINDOW) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW,
          call,
          "HOP takes slide=%s and then size=%s; the size must be 1 to %d times the slide, exactly"
              .formatted(
                  Settings.formatMillis(slideMillis),
                  Settings.formatMillis(sizeMillis),
                  Limits.MAX_SLIDES_PER_WINDOW));
    }
    return new WindowFunction(
        table,
        descriptor.operand(0),
        new SlidingWindow(sizeMillis, slideMillis, offsetMillis, timeZone));
  }

  private static WindowSpec createCumulativeWindow(
      SqlCall call,
      long sizeMillis,
      long stepMillis,
      long offsetMillis,
      @Nullable ZoneSnapshot timeZone) {
    if (sizeMillis == stepMillis) {
      return new SlidingWindow(sizeMillis, sizeMillis, offsetMillis, timeZone);
    }
    try {
      return new CumulativeWindow(sizeMillis, stepMillis, offsetMillis, timeZone);
    } catch (IllegalArgumentException _) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW,
          call,
          "CUMULATE takes step=%s and then size=%s; the step must divide the size%s"
              .formatted(
                  Settings.formatMillis(stepMillis),
                  Settings.formatMillis(sizeMillis),
                  timeZone == null ? "" : " and every clock change of the time_zone"));
    }
  }

  /** Returns the required arguments, followed by the offset if the call has one. */
  private static List<SqlNode> orderArguments(SqlCall call, List<String> requiredNames) {
    List<String> parameterNames = new ArrayList<>(requiredNames);
    if (call.operandCount() > requiredNames.size()) {
      parameterNames.add("OFFSET");
    }
    SqlNode[] arguments = new SqlNode[parameterNames.size()];
    for (int position = 0; position < Math.min(call.operandCount(), arguments.length); position++) {
      SqlNode argument = call.operand(position);
      int index = position;
      if (argument.getKind() == SqlKind.ARGUMENT_ASSIGNMENT) {
        SqlCall assignment = (SqlCall) argument;
        index = parameterNames.indexOf(assignment.operand(1).toString().toUpperCase(Locale.ROOT));
        argument = assignment.operand(0);
      }
      if (index >= 0) {
        arguments[index] = argument;
      }
    }
    if (call.operandCount() > arguments.length || Arrays.asList(arguments).contains(null)) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW,
          call,
          "%s takes the arguments %s, and optionally OFFSET"
              .formatted(new CallFactory(call).getName(), String.join(", ", requiredNames)));
    }
    return List.of(arguments);
  }

  /** Returns the milliseconds of an interval literal. */
  static BigDecimal readInterval(SqlNode node, boolean allowsNegative) {
    if (!(node instanceof SqlIntervalLiteral literal)) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW, node, "expected a literal such as INTERVAL '10' SECOND");
    }
    IntervalValue interval = literal.getValueAs(IntervalValue.class);
    SqlIntervalQualifier unit = interval.getIntervalQualifier();
    String text = interval.getIntervalLiteral();
    if (unit.isYearMonth()
        || !unit.isSingleDatetimeField()
        || (!allowsNegative && (interval.getSign() < 0 || text.startsWith("-")))
        || !text.matches("[-+]?\\d{1,18}(\\.\\d{1,18})?")) {
      throw refuseConstruct(
          node,
          node.toString(),
          "write a %snumber of SECOND, MINUTE, HOUR or DAY"
              .formatted(allowsNegative ? "" : "positive "));
    }
    return new BigDecimal(text)
        .multiply(unit.getStartUnit().multiplier)
        .multiply(BigDecimal.valueOf(interval.getSign()));
  }

  private static long readMillis(SqlNode node, long minMillis) {
    BigDecimal millis = readInterval(node, minMillis <= 0);
    if (millis.remainder(BigDecimal.valueOf(Limits.MIN_WINDOW_MILLIS)).signum() != 0
        || millis.compareTo(BigDecimal.valueOf(minMillis)) < 0
        || millis.compareTo(BigDecimal.valueOf(Limits.MAX_WINDOW_MILLIS)) > 0) {
      throw new QueryException(
          SqlErrorCode.INVALID_WINDOW,
          node,
          "%s is not a whole number of seconds from %s to %s"
              .formatted(
                  node,
                  (minMillis < 0 ? "-" : "") + Settings.formatMillis(Math.abs(minMillis)),
                  Settings.formatMillis(Limits.MAX_WINDOW_MILLIS)));
    }
    return millis.longValueExact();
  }
}
