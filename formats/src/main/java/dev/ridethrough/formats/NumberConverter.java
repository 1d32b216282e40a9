package dev.ridethrough.formats;

import dev.ridethrough.core.block.ValueRange;
import dev.ridethrough.core.plan.ColumnType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Converts numbers to the stored form of one column type, exactly unless the column declares
 * rounding.
 */
final class NumberConverter {
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(19).toArray();
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d{1,60}(\\.\\d{0,60})?|\\.\\d{1,60})([eE][+-]?\\d{1,3})?");
  private static final Pattern GROUPED_THOUSAND = Pattern.compile("[+-]?[1-9]\\d{0,2}\\.\\d{3}");

  /** Above this, a double does not hold every integer. */
  private static final BigDecimal MAX_EXACT_DOUBLE = BigDecimal.valueOf(1L << 53);

  /** From this on, spreadsheets save integers as a rounded mantissa and an exponent. */
  private static final BigDecimal MIN_ABBREVIATED_INTEGER = BigDecimal.valueOf(100_000_000_000L);

  /** The significant digits that survive a few operations on doubles, as in 20512.377000000004. */
  private static final int RELIABLE_DOUBLE_DIGITS = 14;

  /** A residue starts at least this many digits after the column's scale. */
  private static final int RESIDUE_GAP_DIGITS = 2;

  /** An inexact double nearly always prints with at least this many significant digits. */
  private static final int MIN_PRINTED_DOUBLE_DIGITS = 13;

  /** A difference keeps the error of its operands: 20512.377 - 20512.254 = 0.12299999999959255. */
  private static final BigDecimal MAX_CANCELLATION_ERROR = new BigDecimal("1e-8");

  /** The error of a result near 0 that is printed with few digits, such as 5.55e-17. */
  private static final BigDecimal MAX_ZERO_ERROR = new BigDecimal("1e-14");

  /** A value with more fractional digits is a quotient or a float, which no scale would hold. */
  private static final int MAX_SUGGESTED_SCALE = 12;

  private final String typeName;
  private final int scale;
  private final long minimum;
  private final long maximum;

  /**
   * Accepts floating-point measurements. Off by default because it drops digits; see
   * journal/input-shapes.md.
   */
  private final boolean roundsInput;

  NumberConverter(String typeName, int scale, long minimum, long maximum) {
    this(typeName, scale, minimum, maximum, false);
  }

  private NumberConverter(
      String typeName, int scale, long minimum, long maximum, boolean roundsInput) {
    this.roundsInput = roundsInput;
    this.typeName = typeName;
    this.scale = scale;
    this.minimum = minimum;
    this.maximum = maximum;
  }

  static NumberConverter forType(ColumnType type) {
    return switch (type.kind()) {
      case INT -> new NumberConverter("INT", 0, Integer.MIN_VALUE, Integer.MAX_VALUE);
      case BOOLEAN -> new NumberConverter("BOOLEAN", 0, 0, 1);
      case DECIMAL -> {
        long maximum =
            type.precision() < POWERS_OF_TEN.length
                ? POWERS_OF_TEN[type.precision()] - 1
                : Long.MAX_VALUE;
        String name = "DECIMAL(" + type.precision() + "," + type.scale() + ")";
        yield new NumberConverter(name, type.scale(), -maximum, maximum);
      }
      default -> new NumberConverter(type.kind().name(), 0, Long.MIN_VALUE, Long.MAX_VALUE);
    };
  }

  NumberConverter copyWithRounding() {
    return new NumberConverter(typeName, scale, minimum, maximum, true);
  }

  static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches();
  }

  int getScale() {
    return scale;
  }

  /** Returns the range of the stored form. */
  ValueRange getUnscaledRange() {
    return new ValueRange(minimum, maximum);
  }

  /** Returns whether {@link #rescaleValue} is exact and in range for these arguments. */
  boolean fitsValue(long unscaledValue, int valueScale) {
    if (valueScale == scale) {
      return unscaledValue >= minimum && unscaledValue <= maximum;
    }
    if (valueScale > scale || scale - valueScale >= POWERS_OF_TEN.length) {
      return false;
    }
    long factor = POWERS_OF_TEN[scale - valueScale];
    long product = unscaledValue * factor;
    return Math.multiplyHigh(unscaledValue, factor) == product >> 63 && fitsValue(product, scale);
  }

  long rescaleValue(long unscaledValue, int valueScale) {
    return unscaledValue * POWERS_OF_TEN[scale - valueScale];
  }

  /** Returns the stored form of the nearest DOUBLE. */
  long parseDouble(String text) throws InvalidRecordException {
    checkSyntax(text);
    double value = Double.parseDouble(text);
    if (!Double.isFinite(value)) {
      throw new InvalidRecordException("is outside the range of DOUBLE");
    }
    return ColumnType.encodeDouble(value);
  }

  private void checkSyntax(String text) throws InvalidRecordException {
    if (!isNumber(text)) {
      throw new InvalidRecordException(
          "is not a valid "
              + typeName
              + "; write digits with '.' as the decimal point, without grouping or units,"
              + " and an empty field or JSON null for NULL"
              + (isNumber(text.replace(',', '.'))
                  ? "; for a decimal comma in CSV, set source.csv_decimal_separator to \",\""
                  : ""));
    }
  }

  long parseNumber(String text) throws InvalidRecordException {
    checkSyntax(text);
    if (scale == 0 && GROUPED_THOUSAND.matcher(text).matches()) {
      throw new InvalidRecordException(
          "is ambiguous for "
              + typeName
              + ": '.' may be a decimal point or group thousands; write the integer without it,"
              + " or declare the column as DECIMAL(p,3)");
    }
    BigDecimal value = new BigDecimal(text);
    if (scale == 0 && !text.chars().skip(1).allMatch(Character::isDigit)) {
      checkFloatingInteger(value);
    }
    return convertDecimal(value);
  }

  /** Rejects an integer that came from floating point and is too large to have survived it. */
  static void checkFloatingInteger(BigDecimal value) throws InvalidRecordException {
    BigDecimal limit = value.scale() < 0 ? MIN_ABBREVIATED_INTEGER : MAX_EXACT_DOUBLE;
    if (value.abs().compareTo(limit) >= 0) {
      throw new InvalidRecordException(
          "is in floating-point form and may have lost digits; write the whole integer");
    }
  }

  long convertDecimal(BigDecimal value) throws InvalidRecordException {
    BigDecimal rounded = value.setScale(scale, RoundingMode.HALF_EVEN);
    if (!roundsInput && rounded.compareTo(value) != 0 && !isFloatingPointResidue(value, rounded)) {
      throw new InvalidRecordException(describeExcessDigits(value.stripTrailingZeros()));
    }
    if (rounded.unscaledValue().bitLength() >= Long.SIZE
        || !fitsValue(rounded.unscaledValue().longValue(), scale)) {
      throw new InvalidRecordException(
          "is outside the range of %s, %s to %s; declare a wider type, or VARCHAR for an ID"
              .formatted(
                  typeName,
                  BigDecimal.valueOf(minimum, scale).toPlainString(),
                  BigDecimal.valueOf(maximum, scale).toPlainString()));
    }
    return rounded.unscaledValue().longValue();
  }

  private String describeExcessDigits(BigDecimal value) {
    return "has more fractional digits than %s holds; round it to scale %d"
            .formatted(typeName, scale)
        + (value.scale() <= MAX_SUGGESTED_SCALE
            ? ", or declare DECIMAL(p,%d)".formatted(value.scale())
            : "")
        + ", or list a DECIMAL column in source.rounded_columns";
  }

  /** Recognizes a printed double that differs from {@code rounded} only by its rounding error. */
  private boolean isFloatingPointResidue(BigDecimal value, BigDecimal rounded) {
    BigDecimal difference = value.subtract(rounded).abs();
    BigDecimal absoluteLimit =
        value.stripTrailingZeros().precision() >= MIN_PRINTED_DOUBLE_DIGITS
            ? MAX_CANCELLATION_ERROR
            : MAX_ZERO_ERROR;
    return difference.compareTo(BigDecimal.valueOf(1, scale + RESIDUE_GAP_DIGITS)) <= 0
        && (difference.compareTo(rounded.abs().movePointLeft(RELIABLE_DOUBLE_DIGITS)) <= 0
            || difference.compareTo(absoluteLimit) < 0);
  }
}
