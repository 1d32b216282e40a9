package dev.ridethrough.postgres.type;

import java.math.BigDecimal;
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
      case String text -> text;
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

  /** Returns a string literal of standard SQL. */
  public static String quoteLiteral(String text) {
    return '\'' + text.replace("'", "''") + '\'';
  }

  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  private static String formatFloatingPoint(Number number) {
    double magnitude = Math.abs(number.doubleValue());
    return magnitude == 0 || (magnitude >= 1e-4 && magnitude < 1e15)
        ? new BigDecimal(number.toString()).stripTrailingZeros().toPlainString()
        : number.toString().replace('E', 'e');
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
