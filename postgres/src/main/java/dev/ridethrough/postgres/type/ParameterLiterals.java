package dev.ridethrough.postgres.type;

import io.netty.buffer.ByteBuf;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns a bound parameter into a constant of the engine's SQL, so that conditions on it limit what
 * is read. Its text only ever appears inside a string literal.
 */
public final class ParameterLiterals {
  private static final int MAX_PRECISION = 38;
  private static final Pattern ARRAY_ELEMENT =
      Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\"|[^\\s{},\"](?:[^{},\"]*[^\\s{},\"])?");

  private ParameterLiterals() {}

  /** A value with an unknown {@code typeOid} takes its type from its context. */
  public static String formatLiteral(int typeOid, boolean isBinary, @Nullable ByteBuf value) {
    PostgresType elementType = PostgresType.findByArrayOid(typeOid);
    PostgresType type = PostgresType.findByOid(typeOid);
    if (value == null) {
      return formatScalar(type, null);
    }
    if (elementType != null) {
      List<?> elements =
          isBinary
              ? BinaryValues.readArray(value, elementType)
              : parseArray(BinaryValues.readText(value));
      return elements.stream()
          .map(element -> formatScalar(elementType, element))
          .collect(Collectors.joining(",", "ARRAY[", "]"));
    }
    if (!isBinary) {
      return formatScalar(type, BinaryValues.readText(value));
    }
    if (type == null) {
      throw SqlState.NOT_SUPPORTED.createError(
          "a parameter of the type with oid=%d must be sent as text", typeOid);
    }
    return formatScalar(type, BinaryValues.readValue(value, type));
  }

  /** Returns the elements in the text of an array with one dimension. */
  public static List<@Nullable String> parseArray(String text) {
    return ARRAY_ELEMENT
        .matcher(text)
        .results()
        .<@Nullable String>map(
            match -> {
              if (match.group(1) != null) {
                return match.group(1).replaceAll("(?s)\\\\(.)", "$1");
              }
              return match.group().equalsIgnoreCase("null") ? null : match.group();
            })
        .toList();
  }

  private static String formatScalar(@Nullable PostgresType type, @Nullable Object value) {
    String text = value == null ? null : TextValues.formatValue(value, ZoneOffset.UTC);
    String literal = text == null ? "NULL" : TextValues.quoteLiteral(text);
    return switch (type) {
      case null -> literal;
      case TEXT, VARCHAR -> text == null ? "CAST(NULL AS text)" : literal;
      case NUMERIC -> "CAST(%s AS %s)".formatted(literal, chooseDecimalType(text));
      default -> "CAST(%s AS %s)".formatted(literal, type.getSqlName());
    };
  }

  private static String chooseDecimalType(@Nullable String text) {
    try {
      BigDecimal number = text == null ? BigDecimal.ZERO : new BigDecimal(text.strip());
      long scale = Math.max(0, number.scale());
      long precision = Math.max(1, (long) number.precision() - number.scale()) + scale;
      return precision > MAX_PRECISION ? "double" : "decimal(%d,%d)".formatted(precision, scale);
    } catch (NumberFormatException _) {
      throw SqlState.INVALID_TEXT.createError(
          "invalid input syntax for type numeric: \"%s\"", String.valueOf(text));
    }
  }
}
