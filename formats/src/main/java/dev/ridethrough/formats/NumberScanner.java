package dev.ridethrough.formats;

/**
 * Scans a plain decimal number, {@code -?(0|[1-9][0-9]*)(\.[0-9]+)?}, whose digits fit a long. It
 * is the fast path of the text formats; every other spelling goes through {@link ValueParser}.
 */
final class NumberScanner {
  private static final int MAX_DIGIT_COUNT = 19;
  static final long ZERO_DIGITS = 0x3030_3030_3030_3030L;

  private long unscaledValue;
  private int scale;
  private int end;

  /** Returns whether such a number starts at {@code start}. It may be followed by anything. */
  boolean scanNumber(byte[] bytes, int start, int limit) {
    return (start <= limit - Long.BYTES && scanShortInteger(Utf8.loadWord(bytes, start), start))
        || scanAnyNumber(bytes, start, limit);
  }

  /** Scans 1 to 7 digits without a sign or a leading zero, from the 8 bytes at {@code start}. */
  private boolean scanShortInteger(long word, int start) {
    long digits = word ^ ZERO_DIGITS;
    // A word of 8 digits gives 0 too.
    int bitCount = Long.numberOfTrailingZeros(markNonDigits(digits)) & 56;
    if (bitCount == 0 || (byte) digits == 0 || (byte) (word >>> bitCount) == '.') {
      return false;
    }
    unscaledValue = combineDigits(digits << -bitCount);
    scale = 0;
    end = start + (bitCount >>> 3);
    return true;
  }

  private boolean scanAnyNumber(byte[] bytes, int start, int limit) {
    if (start == limit) {
      return false;
    }
    int signLength = bytes[start] == '-' ? 1 : 0;
    int digitsStart = start + signLength;
    unscaledValue = 0;
    int position = scanDigits(bytes, digitsStart, limit);
    int digitCount = position - digitsStart;
    if (digitCount == 0 || (bytes[digitsStart] == '0' && digitCount > 1)) {
      return false;
    }
    scale = 0;
    if (position < limit && bytes[position] == '.') {
      int fractionStart = position + 1;
      position = scanDigits(bytes, fractionStart, limit);
      scale = position - fractionStart;
      if (scale == 0) {
        return false;
      }
    }
    // 19 digits fit 64 unsigned bits, so overflow shows as a negative value.
    if (digitCount + scale > MAX_DIGIT_COUNT || unscaledValue < 0) {
      return false;
    }
    unscaledValue = (unscaledValue ^ -signLength) + signLength;
    end = position;
    return true;
  }

  long getUnscaledValue() {
    return unscaledValue;
  }

  int getScale() {
    return scale;
  }

  /** Returns the index after the number. */
  int getEnd() {
    return end;
  }

  /** Appends digits to {@link #unscaledValue}, 8 at a time, and returns the index after them. */
  private int scanDigits(byte[] bytes, int start, int limit) {
    long value = unscaledValue;
    int position = start;
    while (position <= limit - Long.BYTES) {
      long digits = Utf8.loadWord(bytes, position) ^ ZERO_DIGITS;
      long nonDigits = markNonDigits(digits);
      if (nonDigits != 0) {
        int digitCount = Long.numberOfTrailingZeros(nonDigits) >>> 3;
        // Two shifts, because a single shift by 64 would be a shift by 0.
        long aligned = digits << 8 << (56 - 8 * digitCount);
        unscaledValue = value * NumberConverter.getPowerOfTen(digitCount) + combineDigits(aligned);
        return position + digitCount;
      }
      value = value * 100_000_000 + combineDigits(digits);
      position += Long.BYTES;
    }
    while (position < limit && bytes[position] >= '0' && bytes[position] <= '9') {
      value = value * 10 + bytes[position++] - '0';
    }
    unscaledValue = value;
    return position;
  }

  /** Sets the high bit of the lowest byte above 9; higher bytes may be marked too. */
  static long markNonDigits(long digits) {
    return (digits + 0x7676_7676_7676_7676L | digits) & 0x8080_8080_8080_8080L;
  }

  /** Combines 8 digit values, of which the lowest byte is the most significant. */
  static long combineDigits(long digits) {
    long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF_00FF_00FF_00FFL;
    long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000_FFFF_0000_FFFFL;
    return (quads * 10_000 + (quads >>> 32)) & 0xFFFF_FFFFL;
  }
}
