package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.postgres.engine.ScalarFunction.ValueType;
import dev.ridethrough.postgres.type.Interval;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.type.TextValues;
import dev.ridethrough.postgres.value.Conversions;
import dev.ridethrough.postgres.value.LongQuotients;
import dev.ridethrough.postgres.value.Texts;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * How the engine holds PostgreSQL's values. Dates and times are integers, so none of its rules for
 * calendars apply. An interval, and a {@code numeric} without a fixed scale, is a text: a key that
 * sorts like the value, a space, and what tells equal values apart, such as 1.0 and 1.00.
 */
final class EngineValues {

  /** Gives every exponent five digits. */
  private static final int EXPONENT_BIAS = 50_000;

  private static final int DIGITS_INDEX = 6;

  private EngineValues() {}

  static String formatType(DataType type) {
    String name =
        switch (type.base()) {
          case BOOL -> "BOOLEAN";
          case INT2 -> "SMALLINT";
          case INT4 -> "INTEGER";
          case INT8, DATE, TIMESTAMP, TIMESTAMPTZ -> "BIGINT";
          case FLOAT4, FLOAT8 -> "DOUBLE";
          case NUMERIC ->
              type.hasSortKey()
                  ? "VARCHAR"
                  : "DECIMAL(" + Engine.MAX_PRECISION + "," + type.scale() + ")";
          case TEXT, VARCHAR, INTERVAL -> "VARCHAR";
        };
    return type.isArray() ? name + "[]" : name;
  }

  static String formatCast(String sql, DataType type) {
    return "CAST(" + sql + " AS " + formatType(type) + ")";
  }

  /** This is the only way in which a client's text enters the engine's SQL. */
  static String formatLiteral(@Nullable Object value, DataType type) {
    return formatCast(
        switch (value) {
          case null -> "NULL";
          case List<?> elements ->
              elements.stream()
                  .map(element -> formatLiteral(element, type.getElementType()))
                  .collect(Collectors.joining(", ", "[", "]"));
          default -> TextValues.quoteLiteral(encodeValue(value, type).toString());
        },
        type);
  }

  /** Returns the type in which a value passes between the engine and Java. */
  static ValueType chooseValueType(DataType type) {
    return switch (formatType(type)) {
      case "BOOLEAN", "SMALLINT", "INTEGER", "BIGINT" -> ValueType.BIGINT;
      case "DOUBLE" -> ValueType.DOUBLE;
      default -> type.isFixedNumeric() ? ValueType.DECIMAL : ValueType.VARCHAR;
    };
  }

  /** Returns SQL for the input of {@link #decodeValue}. An array becomes JSON. */
  static String formatExport(Term term) {
    DataType type = term.type();
    if (type.isArray()) {
      return formatLimit("CAST(to_json(CAST(" + term.sql() + " AS VARCHAR[])) AS VARCHAR)");
    }
    return type.isFixedNumeric()
        ? formatCast(term.sql(), type)
        : "CAST(" + term.sql() + " AS " + chooseValueType(type) + ")";
  }

  /** Cuts a text that is too long for the heap, so that {@link Texts#checkLength} refuses it. */
  static String formatLimit(String sql) {
    return "left(" + sql + ", " + (Texts.MAX_LENGTH + 1) + ")";
  }

  /** {@code sql} has the output of {@link #encodeResult}. */
  static String formatImport(String sql, DataType type) {
    return formatCast(type.isArray() ? "from_json(" + sql + ", '[\"VARCHAR\"]')" : sql, type);
  }

  static Object encodeResult(Object value, DataType type) {
    if (!type.isFixedNumeric()) {
      return encodeValue(value, type);
    }
    BigDecimal number = ((BigDecimal) value).setScale(type.scale());
    if (number.precision() > Engine.MAX_PRECISION) {
      throw SqlState.NUMBER_OUT_OF_RANGE.createError(
          "a numeric with over %d digits is not supported here", Engine.MAX_PRECISION);
    }
    return number;
  }

  private static Object encodeValue(Object value, DataType type) {
    return switch (value) {
      case Boolean flag -> flag ? 1L : 0L;
      case BigDecimal number ->
          type.hasSortKey() ? encodeKey(number) + ' ' + number.scale() : number.toPlainString();
      case Interval span ->
          encodeKey(span.computeTotalMicros())
              + (" " + span.months() + " " + span.days() + " " + span.micros());
      case List<?> elements ->
          JsonMapper.shared()
              .writeValueAsString(
                  Conversions.mapElements(
                      elements, element -> encodeValue(element, type.getElementType()).toString()));
      default -> value;
    };
  }

  static Object decodeValue(Object value, DataType type) {
    if (value instanceof BigDecimal unscaled) {
      return type.scale() == 0 ? unscaled : unscaled.scaleByPowerOfTen(-type.scale());
    }
    if (!(value instanceof String text)) {
      return type.base() == PostgresType.BOOL ? !value.equals(0L) : value;
    }
    if (type.isArray()) {
      Texts.checkLength(text.length());
      return Conversions.mapElements(
          JsonMapper.shared().readValue(text, List.class),
          element -> decodeValue(element, type.getElementType()));
    }
    return switch (type.base()) {
      case TEXT, VARCHAR -> text;
      case BOOL -> text.equals("true");
      case INT2, INT4, INT8, DATE, TIMESTAMP, TIMESTAMPTZ -> Long.valueOf(text);
      case FLOAT4, FLOAT8 -> Double.valueOf(text.replace("inf", "Infinity").replace("nan", "NaN"));
      case NUMERIC -> type.hasSortKey() ? decodeNumber(text) : new BigDecimal(text);
      case INTERVAL -> {
        String[] parts = text.split(" ", 4);
        yield new Interval(
            Integer.parseInt(parts[1]), Integer.parseInt(parts[2]), Long.parseLong(parts[3]));
      }
    };
  }

  /** Writes the sign, the exponent and the digits. Those of a negative number are complemented. */
  private static String encodeKey(BigDecimal number) {
    if (number.signum() == 0) {
      return "1";
    }
    String digits = LongQuotients.formatDigits(number.unscaledValue().abs());
    int endIndex = digits.length();
    while (digits.charAt(endIndex - 1) == '0') {
      endIndex--;
    }
    String magnitude =
        (EXPONENT_BIAS + digits.length() - number.scale()) + digits.substring(0, endIndex);
    return number.signum() > 0 ? "2" + magnitude : "0" + complementDigits(magnitude) + "~";
  }

  private static BigDecimal decodeNumber(String text) {
    int spaceIndex = text.indexOf(' ');
    int scale = Integer.parseInt(text, spaceIndex + 1, text.length(), 10);
    if (text.charAt(0) == '1') {
      return BigDecimal.valueOf(0, scale);
    }
    boolean isNegative = text.charAt(0) == '0';
    String key = isNegative ? complementDigits(text.substring(0, spaceIndex - 1)) : text;
    String digits = key.substring(DIGITS_INDEX, isNegative ? spaceIndex - 1 : spaceIndex);
    int exponent = Integer.parseInt(key, 1, DIGITS_INDEX, 10) - EXPONENT_BIAS;
    BigDecimal magnitude =
        new BigDecimal(digits).scaleByPowerOfTen(exponent - digits.length()).setScale(scale);
    return isNegative ? magnitude.negate() : magnitude;
  }

  private static String complementDigits(String digits) {
    char[] characters = digits.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      characters[index] = (char) ('0' + '9' - characters[index]);
    }
    return new String(characters);
  }
}
