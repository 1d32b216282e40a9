package dev.ridethrough.simulator;

import dev.ridethrough.core.node.Clock;

/** One process's clock. Its monotonic origin is arbitrary, and its wall clock can jump. */
public final class SimulatedClock implements Clock {
  private static final long MAX_ORIGIN_NANOS = 1L << 55;

  /** Stalls end an agent's time slices at arbitrary points, as preemption does. */
  private static final long STALL_NANOS = 5_000_000;

  private static final long READS_PER_STALL = 401;

  private final Scheduler scheduler;
  private long originNanos;
  private long skewMillis;
  private long readCount;

  /** The true time at which the work that the process has done so far ends. */
  private long workEndNanos;

  SimulatedClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    originNanos = scheduler.getRandom().nextLong(-MAX_ORIGIN_NANOS, MAX_ORIGIN_NANOS);
  }

  /** Continues the monotonic time of an earlier process on the same machine. */
  public void copyOrigin(SimulatedClock earlier) {
    originNanos = earlier.originNanos;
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
    chargeWork(++readCount % READS_PER_STALL == 0 ? STALL_NANOS : 0);
    return originNanos + workEndNanos;
  }

  /** Advances the monotonic time within a step. The process is busy until true time catches up. */
  void chargeWork(long durationNanos) {
    workEndNanos = Math.max(workEndNanos, scheduler.getNowMicros() * 1_000) + durationNanos;
  }

  long getRemainingWorkMicros() {
    return Math.max(0, workEndNanos / 1_000 - scheduler.getNowMicros());
  }
}
