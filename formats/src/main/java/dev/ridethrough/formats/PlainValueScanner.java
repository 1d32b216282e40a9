package dev.ridethrough.formats;

import static dev.ridethrough.formats.NumberScanner.ZERO_DIGITS;
import static dev.ridethrough.formats.NumberScanner.combineDigits;
import static dev.ridethrough.formats.NumberScanner.markNonDigits;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.ValueRange;
import java.util.stream.IntStream;

/**
 * Scans the most common values of one column in CSV and JSON: a number that the column holds
 * exactly, or printable ASCII. It declines all others, which {@link ValueParser} then converts or
 * rejects. It repeats a part of {@link NumberScanner} with fewer calls and branches; see
 * journal/text-parsers.md.
 */
final class PlainValueScanner {
  static final int DECLINED = -1;

  /** A sign and three words of digits. */
  private static final int MAX_NUMBER_BYTES = 1 + 3 * Long.BYTES;

  /** With seven digits before the point, the stored form then fits a long. */
  private static final int MAX_SCALE = 11;

  private static final byte DECIMAL_POINT = '.' ^ '0';

  final ColumnVector vector;
  final boolean isText;
  private final int scale;
  private final long scaleFactor;
  private final long minimum;
  private final long maximum;
  private long number;

  private PlainValueScanner(ColumnVector vector, ValueParser parser) {
    this.vector = vector;
    isText = vector.isText();
    scale = parser.getNumbers().getScale();
    ValueRange range = scale <= MAX_SCALE ? parser.getUnscaledRange() : ValueRange.EMPTY;
    scaleFactor = NumberConverter.getPowerOfTen(Math.min(scale, MAX_SCALE));
    minimum = range.minimum();
    maximum = range.maximum();
  }

  /** Returns a scanner for each column. */
  static PlainValueScanner[] createScanners(BatchBuilder builder) {
    return IntStream.range(0, builder.getColumnCount())
        .mapToObj(
            column -> new PlainValueScanner(builder.getVector(column), builder.getParser(column)))
        .toArray(PlainValueScanner[]::new);
  }

  /**
   * Returns the index after the number at {@code start}, which is inside {@code bytes} and may hold
   * anything but a digit or a point, or {@link #DECLINED}.
   */
  int scanNumber(byte[] bytes, int start) {
    if (start > bytes.length - MAX_NUMBER_BYTES || minimum > maximum) {
      return DECLINED;
    }
    // Signs may be random, so they take no branch.
    int sign = ((bytes[start] & 0xFF ^ '-') - 1) >> 31;
    int position = start - sign;
    long digits = Utf8.loadWord(bytes, position) ^ ZERO_DIGITS;
    long nonDigits = markNonDigits(digits);
    if (nonDigits == 0) {
      return scanLongInteger(bytes, position, digits, sign);
    }
    int bitCount = Long.numberOfTrailingZeros(nonDigits) & 56;
    // The sum is 0 only for a leading zero. A lone 0 is too common for a branch of its own.
    if (bitCount == 0 || (digits & 0xFF) + (bitCount == Byte.SIZE ? 1 : 0) == 0) {
      return DECLINED;
    }
    long magnitude = combineDigits(digits << -bitCount) * scaleFactor;
    position += bitCount >>> 3;
    if ((byte) (digits >>> bitCount) == DECIMAL_POINT) {
      digits = Utf8.loadWord(bytes, position + 1) ^ ZERO_DIGITS;
      // A word of 8 digits gives 0 too.
      bitCount = Long.numberOfTrailingZeros(markNonDigits(digits)) & 56;
      int digitCount = bitCount >>> 3;
      if (digitCount == 0 || digitCount > scale || (byte) (digits >>> bitCount) == DECIMAL_POINT) {
        return DECLINED;
      }
      magnitude +=
          combineDigits(digits << -bitCount) * NumberConverter.getPowerOfTen(scale - digitCount);
      position += 1 + digitCount;
    }
    return storeNumber(magnitude, sign) ? position : DECLINED;
  }

  /** Appends the number that {@link #scanNumber} has accepted. */
  void appendNumber() {
    vector.appendLong(number);
  }

  /**
   * Returns the index of the first {@code delimiter}, backslash or byte that is not printable
   * ASCII. Returns {@link #DECLINED} if the text is empty, too long, or too near the end of {@code
   * bytes}.
   */
  static int scanText(byte[] bytes, int start, byte delimiter) {
    int lastStart = Math.min(bytes.length, start + ValueParser.MAX_VALUE_BYTES) - Long.BYTES;
    for (int position = start; position <= lastStart; position += Long.BYTES) {
      long matches = Utf8.markTextEnd(Utf8.loadWord(bytes, position), delimiter);
      if (matches != 0) {
        int end = position + (Long.numberOfTrailingZeros(matches) >>> 3);
        return end == start ? DECLINED : end;
      }
    }
    return DECLINED;
  }

  /** Scans 8 to 19 digits, of which {@code firstDigits} are the first 8. */
  private int scanLongInteger(byte[] bytes, int start, long firstDigits, int sign) {
    long magnitude = combineDigits(firstDigits);
    int position = start + Long.BYTES;
    long digits = Utf8.loadWord(bytes, position) ^ ZERO_DIGITS;
    if (markNonDigits(digits) == 0) {
      magnitude = magnitude * 100_000_000 + combineDigits(digits);
      digits = Utf8.loadWord(bytes, position += Long.BYTES) ^ ZERO_DIGITS;
      if ((int) markNonDigits(digits) == 0) {
        return DECLINED;
      }
    }
    int bitCount = Long.numberOfTrailingZeros(markNonDigits(digits)) & 56;
    magnitude *= NumberConverter.getPowerOfTen(bitCount >>> 3);
    magnitude += combineDigits(digits << 8 << 56 - bitCount);
    // 19 digits fit 64 unsigned bits, so overflow shows as a negative value.
    boolean isPlain =
        scale == 0
            && (byte) firstDigits != 0
            && magnitude >= 0
            && (byte) (digits >>> bitCount) != DECIMAL_POINT;
    return isPlain && storeNumber(magnitude, sign) ? position + (bitCount >>> 3) : DECLINED;
  }

  /** {@code sign} is 0 or -1. Returns whether the number is in the column's range. */
  private boolean storeNumber(long magnitude, int sign) {
    number = (magnitude ^ sign) - sign;
    return number >= minimum && number <= maximum;
  }
}
