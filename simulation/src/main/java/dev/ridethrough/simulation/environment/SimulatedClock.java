package dev.ridethrough.simulation.environment;

import dev.ridethrough.core.node.Clock;

/** One process's clock. Its monotonic origin is arbitrary, and its wall clock can jump. */
public final class SimulatedClock implements Clock {
  private static final long MAX_ORIGIN_NANOS = 1L << 55;

  /** Work takes no simulated time, so these stalls are what ends an agent's time slices early. */
  private static final long STALL_NANOS = 5_000_000;

  private static final long READS_PER_STALL = 401;

  private final Scheduler scheduler;
  private final long originNanos;
  private long skewMillis;
  private long readCount;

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
    return originNanos
        + scheduler.getNowMicros() * 1_000
        + ++readCount / READS_PER_STALL * STALL_NANOS;
  }
}
