package dev.ridethrough.worker.state.operator;

import java.math.BigInteger;

/** A closed interval of unscaled integers that contains the exact value. */
public record Interval(BigInteger lowerBound, BigInteger upperBound) {
  public Interval {
    if (lowerBound.compareTo(upperBound) > 0) {
      throw new IllegalArgumentException(
          "lowerBound=%d exceeds upperBound=%d".formatted(lowerBound, upperBound));
    }
  }
}
