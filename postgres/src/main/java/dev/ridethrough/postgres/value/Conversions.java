package dev.ridethrough.postgres.value;

import dev.ridethrough.postgres.type.Interval;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.type.TextValues;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's casts of values that are not NULL. In an expression, an integer, a date in days and
 * a time in microseconds are each a {@code Long}, and a {@code real} is a {@code Double}.
 */
public final class Conversions {
  private static final Pattern INTEGER = Pattern.compile("[-+]?\\d{1,4000}");
  private static final Pattern DECIMAL =
      Pattern.compile(
          "[-+]?(?:\\d{1,4000}+\\.?\\d{0,4000}+|\\.\\d{1,4000}+)(?:[eE][-+]?\\d{1,4})?");
  private static final Pattern ARRAY_ELEMENT =
      Pattern.compile(
          "(?s)\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|((?:\\s*+(?:[^\\s{},\"\\\\]++|\\\\.))++))\\s*+(?:,(?!$)|$)");

  private Conversions() {}

  public static Object convertValue(
      Object value, PostgresType source, PostgresType target, ZoneId zone) {
    if (target.isText()) {
      return value instanceof Boolean ? value.toString() : formatValue(value, source, zone);
    }
    if (value instanceof String text) {
      return parseValue(text, target, zone);
    }
    if (source == target) {
      return value;
    }
    return switch (target) {
      case BOOL -> (Long) value != 0;
      case INT2, INT4, INT8 -> checkInteger(roundToInteger(value), target);
      case FLOAT4, FLOAT8 -> convertToFloat((Number) value, target);
      case NUMERIC ->
          value instanceof Double number
              ? convertToNumeric(number, source == PostgresType.FLOAT4 ? 6 : 15)
              : BigDecimal.valueOf((Long) value);
      default -> {
        long micros = (Long) value * (source == PostgresType.DATE ? Interval.DAY_MICROS : 1);
        yield convertLocalTime(
            Timestamps.convertToFields(
                micros, source == PostgresType.TIMESTAMPTZ ? zone : ZoneOffset.UTC),
            target,
            zone);
      }
    };
  }

  /** Returns the text in which a client receives the value. */
  public static String formatValue(Object value, PostgresType type, ZoneId zone) {
    return TextValues.formatValue(convertToWire(value, type), zone);
  }

  /** Returns the value as {@link TextValues} and {@link BinaryValues} take it. */
  public static Object convertToWire(Object value, PostgresType type) {
    if (value instanceof List<?> elements) {
      return mapElements(elements, element -> convertToWire(element, type));
    }
    return switch (type) {
      case FLOAT4 -> ((Double) value).floatValue();
      case DATE -> LocalDate.ofEpochDay((Long) value);
      case TIMESTAMP -> Timestamps.convertToFields((Long) value, ZoneOffset.UTC);
      case TIMESTAMPTZ -> Timestamps.convertToInstant((Long) value);
      default -> value;
    };
  }

  /** Leaves each NULL as it is. */
  public static List<@Nullable Object> mapElements(List<?> elements, UnaryOperator<Object> mapper) {
    List<@Nullable Object> results = new ArrayList<>();
    elements.forEach(element -> results.add(element == null ? null : mapper.apply(element)));
    return results;
  }

  /** Returns the elements in the text of an array with one dimension. */
  public static List<@Nullable String> parseArray(String text) {
    String array = text.strip();
    if (!array.startsWith("{") || !array.endsWith("}")) {
      throw createArrayError(text);
    }
    String content = array.substring(1, array.length() - 1);
    List<@Nullable String> elements = new ArrayList<>();
    Matcher element = ARRAY_ELEMENT.matcher(content);
    for (int index = 0; index < content.length() && !content.isBlank(); index = element.end()) {
      if (!element.region(index, content.length()).lookingAt()) {
        throw createArrayError(text);
      }
      String escaped = element.group(element.group(1) == null ? 2 : 1);
      elements.add(
          "null".equalsIgnoreCase(element.group(2))
              ? null
              : escaped.replaceAll("(?s)\\\\(.)", "$1"));
    }
    return elements;
  }

