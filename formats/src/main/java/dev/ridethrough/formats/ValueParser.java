package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.ValueRange;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.TextFormat;
import java.math.BigDecimal;
import java.util.IdentityHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Converts input values to one column's type, and appends them to a vector. Not thread-safe. */
final class ValueParser {
  static final int MAX_VALUE_BYTES = 65_536;
  static final int MAX_DECIMAL_SCALE = 76;

  private static final long MAX_EXACT_DOUBLE = 1L << 53;
  private static final int MAX_LONG_SCALE = 18;
  private static final String SOURCE_PREFIX = "source.";

  /** Whether a DECIMAL's excess digits are rounded. BY_ROW notes the row in {@link RoundedRows}. */
  enum Rounding {
    NEVER,
    ALWAYS,
    BY_ROW
  }

  private interface Conversion {
    long convertValue(NumberConverter converter) throws InvalidRecordException;
  }

  private final Column column;
  private final Kind kind;
  private final String settingPrefix;
  private final NumberConverter numbers;

  /** Null unless the caller decides for each row whether it may be rounded. */
  private final @Nullable NumberConverter fallbackNumbers;

  private final Map<ColumnVector, RoundedRows> roundedRows = new IdentityHashMap<>();

  private final TimestampParser timestamps;
  private final NumberScanner numberScanner = new NumberScanner();
  private final IsoTimestampScanner isoScanner = new IsoTimestampScanner();

  /** Numbers with the column's scale need no conversion and no further check in this range. */
  private final ValueRange unscaledRange;

  /** The last text that took the slow path, because timestamps often repeat. */
  private String lastText = "";

  private long lastValue;

  ValueParser(Column column, TextFormat format) {
    this(
        column,
        format.roundedColumns().contains(column.name()) ? Rounding.ALWAYS : Rounding.NEVER,
        () -> new TimestampParser(format),
        SOURCE_PREFIX);
  }

  /**
   * Calls {@code timestampParserFactory} only for a TIMESTAMP column. {@code settingPrefix} starts
   * the path of the settings that errors name.
   */
  ValueParser(
      Column column,
      Rounding rounding,
      Supplier<TimestampParser> timestampParserFactory,
      String settingPrefix) {
    this.settingPrefix = settingPrefix;
    this.column = column;
    kind = column.type().kind();
    NumberConverter exactConverter = NumberConverter.forType(column.type());
    numbers = rounding == Rounding.ALWAYS ? exactConverter.copyWithRounding() : exactConverter;
    fallbackNumbers =
        rounding == Rounding.BY_ROW && kind == Kind.DECIMAL
            ? exactConverter.copyWithRounding()
            : null;
    timestamps =
        kind == Kind.TIMESTAMP
            ? timestampParserFactory.get()
            : new TimestampParser(TextFormat.DEFAULT);
    unscaledRange =
        switch (kind) {
          case TIMESTAMP -> timestamps.getVerbatimRange();
          case VARCHAR, DOUBLE -> ValueRange.EMPTY;
          default -> numbers.getUnscaledRange();
        };
  }

  Column getColumn() {
    return column;
  }

  ValueRange getUnscaledRange() {
    return unscaledRange;
  }

  NumberConverter getNumbers() {
    return numbers;
  }

  RoundedRows getRoundedRows(ColumnVector vector) {
    return roundedRows.computeIfAbsent(vector, _ -> new RoundedRows(column));
  }

  TimestampParser getTimestamps() {
    return timestamps;
  }

