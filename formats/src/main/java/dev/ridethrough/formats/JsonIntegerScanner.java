package dev.ridethrough.formats;

import static dev.ridethrough.formats.NumberScanner.ZERO_DIGITS;
import static dev.ridethrough.formats.NumberScanner.combineDigits;
import static dev.ridethrough.formats.NumberScanner.markNonDigits;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.ValueRange;
import java.util.Arrays;

/**
 * Scans the most common JSON fields: a known prefix, and an integer that its column stores as it
 * is. It repeats a part of {@link NumberScanner} in one loop without calls or stored state, which
 * saves a quarter of the parser's time. See journal/text-parsers.md.
 */
final class JsonIntegerScanner {
  /** A sign and three words of digits. */
  private static final int MAX_VALUE_BYTES = 1 + 3 * Long.BYTES;

  private static final byte DECIMAL_POINT = '.' ^ '0';

  private record Target(ColumnVector vector, long minimum, long maximum) {}

  private final BatchBuilder builder;
  private final Target[] targets;
  private int end;

  JsonIntegerScanner(BatchBuilder builder) {
    this.builder = builder;
    targets = new Target[builder.getColumnCount()];
    Arrays.setAll(
        targets,
        column -> {
          ValueRange range = builder.getParser(column).getVerbatimRange();
          return new Target(builder.getVector(column), range.minimum(), range.maximum());
        });
  }

  /** Returns the index after the last field that {@link #scanFields} appended. */
  int getEnd() {
    return end;
  }

  /** Appends such fields from {@code firstField} on, and returns the index of the next field. */
  int scanFields(JsonFieldPrefix[] prefixes, int firstField, byte[] bytes, int start, int limit) {
    int rowCount = builder.getRowCount();
    int fieldStart = start;
    int field = firstField;
    for (; field < prefixes.length; field++) {
      JsonFieldPrefix prefix = prefixes[field];
      int position = fieldStart + prefix.getLength();
      if (prefix.getColumn() == ColumnNames.UNDECLARED
          || position > bytes.length - MAX_VALUE_BYTES
          || !prefix.isAt(bytes, fieldStart, bytes.length)) {
        break;
      }
      long sign = 0;
      long digits = Utf8.loadWord(bytes, position) ^ ZERO_DIGITS;
      if ((byte) digits == ('-' ^ '0')) {
        sign = -1;
        digits = Utf8.loadWord(bytes, ++position) ^ ZERO_DIGITS;
      }
      boolean startsWithZero = (byte) digits == 0;
      long nonDigits = markNonDigits(digits);
      int bitCount = Long.numberOfTrailingZeros(nonDigits) & 56;
      long magnitude;
      if (nonDigits != 0) {
        if (bitCount == 0 || (startsWithZero && bitCount > Byte.SIZE)) {
          break;
        }
        magnitude = combineDigits(digits << -bitCount);
      } else {
        magnitude = combineDigits(digits);
        digits = Utf8.loadWord(bytes, position += Long.BYTES) ^ ZERO_DIGITS;
        if (markNonDigits(digits) == 0) {
          magnitude = magnitude * 100_000_000 + combineDigits(digits);
          digits = Utf8.loadWord(bytes, position += Long.BYTES) ^ ZERO_DIGITS;
          if ((int) markNonDigits(digits) == 0) {
            break;
          }
        }
        bitCount = Long.numberOfTrailingZeros(markNonDigits(digits)) & 56;
        magnitude *= NumberConverter.getPowerOfTen(bitCount >>> 3);
        magnitude += combineDigits(digits << 8 << 56 - bitCount);
        // 19 digits fit 64 unsigned bits, so overflow shows as a negative value.
        if (startsWithZero || magnitude < 0) {
          break;
        }
      }
      long value = (magnitude ^ sign) - sign;
      Target target = targets[prefix.getColumn()];
      // Words are loaded beyond the limit, so that the last fields of a Kafka message qualify too.
      int fieldEnd = position + (bitCount >>> 3);
      if (fieldEnd >= limit
          || (byte) (digits >>> bitCount) == DECIMAL_POINT
          || value < target.minimum
          || value > target.maximum
          || target.vector.getRowCount() > rowCount) {
        break;
      }
      target.vector.appendLong(value);
      fieldStart = fieldEnd;
    }
    end = fieldStart;
    return field;
  }
}