  public static long checkInteger(long value, PostgresType type) {
    int unusedBits = Long.SIZE - Byte.SIZE * type.getSizeBytes();
    if (value << unusedBits >> unusedBits != value) {
      throw SqlState.NUMBER_OUT_OF_RANGE.createError("%s out of range", type.getSqlName());
    }
    return value;
  }

  /** Refuses a result that has overflowed or underflowed, unless its operands explain it. */
  public static double checkFloat(double result, boolean mayBeInfinite, boolean mayBeZero) {
    if ((Double.isInfinite(result) && !mayBeInfinite) || (result == 0 && !mayBeZero)) {
      throw SqlState.NUMBER_OUT_OF_RANGE.createError(
          "value out of range: %s", result == 0 ? "underflow" : "overflow");
    }
    return result;
  }

  private static Object parseValue(String text, PostgresType type, ZoneId zone) {
    String content = text.strip().toLowerCase(Locale.ROOT);
    Object value =
        switch (type) {
          case BOOL ->
              switch (content) {
                case "t", "true", "y", "yes", "on", "1" -> true;
                case "f", "false", "n", "no", "off", "0" -> false;
                default -> null;
              };
          case INT2, INT4, INT8 ->
              INTEGER.matcher(content).matches()
                  ? checkInteger(new BigDecimal(content).longValueExact(), type)
                  : null;
          case FLOAT4, FLOAT8 -> parseFloat(content, type);
          case NUMERIC ->
              DECIMAL.matcher(content).matches()
                  ? Numerics.checkNumber(new BigDecimal(content))
                  : null;
          case DATE, TIMESTAMP, TIMESTAMPTZ -> {
            TimeLiterals.ParsedTime time = TimeLiterals.parseTime(text);
            yield convertLocalTime(
                type == PostgresType.DATE ? time.date().atStartOfDay() : time.local(),
                type,
                Objects.requireNonNullElse(time.zone(), zone));
          }
          case INTERVAL -> TimeLiterals.parseInterval(text);
          case TEXT, VARCHAR -> text;
        };
    if (value == null) {
      throw SqlState.INVALID_TEXT.createError(
          "invalid input syntax for type %s: \"%s\"", type.getSqlName(), text);
    }
    return value;
  }

  private static @Nullable Double parseFloat(String text, PostgresType type) {
    return switch (text) {
      case "nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default ->
          DECIMAL.matcher(text).matches()
              ? Double.valueOf(
                  Math.copySign(
                      convertToFloat(new BigDecimal(text), type), text.startsWith("-") ? -1 : 1))
              : null;
    };
  }

  private static long convertLocalTime(LocalDateTime local, PostgresType type, ZoneId zone) {
    long micros =
        Timestamps.resolveLocal(local, type == PostgresType.TIMESTAMPTZ ? zone : ZoneOffset.UTC);
    return type == PostgresType.DATE ? Math.floorDiv(micros, Interval.DAY_MICROS) : micros;
  }

  /** A tie of a {@code numeric} rounds away from zero, and of a float to the even number. */
  private static long roundToInteger(Object value) {
    return switch (value) {
      case Boolean flag -> flag ? 1 : 0;
      case BigDecimal number -> number.setScale(0, RoundingMode.HALF_UP).longValueExact();
      case Double number -> new BigDecimal(Math.rint(checkFinite(number))).longValueExact();
      default -> (Long) value;
    };
  }

  private static double convertToFloat(Number number, PostgresType type) {
    return checkFloat(
        type == PostgresType.FLOAT4 ? number.floatValue() : number.doubleValue(),
        number instanceof Double value && value.isInfinite(),
        number instanceof BigDecimal decimal ? decimal.signum() == 0 : number.doubleValue() == 0);
  }

  private static BigDecimal convertToNumeric(double number, int digitCount) {
    return Numerics.checkNumber(
        new BigDecimal(checkFinite(number), new MathContext(digitCount, RoundingMode.HALF_EVEN))
            .stripTrailingZeros());
  }

  private static double checkFinite(double number) {
    if (!Double.isFinite(number)) {
      throw SqlState.NUMBER_OUT_OF_RANGE.createError("%s fits only a floating-point type", number);
    }
    return number;
  }

  private static PostgresException createArrayError(String text) {
    return SqlState.INVALID_TEXT.createError(
        "malformed array literal: \"%s\"; only one dimension is supported", text);
  }
}
