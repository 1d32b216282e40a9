package dev.ridethrough.core.plan;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operands of a call of {@link Expression.Operator#LOOKUP}.
 *
 * @param columnIndex a column of the table other than its key, or {@link #ROW_EXISTS}
 * @param time the event time of a record, or the window_time of an aggregated row
 */
public record Lookup(int tableIndex, int columnIndex, Expression key, Expression time) {
  /** Selects a BOOLEAN, which is never NULL, that tells whether the key has a row. */
  public static final int ROW_EXISTS = -1;

  /** Returns null unless {@code expression} is a lookup. */
  public static @Nullable Lookup fromExpression(Expression expression) {
    return expression instanceof Expression.Call call
            && call.operator() == Expression.Operator.LOOKUP
        ? new Lookup(
            parseIndex(call.operands().get(0)),
            parseIndex(call.operands().get(1)),
            call.operands().get(2),
            call.operands().get(3))
        : null;
  }

  /** Returns the lookups in {@code expression}, also the nested ones. */
  public static Stream<Lookup> streamLookups(Expression expression) {
    return expression instanceof Expression.Call call
        ? Stream.concat(
            Stream.ofNullable(fromExpression(call)),
            call.operands().stream().flatMap(Lookup::streamLookups))
        : Stream.empty();
  }

  public static boolean containsLookup(Expression expression) {
    return streamLookups(expression).findAny().isPresent();
  }

  public Expression createExpression(ColumnType type) {
    return new Expression.Call(
        Expression.Operator.LOOKUP,
        List.of(createLiteral(tableIndex), createLiteral(columnIndex), key, time),
        type);
  }

  private static Expression createLiteral(int index) {
    return new Expression.Literal(Integer.toString(index), ColumnType.of(ColumnType.Kind.INT));
  }

  private static int parseIndex(Expression literal) {
    return Integer.parseInt(Objects.requireNonNull(((Expression.Literal) literal).text()));
  }
}
