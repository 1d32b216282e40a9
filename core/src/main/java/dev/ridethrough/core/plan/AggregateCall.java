package dev.ridethrough.core.plan;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One output of a {@link PlanNode.Aggregate}. It skips the rows whose first argument is NULL.
 *
 * @param fraction the fraction of a percentile, and null for other kinds
 */
public record AggregateCall(Kind kind, List<Expression> arguments, @Nullable BigDecimal fraction) {
  /** The function. It has one argument unless stated otherwise. */
  public enum Kind {
    /** The argument is not a DOUBLE. */
    SUM,
    COUNT,
    COUNT_DISTINCT,
    MIN,
    MAX,
    /** The arguments are the value and its time. A tie goes to the smaller value. */
    FIRST_VALUE,
    /** The arguments are the value and its time. A tie goes to the larger value. */
    LAST_VALUE,
    /** The arguments are the value and the number of its occurrences. */
    PERCENTILE_DISC,
    /** The arguments are those of PERCENTILE_DISC. */
    PERCENTILE_CONT
  }

  public AggregateCall(Kind kind, Expression... arguments) {
    this(kind, List.of(arguments), null);
  }

  /** Returns the type of the output. */
  public ColumnType inferType() {
    return switch (kind) {
      case COUNT, COUNT_DISTINCT -> ColumnType.of(ColumnType.Kind.BIGINT);
      case PERCENTILE_CONT -> ColumnType.of(ColumnType.Kind.DOUBLE);
      default -> arguments.getFirst().type();
    };
  }

  /** For FIRST_VALUE or LAST_VALUE, returns the call that gives the time of its result. */
  public AggregateCall createTimeCall() {
    Expression time = arguments.getLast();
    Expression isNull =
        new Expression.Call(
            Expression.Operator.IS_NULL,
            arguments.subList(0, 1),
            ColumnType.of(ColumnType.Kind.BOOLEAN));
    return new AggregateCall(
        kind == Kind.FIRST_VALUE ? Kind.MIN : Kind.MAX,
        new Expression.Call(
            Expression.Operator.CASE,
            List.of(isNull, new Expression.Literal(null, time.type()), time),
            time.type()));
  }
}
