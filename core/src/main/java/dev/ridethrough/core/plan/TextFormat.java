package dev.ridethrough.core.plan;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How text input is read.
 *
 * @param timestampFormat {@code epoch_seconds}, {@code epoch_millis} or a date-time pattern; null
 *     accepts ISO 8601 and epoch milliseconds
 * @param timeZone the zone of timestamps without an offset; null rejects them
 * @param decimalSeparator the decimal separator of numbers in CSV
 * @param eventTimeFields the CSV fields that, joined by spaces, form the event time; if empty, it
 *     is read from the field with its column's name
 * @param roundedColumns the DECIMAL columns whose input, in any format, is rounded to their scale
 * @param nullValues the CSV fields that mean NULL, beside the empty one
 * @param currencySymbol removed from numbers in CSV
 * @param hasRowNames whether each CSV record starts with a field that the header omits
 * @param recordsKey the key of the array of records in a JSON body that is an object
 */
public record TextFormat(
    char separator,
    @Nullable String timestampFormat,
    @Nullable String timeZone,
    Character decimalSeparator,
    List<String> eventTimeFields,
    List<String> roundedColumns,
    List<String> nullValues,
    @Nullable String currencySymbol,
    Boolean hasRowNames,
    @Nullable String recordsKey) {
  public static final TextFormat DEFAULT = new TextFormat(',', null, null);

  /** Applies the defaults of the fields that are optional in a stored plan. */
  public TextFormat {
    decimalSeparator = Objects.requireNonNullElse(decimalSeparator, '.');
    eventTimeFields = Objects.requireNonNullElse(eventTimeFields, List.of());
    roundedColumns = Objects.requireNonNullElse(roundedColumns, List.of());
    nullValues = Objects.requireNonNullElse(nullValues, List.of());
    hasRowNames = Objects.requireNonNullElse(hasRowNames, false);
  }

  public TextFormat(
      char separator,
      @Nullable String timestampFormat,
      @Nullable String timeZone,
      char decimalSeparator,
      List<String> eventTimeFields,
      List<String> roundedColumns) {
    this(
        separator,
        timestampFormat,
        timeZone,
        decimalSeparator,
        eventTimeFields,
        roundedColumns,
        List.of(),
        null,
        false,
        null);
  }

  public TextFormat(char separator, @Nullable String timestampFormat, @Nullable String timeZone) {
    this(separator, timestampFormat, timeZone, '.', List.of(), List.of());
  }

  /** Returns this format without the settings of other columns than {@code columns}. */
  TextFormat selectColumns(List<Column> columns) {
    return copyFormat(
        timestampFormat,
        timeZone,
        columns.stream().map(Column::name).filter(roundedColumns::contains).toList());
  }

  /**
   * An update may state a time setting that is missing or ambiguous. It may change no other, as
   * that would give the repeat of a stored record another time.
   */
  TextFormat withUpdatableSettings(TextFormat updated) {
    boolean isAmbiguous =
        timestampFormat != null
            && TimestampPattern.findAmbiguousLiteral(timestampFormat, timeZone).isPresent();
    return copyFormat(
        timestampFormat == null || isAmbiguous ? updated.timestampFormat : timestampFormat,
        timeZone == null || isAmbiguous ? updated.timeZone : timeZone,
        updated.roundedColumns);
  }

  private TextFormat copyFormat(
      @Nullable String newTimestampFormat, @Nullable String newTimeZone, List<String> rounded) {
    return new TextFormat(
        separator,
        newTimestampFormat,
        newTimeZone,
        decimalSeparator,
        eventTimeFields,
        rounded,
        nullValues,
        currencySymbol,
        hasRowNames,
        recordsKey);
  }
}
