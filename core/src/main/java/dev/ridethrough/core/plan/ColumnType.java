package dev.ridethrough.core.plan;

/**
 * The type of a column. Every type except VARCHAR is stored as a {@code long}: a DECIMAL unscaled,
 * a BOOLEAN as 0 or 1, a TIMESTAMP as epoch milliseconds, and a DOUBLE as bits that keep its order.
 *
 * @param precision the digit count of a DECIMAL, and 0 for other kinds
 * @param scale the fractional digit count of a DECIMAL, and 0 for other kinds
 */
public record ColumnType(Kind kind, int precision, int scale) {
  /** The SQL type name. */
  public enum Kind {
    INT,
    BIGINT,
    DECIMAL,
    VARCHAR,
    BOOLEAN,
    TIMESTAMP,
    DOUBLE
  }

  public static ColumnType of(Kind kind) {
    return new ColumnType(kind, 0, 0);
  }

  public boolean holdsNumbers() {
    return kind == Kind.INT || kind == Kind.BIGINT || kind == Kind.DECIMAL || kind == Kind.DOUBLE;
  }

  /** Returns the stored form of a finite DOUBLE, in which -0.0 equals 0.0. */
  public static long encodeDouble(double value) {
    long bits = Double.doubleToRawLongBits(value + 0.0);
    return bits < 0 ? -(bits & Long.MAX_VALUE) : bits;
  }

  public static double decodeDouble(long stored) {
    return Double.longBitsToDouble(stored < 0 ? -stored | Long.MIN_VALUE : stored);
  }

  /** Returns the type as SQL writes it. */
  @Override
  public String toString() {
    return kind == Kind.DECIMAL ? "DECIMAL(%d,%d)".formatted(precision, scale) : kind.name();
  }
}
