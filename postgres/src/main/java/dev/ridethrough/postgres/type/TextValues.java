package dev.ridethrough.postgres.type;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's text format of values. */
public final class TextValues {
  /** As in CSV. */
  public static final String ESCAPED_NUL = "\\x00";

  private static final DateTimeFormatter LOCAL_TIME =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 6, true)
          .toFormatter(Locale.ROOT);
  private static final DateTimeFormatter ZONED_TIME =
      new DateTimeFormatterBuilder()
          .append(LOCAL_TIME)
          .appendOffset("+HH:mm:ss", "+00")
          .toFormatter(Locale.ROOT);
  private static final Pattern PLAIN_ELEMENT = Pattern.compile("(?!(?i)null$)[^\\s{},\"\\\\]+");

  private TextValues() {}

  public static String formatValue(Object value, ZoneId zone) {
    return switch (value) {
      case String text -> escapeNul(text);
      case BigDecimal number -> number.toPlainString();
      case Boolean flag -> flag ? "t" : "f";
      case Instant time -> ZONED_TIME.format(time.atZone(zone));
      case LocalDateTime time -> LOCAL_TIME.format(time);
      case Double _, Float _ -> formatFloatingPoint((Number) value);
      case List<?> elements ->
          elements.stream()
              .map(element -> formatElement(element, zone))
              .collect(Collectors.joining(",", "{", "}"));
      default -> value.toString();
    };
  }

  /** PostgreSQL's text has no zero byte, so its clients would end a value there. */
  public static String escapeNul(String text) {
    return text.replace("\0", ESCAPED_NUL);
  }

  /** Returns a string literal of standard SQL. */
  public static String quoteLiteral(String text) {
    return '\'' + text.replace("'", "''") + '\'';
  }

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  private static String formatFloatingPoint(Number number) {
    if (!Double.isFinite(number.doubleValue()) || number.doubleValue() == 0) {
      return number.toString().replace(".0", "");
    }
    BigDecimal digits = findShortestDigits(number);
    int exponent = digits.precision() - digits.scale() - 1;
    return exponent >= -4 && exponent < (number instanceof Float ? 6 : 15)
        ? digits.toPlainString()
        : digits.movePointLeft(exponent).stripTrailingZeros().toPlainString()
            + String.format(Locale.ROOT, "e%+03d", exponent);
  }

  /** Unlike Java, PostgreSQL writes no decimal that lies midway between two floats. */
  private static BigDecimal findShortestDigits(Number number) {
    BigDecimal digits = new BigDecimal(number.toString()).stripTrailingZeros();
    double spacing = number instanceof Float real ? Math.ulp(real) : Math.ulp(number.doubleValue());
    if (spacing > 1) {
      BigDecimal exact = new BigDecimal(number.doubleValue());
      for (int precision = digits.precision() + 1;
          digits.subtract(exact).abs().compareTo(new BigDecimal(spacing / 2)) >= 0;
          precision++) {
        digits =
            exact.round(new MathContext(precision, RoundingMode.HALF_EVEN)).stripTrailingZeros();
      }
    }
    return digits;
  }

  private static String formatElement(@Nullable Object element, ZoneId zone) {
    if (element == null) {
      return "NULL";
    }
    String text = formatValue(element, zone);
    return element instanceof List || PLAIN_ELEMENT.matcher(text).matches()
        ? text
        : '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
