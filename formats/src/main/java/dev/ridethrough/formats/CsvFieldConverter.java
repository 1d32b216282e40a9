package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TextFormat;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies the CSV settings that rewrite a field before its value is parsed, to one body. */
final class CsvFieldConverter {
  private static final int MAX_AMOUNT_LENGTH = 100;

  private final SourcePlan source;
  private final BatchBuilder builder;
  private final String[] timeParts;
  private final @Nullable CurrencyAmounts amounts;

  /** Sorted, so that its comparison ignores the scale. */
  private final Set<BigDecimal> nullNumbers = new TreeSet<>();

  /** The index in {@link #timeParts} of each header field, or -1. */
  private final int[] timePartIndexes;

  CsvFieldConverter(SourcePlan source, List<String> fieldNames, BatchBuilder builder) {
    this.source = source;
    this.builder = builder;
    TextFormat format = source.textFormat();
    amounts =
        format.currencySymbol() == null
            ? null
            : new CurrencyAmounts(format.currencySymbol(), format.decimalSeparator());
    format.nullValues().forEach(value -> parseNumber(value).ifPresent(nullNumbers::add));
    List<String> headerNames = fieldNames.stream().map(ColumnNames::normalizeName).toList();
    List<String> timeNames =
        source.textFormat().eventTimeFields().stream()
            .map(ColumnNames::normalizeName)
            .distinct()
            .toList();
    for (String name : timeNames) {
      int fieldCount = Collections.frequency(headerNames, name);
      if (fieldCount != 1) {
        throw new MalformedBatchException(
            "the CSV header has %d fields named %s, and source.csv_event_time_fields needs 1"
                .formatted(fieldCount, Utf8.quoteText(name)));
      }
    }
    timeParts = new String[timeNames.size()];
    timePartIndexes = headerNames.stream().mapToInt(timeNames::indexOf).toArray();
  }

  static boolean isRequired(TextFormat format) {
    return !format.eventTimeFields().isEmpty()
        || format.decimalSeparator() == ','
        || !format.nullValues().isEmpty()
        || format.currencySymbol() != null;
  }

  boolean convertsField(int fieldIndex, int column) {
    return (fieldIndex < timePartIndexes.length && timePartIndexes[fieldIndex] >= 0)
        || (column != ColumnNames.UNDECLARED && !source.textFormat().nullValues().isEmpty())
        || convertsNumbers(column);
  }

  /** A numeric column compares by value, since pandas and spreadsheets write -999 as -999.0. */
  boolean isNullValue(int column, String text) {
    return source.textFormat().nullValues().contains(text)
        || (!nullNumbers.isEmpty()
            && holdsNumbers(column)
            && parseNumber(text).filter(nullNumbers::contains).isPresent());
  }

  private Optional<BigDecimal> parseNumber(String text) {
    if (text.length() > MAX_AMOUNT_LENGTH) {
      return Optional.empty();
    }
    try {
      char separator = source.textFormat().decimalSeparator();
      return Optional.of(new BigDecimal(removeCurrency(text).strip().replace(separator, '.')));
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }

  private String removeCurrency(String text) {
    // CurrencyAmounts takes quadratic time, and no number is this long.
    return amounts == null || text.length() > MAX_AMOUNT_LENGTH
        ? text
        : amounts.extractNumber(text.strip());
  }

  private boolean holdsNumbers(int column) {
    return column != ColumnNames.UNDECLARED && source.columns().get(column).type().holdsNumbers();
  }

  boolean convertsNumbers(int column) {
    return (source.textFormat().decimalSeparator() == ',' || amounts != null)
        && holdsNumbers(column);
  }

  /** Stores {@code text} if the field is part of the event time. */
  void storeTimePart(int fieldIndex, String text) {
    if (timePartIndexes[fieldIndex] >= 0) {
      timeParts[timePartIndexes[fieldIndex]] = text.strip();
    }
  }

  /**
   * Appends a number with a decimal comma or a currency, and returns the record's error, if any.
   */
  @Nullable String appendNumber(int column, String text) {
    String number = removeCurrency(text);
    if (source.textFormat().decimalSeparator() == '.') {
      return appendValue(column, number);
    }
    String converted = number.replace(',', '.').strip();
    if (number.contains(".") || !(converted.isEmpty() || NumberConverter.isNumber(converted))) {
      return "%s=%s is not a number with %s ','; omit grouping and units"
          .formatted(
              source.columns().get(column).name(),
              Utf8.quoteText(text),
              source.formatSetting("csv_decimal_separator"));
    }
    return appendValue(column, converted);
  }

  /**
   * Appends the joined time parts, or NULL if one is empty, and returns the record's error, if any.
   */
  @Nullable String appendEventTime() {
    if (timeParts.length == 0) {
      return null;
    }
    return appendValue(
        source.eventTimeIndex(),
        Arrays.asList(timeParts).contains("") ? "" : String.join(" ", timeParts));
  }

  private @Nullable String appendValue(int column, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    try {
      builder.appendText(column, bytes, 0, bytes.length);
      return null;
    } catch (InvalidRecordException cause) {
      return cause.getMessage();
    }
  }
}
