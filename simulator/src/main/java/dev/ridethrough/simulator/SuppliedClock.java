package dev.ridethrough.simulator;

import dev.ridethrough.core.node.Clock;
import java.util.function.LongSupplier;

/** A clock whose wall time and monotonic time both come from the test. */
public record SuppliedClock(LongSupplier millisSupplier) implements Clock {
  @Override
  public long getEpochMillis() {
    return millisSupplier.getAsLong();
  }

  @Override
  public long getNanos() {
    return getEpochMillis() * 1_000_000;
  }
}