  /** Appends a number if it is valid as it stands. Otherwise, pass its text to appendText. */
  boolean tryAppendNumber(ColumnVector target, long unscaledValue, int scale) {
    if (scale == numbers.getScale() && unscaledRange.containsValue(unscaledValue)) {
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
    if (kind == Kind.DOUBLE) {
      // The quotient of two exact doubles is rounded once, as the decimal itself would be.
      boolean isExact =
          unscaledValue >= -MAX_EXACT_DOUBLE
              && unscaledValue <= MAX_EXACT_DOUBLE
              && scale >= 0
              && scale <= MAX_LONG_SCALE;
      if (isExact) {
        target.appendLong(
            ColumnType.encodeDouble(unscaledValue / (double) NumberConverter.getPowerOfTen(scale)));
      }
      return isExact;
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

  void appendInteger(ColumnVector target, long value, boolean isSigned)
      throws InvalidRecordException {
    if (!((isSigned || value >= 0) && tryAppendNumber(target, value, 0))) {
      appendAscii(target, isSigned ? Long.toString(value) : Long.toUnsignedString(value));
    }
  }

  /**
   * Appends {@code value} if a DECIMAL column holds it exactly, and else the shortest decimal that
   * identifies it as a float or as a double.
   */
  void appendFloat(ColumnVector target, double value, boolean isSingle)
      throws InvalidRecordException {
    if (kind == Kind.DOUBLE) {
      if (!Double.isFinite(value)) {
        throw describeError(Double.toString(value), "is not finite; send NULL for a missing value");
      }
      target.appendLong(ColumnType.encodeDouble(value));
      return;
    }
    if (!(Math.abs(value) < (isSingle ? 1L << 24 : 1L << 53))) {
      throw describeError(
          Double.toString(value),
          "is not finite, or too large to be exact in floating point; send an integer type");
    }
    if (value != (long) value || !tryAppendNumber(target, (long) value, 0)) {
      // A binary fraction has as many decimal digits as binary ones.
      double shifted = Math.scalb(value, column.type().scale());
      appendDecimal(
          target,
          shifted == Math.rint(shifted)
              ? new BigDecimal(value)
              : new BigDecimal(isSingle ? Float.toString((float) value) : Double.toString(value)));
    }
  }

  void appendDecimal(ColumnVector target, BigDecimal value) throws InvalidRecordException {
    if (kind == Kind.DOUBLE) {
      appendFloat(target, value.doubleValue(), false);
      return;
    }
    if (kind == Kind.VARCHAR || kind == Kind.TIMESTAMP) {
      appendAscii(target, value.toPlainString());
      return;
    }
    try {
      target.appendLong(numbers.convertDecimal(value));
    } catch (InvalidRecordException cause) {
      appendRounded(
          target,
          converter -> converter.convertDecimal(value),
          describeError(value.toString(), cause.getMessage()));
    }
  }

  /** Appends to a TIMESTAMP column. A local time is in the job's time zone. */
  void appendTime(ColumnVector target, long millis, boolean isLocal) throws InvalidRecordException {
    try {
      target.appendLong(
          isLocal ? timestamps.convertLocalMillis(millis) : TimestampParser.checkRange(millis));
    } catch (InvalidRecordException cause) {
      throw describeError(Long.toString(millis), cause.getMessage());
    }
  }

  private void appendAscii(ColumnVector target, String text) throws InvalidRecordException {
    appendText(target, text.getBytes(US_ASCII), 0, text.length());
  }

  /**
   * Returns an error whose message is the column's name, the value, then {@code problem}. That
   * quotes no input, and names settings as those of a source.
   */
  InvalidRecordException describeError(String value, String problem) {
    return new InvalidRecordException(
        column.name()
            + "="
            + Utf8.quoteText(value)
            + " "
            + problem.replace(SOURCE_PREFIX, settingPrefix));
  }

  private boolean tryAppendScanned(ColumnVector target, byte[] bytes, int start, int end) {
    if (kind == Kind.TIMESTAMP
        && isoScanner.scanTimestamp(bytes, start, end)
        && !timestamps.overridesIsoText(bytes, start, end)) {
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
              case DOUBLE -> numbers.parseDouble(text);
              default -> numbers.parseNumber(text);
            };
      } catch (InvalidRecordException error) {
        appendRounded(
            target,
            converter -> converter.parseNumber(text),
            describeError(text, error.getMessage()));
        return;
      }
      lastText = text;
    }
    target.appendLong(lastValue);
  }

  /** Throws {@code error}, which is that of the exact conversion, unless rounding avoids it. */
  private void appendRounded(
      ColumnVector target, Conversion conversion, InvalidRecordException error)
      throws InvalidRecordException {
    if (fallbackNumbers == null) {
      throw error;
    }
    try {
      target.appendLong(conversion.convertValue(fallbackNumbers));
    } catch (InvalidRecordException _) {
      throw error;
    }
    getRoundedRows(target).addRow(target.getRowCount() - 1, error.getMessage());
  }

  private static long parseBoolean(String text) throws InvalidRecordException {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "1" -> 1;
      case "false", "f", "no", "0" -> 0;
      default -> throw new InvalidRecordException("is not a valid BOOLEAN; write true or false");
    };
  }
}
