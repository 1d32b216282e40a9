package dev.ridethrough.worker;

import dev.ridethrough.core.node.Clock;
import java.util.function.BooleanSupplier;

/**
 * Lengthens the intervals of a job's periodic passes over its partitions, if the job has little
 * work and the worker runs many jobs. Those passes would otherwise cost more than the jobs' input.
 * See {@code journal/job-deadlines.md}.
 */
final class PollingRate {
  private static final int INTERVAL_FACTOR = 4;
  private static final long PERIOD_MILLIS = 10_000;

  /** From this much work in a period on, a job has the normal intervals for at least a period. */
  private static final long MIN_BUSY_NANOS = 100_000_000;

  private final Clock clock;
  private final BooleanSupplier hasManyJobs;
  private long periodEndMillis = Long.MIN_VALUE;
  private long periodWorkNanos;
  private long busyEndMillis = Long.MIN_VALUE;

  PollingRate(Clock clock, BooleanSupplier hasManyJobs) {
    this.clock = clock;
    this.hasManyJobs = hasManyJobs;
  }

  void recordWork(long workNanos) {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis >= periodEndMillis) {
      periodEndMillis = nowMillis + PERIOD_MILLIS;
      periodWorkNanos = 0;
    }
    periodWorkNanos += workNanos;
    if (periodWorkNanos >= MIN_BUSY_NANOS) {
      busyEndMillis = periodEndMillis + PERIOD_MILLIS;
    }
  }

  /** Returns the factor by which the job's intervals are multiplied at present. */
  int getIntervalFactor() {
    return hasManyJobs.getAsBoolean() && clock.getMonotonicMillis() >= busyEndMillis
        ? INTERVAL_FACTOR
        : 1;
  }
}
