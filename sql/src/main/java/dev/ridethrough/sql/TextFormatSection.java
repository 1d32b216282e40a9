package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.TextFormat;
import dev.ridethrough.core.plan.TimestampPattern;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Reads the keys of the {@code source} section that say how input is parsed. */
final class TextFormatSection {
  private static final Set<String> EPOCH_FORMATS = Set.of("epoch_seconds", "epoch_millis");
  private static final int MAX_PATTERN_LENGTH = 1_000;

  private TextFormatSection() {}

  static TextFormat readTextFormat(DefinitionValue source, List<Column> columns) {
    return new TextFormat(
        source
            .findChild("csv_separator")
            .map(TextFormatSection::readSeparator)
            .orElse(TextFormat.DEFAULT.separator()),
        source.findChild("timestamp_format").map(TextFormatSection::readPattern).orElse(null),
        source.findChild("time_zone").map(Settings::readTimeZone).map(ZoneId::getId).orElse(null),
        source
            .findChild("csv_decimal_separator")
            .map(TextFormatSection::readDecimalSeparator)
            .orElse('.'),
        source
            .findChild("csv_event_time_fields")
            .map(TextFormatSection::readTimeFields)
            .orElse(List.of()),
        readRoundedColumns(source, columns),
        source
            .findChild("csv_null_values")
            .map(DefinitionValue::readElements)
            .orElse(List.of())
            .stream()
            .filter(element -> !element.isEmptyText())
            .map(element -> element.readText().strip())
            .distinct()
            .sorted()
            .toList(),
        source
            .findChild("csv_currency_symbol")
            .map(TextFormatSection::readCurrencySymbol)
            .orElse(null),
        source.findChild("csv_row_names").map(Settings::readBoolean).orElse(false),
        source.findChild("json_records_key").map(DefinitionValue::readText).orElse(null));
  }

  private static char readSeparator(DefinitionValue value) {
    String text = value.readText();
    if (!text.matches("[\\t \\p{Punct}&&[^\".-]]")) {
      throw value.createError(
          "'%s' is not one ASCII punctuation character (except \" . -), a space or \"\\t\""
              .formatted(text));
    }
    return text.charAt(0);
  }

  private static char readDecimalSeparator(DefinitionValue value) {
    String text = value.readText();
    if (!text.equals(".") && !text.equals(",")) {
      throw value.createError("'%s' is not \".\" or \",\"".formatted(text));
    }
    return text.charAt(0);
  }

  private static List<String> readTimeFields(DefinitionValue value) {
    List<String> names = new ArrayList<>();
    for (DefinitionValue element : value.readElements()) {
      String name = element.isEmptyText() ? "" : element.readText();
      if (names.stream().anyMatch(name::equalsIgnoreCase)) {
        throw element.createError("the field '%s' appears twice".formatted(name));
      }
      names.add(name);
    }
    return List.copyOf(names);
  }

  private static List<String> readRoundedColumns(DefinitionValue source, List<Column> columns) {
    List<String> names = new ArrayList<>();
    for (DefinitionValue element :
        source.findChild("rounded_columns").map(DefinitionValue::readElements).orElse(List.of())) {
      Column column = columns.get(SourceSection.readColumnIndex(element, columns));
      if (column.type().kind() != Kind.DECIMAL) {
        throw element.createError(
            "the column %s is %s, and must be DECIMAL".formatted(column.name(), column.type()));
      }
      names.add(column.name());
    }
    return List.copyOf(names);
  }

  private static String readPattern(DefinitionValue value) {
    String text = value.readText();
    if (text.length() > MAX_PATTERN_LENGTH) {
      throw value.createError("the pattern exceeds %d characters".formatted(MAX_PATTERN_LENGTH));
    }
    try {
      if (!EPOCH_FORMATS.contains(text)) {
        DateTimeFormatter _ = DateTimeFormatter.ofPattern(text, Locale.ROOT);
      }
      return text;
    } catch (IllegalArgumentException error) {
      throw value.createError(
          "'%s' is not epoch_seconds, epoch_millis or a date-time pattern (%s)"
              .formatted(text, error.getMessage()));
    }
  }

  static void checkPattern(DefinitionValue value, TextFormat format) {
    String pattern = value.readText();
    if (EPOCH_FORMATS.contains(pattern)) {
      return;
    }
    if (!TimestampPattern.mayReadDate(pattern)) {
      throw value.createError(
          "'%s' reads no complete date; use Java's pattern letters, whose case matters, as in dd/MM/yyyy HH:mm:ss"
              .formatted(pattern));
    }
    String literal = TimestampPattern.findAmbiguousLiteral(pattern, format.timeZone()).orElse(null);
    if (literal != null) {
      throw value.createError(
          ("the literal text %s may name a time zone; read it with the letters XXX, O or z, or set"
                  + " source.time_zone to the fixed offset that it means, such as UTC")
              .formatted(literal.strip()));
    }
  }

  private static String readCurrencySymbol(DefinitionValue value) {
    String text = value.readText();
    if (!text.matches("[\\p{L}\\p{Sc}]{1,8}")) {
      throw value.createError(
          "'%s' is not a currency symbol or code, such as $ or EUR".formatted(text));
    }
    return text;
  }
}
