package dev.ridethrough.core.expression;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Pattern;

/** CAST of exact values, with the texts of Flink. A failure throws ArithmeticException. */
final class Casts {
  /** The limits keep a number small enough to be rounded quickly. */
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d{1,60}(\\.\\d{0,60})?|\\.\\d{1,60})([eE][+-]?\\d{1,3})?");

  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final int DATE_LENGTH = "2000-01-01".length();

  private Casts() {}

  static Object castValue(Object value, ColumnType sourceType, ColumnType type) {
    if (type.kind() == Kind.VARCHAR) {
      return formatValue(value, sourceType);
    }
    if (value instanceof String text) {
      return parseValue(text.strip(), type);
    }
    BigDecimal number = (BigDecimal) value;
    // The shortest decimal of a large DOUBLE ends in zeros instead of its last digits.
    boolean needsAllDigits = sourceType.kind() == Kind.DOUBLE && type.kind() != Kind.DECIMAL;
    return castNumber(needsAllDigits ? new BigDecimal(number.doubleValue()) : number, type);
  }

  static RoundingMode getRoundingMode(ColumnType type) {
    return type.kind() == Kind.DECIMAL ? RoundingMode.HALF_UP : RoundingMode.DOWN;
  }

  private static BigDecimal castNumber(BigDecimal number, ColumnType type) {
    if (type.kind() == Kind.DOUBLE) {
      return Values.fromDouble(number.doubleValue());
    }
    BigDecimal rounded = number.setScale(type.scale(), getRoundingMode(type));
    boolean fits =
        switch (type.kind()) {
          case INT -> rounded.unscaledValue().bitLength() < Integer.SIZE;
          case DECIMAL -> rounded.precision() <= type.precision();
          default -> rounded.unscaledValue().bitLength() < Long.SIZE;
        };
    if (!fits) {
      throw new ArithmeticException(number.toPlainString() + " is outside the range of " + type);
    }
    return rounded;
  }

  private static String formatValue(Object value, ColumnType type) {
    if (!(value instanceof BigDecimal number)) {
      return value instanceof Boolean flag ? (flag ? "TRUE" : "FALSE") : (String) value;
    }
    return switch (type.kind()) {
      case TIMESTAMP -> TIMESTAMP_FORMAT.format(Instant.ofEpochMilli(number.longValueExact()));
      case DOUBLE -> Double.toString(number.doubleValue());
      default -> number.setScale(type.scale()).toPlainString();
    };
  }

  /** An error does not quote the text, so that all rows of a batch share one message. */
  private static Object parseValue(String text, ColumnType type) {
    if (type.kind() == Kind.TIMESTAMP) {
      return parseTimestamp(text);
    }
    if (type.kind() == Kind.BOOLEAN) {
      return switch (text.toLowerCase(Locale.ROOT)) {
        case "true", "t", "yes", "y", "1" -> true;
        case "false", "f", "no", "n", "0" -> false;
        default -> throw new ArithmeticException("the text is not a valid BOOLEAN");
      };
    }
    if (!NUMBER.matcher(text).matches()) {
      throw new ArithmeticException("the text is not a valid " + type);
    }
    return castNumber(new BigDecimal(text), type);
  }

  private static BigDecimal parseTimestamp(String text) {
    try {
      LocalDateTime time =
          text.length() == DATE_LENGTH
              ? LocalDate.parse(text).atStartOfDay()
              : LocalDateTime.parse(text.replace(' ', 'T'));
      if (Character.isDigit(text.charAt(0))) {
        return BigDecimal.valueOf(time.toInstant(ZoneOffset.UTC).toEpochMilli());
      }
    } catch (DateTimeException _) {
      // The error below also covers a year with a sign.
    }
    throw new ArithmeticException("the text is not of the form 'yyyy-MM-dd HH:mm:ss'");
  }
}
