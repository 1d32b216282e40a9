package dev.ridethrough.core.expression;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The values that expressions work on: BigDecimal for numbers and for timestamps (epoch
 * milliseconds), Boolean, String, null for SQL NULL, and {@link Uncertain}. A DOUBLE is the
 * shortest decimal that identifies it, which keeps its order.
 */
public final class Values {
  private Values() {}

  /** Returns the value of a stored {@code long}; see {@link ColumnType}. */
  public static Object decodeLong(long stored, ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Boolean.valueOf(stored != 0);
      case DOUBLE -> fromDouble(ColumnType.decodeDouble(stored));
      default -> BigDecimal.valueOf(stored, type.scale());
    };
  }

  /** The inverse of {@link #decodeLong}. Throws ArithmeticException if the value does not fit. */
  public static long encodeLong(Object value, ColumnType type) {
    if (value instanceof Boolean flag) {
      return flag ? 1 : 0;
    }
    BigDecimal number = (BigDecimal) value;
    return type.kind() == ColumnType.Kind.DOUBLE
        ? ColumnType.encodeDouble(number.doubleValue())
        : number.movePointRight(type.scale()).longValueExact();
  }

  /** Throws ArithmeticException unless {@code value} is finite. */
  public static BigDecimal fromDouble(double value) {
    if (!Double.isFinite(value)) {
      throw new ArithmeticException(
          "the result is %s, which is not a valid DOUBLE".formatted(value));
    }
    return BigDecimal.valueOf(value);
  }

  static @Nullable Object parseLiteral(Expression.Literal literal) {
    String text = literal.text();
    if (text == null) {
      return null;
    }
    return switch (literal.type().kind()) {
      case VARCHAR -> text;
      case BOOLEAN -> Boolean.valueOf(text);
      case INT, BIGINT, DECIMAL, TIMESTAMP, DOUBLE -> new BigDecimal(text);
    };
  }

  /** Compares two exact values of one type. NULL is smallest; strings are in UTF-8 byte order. */
  public static int compareValues(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left != null, right != null);
    }
    return switch (left) {
      case BigDecimal number -> number.compareTo((BigDecimal) right);
      case String text -> compareCodePoints(text, (String) right);
      default -> ((Boolean) left).compareTo((Boolean) right);
    };
  }

  /** String.compareTo uses UTF-16 order, which differs from UTF-8 order above U+FFFF. */
  private static int compareCodePoints(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }
}
