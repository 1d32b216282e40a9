package dev.ridethrough.sql;

import static dev.ridethrough.sql.QueryException.refuseConstruct;

import dev.ridethrough.core.plan.WindowSpec;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalLiteral.IntervalValue;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** A call of TUMBLE or HOP, with Flink's order and names of arguments. */
record WindowFunction(SqlNode table, SqlNode timeColumn, WindowSpec window) {
  static final List<String> COLUMN_NAMES = List.of("window_start", "window_end", "window_time");
  static final String USAGE =
      "write FROM TABLE(TUMBLE(TABLE source, DESCRIPTOR(event_time), INTERVAL '10' SECOND))";

  static WindowFunction parseCall(SqlCall call) {
    String name = new CallFactory(call).getName();
    List<SqlNode> arguments =
        switch (name) {
          case "TUMBLE" -> orderArguments(call, List.of("DATA", "TIMECOL", "SIZE"));
          case "HOP" -> orderArguments(call, List.of("DATA", "TIMECOL", "SLIDE", "SIZE"));
          default -> throw refuseConstruct(call, name, "the window functions are TUMBLE and HOP");
        };
    SqlNode table = arguments.get(0);
    if (table.getKind() == SqlKind.EXPLICIT_TABLE) {
      table = ((SqlCall) table).operand(0);
    }
    if (!(arguments.get(1) instanceof SqlCall descriptor)
        || !new CallFactory(descriptor).getName().equals("DESCRIPTOR")
        || descriptor.operandCount() != 1) {
      throw new QueryException(call, name + " needs DESCRIPTOR with one column; " + USAGE);
    }
    long slideMillis = readMillis(arguments.get(2));
    long sizeMillis = readMillis(arguments.getLast());
    if (sizeMillis % slideMillis != 0 || sizeMillis / slideMillis > Limits.MAX_SLIDES_PER_WINDOW) {
      throw new QueryException(
          call,
          "HOP takes slide=%s and then size=%s; the size must be 1 to %d times the slide, exactly"
              .formatted(
                  Settings.formatMillis(slideMillis),
                  Settings.formatMillis(sizeMillis),
                  Limits.MAX_SLIDES_PER_WINDOW));
    }
    return new WindowFunction(
        table, descriptor.operand(0), new WindowSpec(sizeMillis, slideMillis));
  }

  private static List<SqlNode> orderArguments(SqlCall call, List<String> parameterNames) {
    String name = new CallFactory(call).getName();
    if (call.operandCount() > parameterNames.size()) {
      throw refuseConstruct(call, name + " with an offset", "windows are aligned to the epoch");
    }
    SqlNode[] arguments = new SqlNode[parameterNames.size()];
    for (int position = 0; position < call.operandCount(); position++) {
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
    if (Arrays.asList(arguments).contains(null)) {
      throw new QueryException(
          call, "%s takes the arguments %s".formatted(name, String.join(", ", parameterNames)));
    }
    return List.of(arguments);
  }

  private static long readMillis(SqlNode node) {
    if (!(node instanceof SqlIntervalLiteral literal)) {
      throw new QueryException(node, "expected a literal such as INTERVAL '10' SECOND");
    }
    IntervalValue interval = literal.getValueAs(IntervalValue.class);
    SqlIntervalQualifier unit = interval.getIntervalQualifier();
    if (unit.isYearMonth()
        || !unit.isSingleDatetimeField()
        || interval.getSign() < 0
        || !interval.getIntervalLiteral().matches("\\d{1,18}(\\.\\d{1,18})?")) {
      throw refuseConstruct(
          node, node.toString(), "write a positive number of SECOND, MINUTE, HOUR or DAY");
    }
    BigDecimal millis =
        new BigDecimal(interval.getIntervalLiteral()).multiply(unit.getStartUnit().multiplier);
    if (millis.signum() == 0
        || millis.remainder(BigDecimal.valueOf(Limits.MIN_WINDOW_MILLIS)).signum() != 0
        || millis.compareTo(BigDecimal.valueOf(Limits.MAX_WINDOW_MILLIS)) > 0) {
      throw new QueryException(
          node,
          "%s is not a whole number of seconds from 1s to %s"
              .formatted(node, Settings.formatMillis(Limits.MAX_WINDOW_MILLIS)));
    }
    return millis.longValueExact();
  }
}
