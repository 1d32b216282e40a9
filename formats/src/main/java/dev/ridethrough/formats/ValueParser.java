package dev.ridethrough.formats;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.ValueRange;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.TextFormat;
import java.util.Locale;

/** Converts input values to one column's type, and appends them to a vector. Not thread-safe. */
final class ValueParser {
  static final int MAX_VALUE_BYTES = 65_536;

  private final Column column;
  private final Kind kind;
  private final NumberConverter numbers;
  private final TimestampParser timestamps;
  private final NumberScanner numberScanner = new NumberScanner();
  private final IsoTimestampScanner isoScanner = new IsoTimestampScanner();

  /** Integers in this range need no conversion and no further check. */
  private final ValueRange verbatimRange;

  /** The last text that took the slow path, because timestamps often repeat. */
  private String lastText = "";

  private long lastValue;

  ValueParser(Column column, TextFormat format) {
    this.column = column;
    kind = column.type().kind();
    NumberConverter exactConverter = NumberConverter.forType(column.type());
    numbers =
        format.roundedColumns().contains(column.name())
            ? exactConverter.copyWithRounding()
            : exactConverter;
    timestamps = new TimestampParser(kind == Kind.TIMESTAMP ? format : TextFormat.DEFAULT);
    verbatimRange =
        switch (kind) {
          case TIMESTAMP -> timestamps.getVerbatimRange();
          case VARCHAR -> ValueRange.EMPTY;
          default -> numbers.getVerbatimRange();
        };
  }

  Column getColumn() {
    return column;
  }

  NumberConverter getNumbers() {
    return numbers;
  }

  TimestampParser getTimestamps() {
    return timestamps;
  }

  /** Appends a number if it is valid as it stands. Otherwise, pass its text to appendText. */
  boolean tryAppendNumber(ColumnVector target, long unscaledValue, int scale) {
    if (scale == 0 && verbatimRange.containsValue(unscaledValue)) {
      target.appendLong(unscaledValue);
      return true;
    }
    return tryAppendConverted(target, unscaledValue, scale);
  }

  private boolean tryAppendConverted(ColumnVector target, long unscaledValue, int scale) {
    if (kind == Kind.TIMESTAMP) {
      if (scale != 0 || !timestamps.acceptsEpochNumber(unscaledValue)) {
        return false;
      }
      target.appendLong(timestamps.scaleEpochNumber(unscaledValue));
      return true;
    }
    if (kind == Kind.VARCHAR || !numbers.fitsValue(unscaledValue, scale)) {
      return false;
    }
    target.appendLong(numbers.rescaleValue(unscaledValue, scale));
    return true;
  }

  /** Appends the value of UTF-8 text. Except in a VARCHAR, padding is ignored and blank is NULL. */
  void appendText(ColumnVector target, byte[] bytes, int start, int end)
      throws InvalidRecordException {
    if (end - start > MAX_VALUE_BYTES) {
      throw new InvalidRecordException(
          "%s has %d bytes, above the limit of %d"
              .formatted(column.name(), end - start, MAX_VALUE_BYTES));
    }
    if (kind == Kind.VARCHAR) {
      if (!Utf8.isValid(bytes, start, end)) {
        throw describeError(
            Utf8.decodeText(bytes, start, end), "is not valid UTF-8; save the input as UTF-8");
      }
      target.appendText(bytes, start, end - start);
    } else if (!tryAppendScanned(target, bytes, start, end)) {
      appendParsed(target, Utf8.decodeText(bytes, start, end).replace('\u00A0', ' ').strip());
    }
  }

  /** Returns an error whose message is the column's name, the value, then {@code problem}. */
  InvalidRecordException describeError(String value, String problem) {
    return new InvalidRecordException(column.name() + "=" + Utf8.quoteText(value) + " " + problem);
  }

  private boolean tryAppendScanned(ColumnVector target, byte[] bytes, int start, int end) {
    if (kind == Kind.TIMESTAMP && isoScanner.scanTimestamp(bytes, start, end)) {
      target.appendLong(isoScanner.getEpochMillis());
      return true;
    }
    return numberScanner.scanNumber(bytes, start, end)
        && numberScanner.getEnd() == end
        && tryAppendNumber(target, numberScanner.getUnscaledValue(), numberScanner.getScale());
  }

  private void appendParsed(ColumnVector target, String text) throws InvalidRecordException {
    if (text.isEmpty()) {
      target.appendNull();
      return;
    }
    if (!text.equals(lastText)) {
      try {
        lastValue =
            switch (kind) {
              case TIMESTAMP -> timestamps.parseTimestamp(text);
              case BOOLEAN -> parseBoolean(text);
              default -> numbers.parseNumber(text);
            };
      } catch (InvalidRecordException error) {
        throw describeError(text, error.getMessage());
      }
      lastText = text;
    }
    target.appendLong(lastValue);
  }

  private static long parseBoolean(String text) throws InvalidRecordException {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "1" -> 1;
      case "false", "f", "no", "0" -> 0;
      default -> throw new InvalidRecordException("is not a valid BOOLEAN; write true or false");
    };
  }
}
