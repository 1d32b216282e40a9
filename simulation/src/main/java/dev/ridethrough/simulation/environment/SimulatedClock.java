package dev.ridethrough.simulation.environment;

import dev.ridethrough.core.node.Clock;

/** One process's clock. Its monotonic origin is arbitrary, and its wall clock can jump. */
public final class SimulatedClock implements Clock {
  private static final long MAX_ORIGIN_NANOS = 1L << 55;

  private final Scheduler scheduler;
  private final long originNanos;
  private long skewMillis;

  SimulatedClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    originNanos = scheduler.getRandom().nextLong(-MAX_ORIGIN_NANOS, MAX_ORIGIN_NANOS);
  }

  /** Sets how far the wall clock is ahead of the true time. */
  public void setSkewMillis(long newSkewMillis) {
    skewMillis = newSkewMillis;
  }

  @Override
  public long getEpochMillis() {
    return scheduler.getEpochMillis() + skewMillis;
  }

  @Override
  public long getNanos() {
    return originNanos + scheduler.getNowMicros() * 1_000;
  }
}
