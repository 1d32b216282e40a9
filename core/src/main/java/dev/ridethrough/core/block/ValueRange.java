package dev.ridethrough.core.block;

/** The smallest and the largest of some values. Without any value, the bounds cross. */
public record ValueRange(long minimum, long maximum) {
  public static final ValueRange EMPTY = new ValueRange(Long.MAX_VALUE, Long.MIN_VALUE);

  public boolean containsValue(long value) {
    return value >= minimum && value <= maximum;
  }

  /** Returns the range of {@code values[fromIndex..toIndex)}. The compiler vectorizes the loop. */
  static ValueRange fromValues(long[] values, int fromIndex, int toIndex) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = fromIndex; index < toIndex; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    return new ValueRange(minimum, maximum);
  }
}
