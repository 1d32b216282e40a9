package dev.ridethrough.runtime.result;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats rows as CSV in which text stays text in a spreadsheet and a terminal, and is no NULL. */
public final class CsvFormat {
  /** What a spreadsheet takes for a formula, or for the apostrophe that marks text. */
  private static final Pattern FORMULA_START = Pattern.compile("\\s*[-=+@]|'");

  /** A quoted field keeps its tabs and line feeds. */
  private static final Pattern NON_LAYOUT_CHARACTERS = Pattern.compile("[^\\t\\n]+");

  /** Also matches a backslash that would be read as the start of an escape. */
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("\\p{Cc}|\\\\(?=x\\p{XDigit}{2})");

  private CsvFormat() {}

  /** Returns the line without its terminator. */
  public static String formatLine(List<? extends @Nullable Object> values) {
    return values.stream().map(CsvFormat::formatValue).collect(Collectors.joining(","));
  }

  public static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case String text -> formatText(text);
      case BigDecimal number -> number.toPlainString();
      default -> value.toString();
    };
  }

  public static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
  }

  /** Quotes {@code field} if a reader would otherwise split it, trim it or take it for NULL. */
  public static String quoteField(String field) {
    boolean needsQuotes =
        field.isEmpty()
            || !field.equals(field.strip())
            || field.chars().anyMatch(character -> ",;\t\"\n\r".indexOf(character) >= 0);
    return needsQuotes ? '"' + field.replace("\"", "\"\"") + '"' : field;
  }

  private static String formatText(String text) {
    String escaped =
        NON_LAYOUT_CHARACTERS
            .matcher(text)
            .replaceAll(match -> Matcher.quoteReplacement(escapeControlCharacters(match.group())));
    return quoteField(FORMULA_START.matcher(escaped).lookingAt() ? "'" + escaped : escaped);
  }
}
