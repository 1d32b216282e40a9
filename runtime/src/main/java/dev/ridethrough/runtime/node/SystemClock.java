package dev.ridethrough.runtime.node;

import dev.ridethrough.core.node.Clock;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getNanos() {
    return System.nanoTime();
  }
}
