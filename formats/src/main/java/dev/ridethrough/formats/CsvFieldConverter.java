package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.plan.SourcePlan;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies {@code csv_decimal_separator} and {@code csv_event_time_fields} to one CSV body. */
final class CsvFieldConverter {
  private final SourcePlan source;
  private final BatchBuilder builder;
  private final String[] timeParts;

  /** The index in {@link #timeParts} of each header field, or -1. */
  private final int[] timePartIndexes;

  CsvFieldConverter(SourcePlan source, List<String> fieldNames, BatchBuilder builder) {
    this.source = source;
    this.builder = builder;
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

  boolean convertsField(int fieldIndex, int column) {
    return (fieldIndex < timePartIndexes.length && timePartIndexes[fieldIndex] >= 0)
        || hasDecimalComma(column);
  }

  boolean hasDecimalComma(int column) {
    return source.textFormat().decimalSeparator() == ','
        && column != ColumnNames.UNDECLARED
        && source.columns().get(column).type().holdsNumbers();
  }

  /** Stores {@code text} if the field is part of the event time. */
  void storeTimePart(int fieldIndex, String text) {
    if (timePartIndexes[fieldIndex] >= 0) {
      timeParts[timePartIndexes[fieldIndex]] = text.strip();
    }
  }

  /** Appends a number with a decimal comma, and returns the record's error, if any. */
  @Nullable String appendCommaNumber(int column, String text) {
    String converted = text.replace(',', '.').strip();
    if (text.contains(".") || !(converted.isEmpty() || NumberConverter.isNumber(converted))) {
      return "%s=%s is not a number with source.csv_decimal_separator ','; omit grouping and units"
          .formatted(source.columns().get(column).name(), Utf8.quoteText(text));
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
