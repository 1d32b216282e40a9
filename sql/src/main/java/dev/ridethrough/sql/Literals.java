package dev.ridethrough.sql;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlUnknownLiteral;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/** Translates SQL literals. */
final class Literals {
  private Literals() {}

  static Expression bindLiteral(SqlLiteral node, @Nullable ZoneSnapshot zone) {
    if (node.getValue() == null) {
      return Expressions.NULL;
    }
    return switch (node) {
      case SqlNumericLiteral number -> bindNumber(number);
      case SqlCharStringLiteral text ->
          new Literal(text.getValueAs(String.class), Expressions.VARCHAR);
      case SqlUnknownLiteral typed when typed.tag.equals("TIMESTAMP") -> bindTimestamp(typed, zone);
      case SqlUnknownLiteral typed ->
          throw QueryException.refuseConstruct(node, "a " + typed.tag + " literal");
      case SqlIntervalLiteral _ ->
          throw QueryException.refuseConstruct(
              node, "INTERVAL outside a window function or a sum with a timestamp");
      default -> {
        if (node.getTypeName() != SqlTypeName.BOOLEAN) {
          throw QueryException.refuseConstruct(node, "the literal " + node);
        }
        yield node.booleanValue() ? Expressions.TRUE : Expressions.FALSE;
      }
    };
  }

  /** A literal with an exponent is read as an exact DECIMAL. */
  private static Expression bindNumber(SqlNumericLiteral node) {
    BigDecimal number = node.getValueAs(BigDecimal.class);
    if (number.scale() > Limits.MAX_STORED_PRECISION
        || (long) number.precision() - number.scale() > Limits.MAX_COMPUTED_PRECISION) {
      throw new QueryException(
          SqlErrorCode.NUMBER_OUT_OF_RANGE,
          node,
          "a number has at most %d digits before the point and %d after it"
              .formatted(Limits.MAX_COMPUTED_PRECISION, Limits.MAX_STORED_PRECISION));
    }
    ColumnType decimalType =
        new ColumnType(
            ColumnType.Kind.DECIMAL, Limits.MAX_COMPUTED_PRECISION, Math.max(0, number.scale()));
    boolean integer = node.isExact() && number.scale() == 0;
    return new Literal(number.toPlainString(), integer ? Expressions.BIGINT : decimalType);
  }

  private static Expression bindTimestamp(SqlUnknownLiteral node, @Nullable ZoneSnapshot zone) {
    try {
      LocalDateTime time = LocalDateTime.parse(node.getValue().replace(' ', 'T'));
      ZoneOffset offset = zone == null ? ZoneOffset.UTC : zone.rules().getOffset(time);
      return new Literal(
          Long.toString(time.toInstant(offset).toEpochMilli()), Expressions.TIMESTAMP);
    } catch (DateTimeParseException | ArithmeticException error) {
      throw new QueryException(
          SqlErrorCode.INVALID_TIMESTAMP,
          node,
          "'%s' is not of the form 'yyyy-MM-dd HH:mm:ss'".formatted(node.getValue()));
    }
  }
}
