package dev.ridethrough.worker;

import dev.ridethrough.worker.memory.JobMemory;

/** Decides when a job's memory is measured again. */
final class MeasurementSchedule {
  /** Memory is measured again after this much work, or later if it cannot have run out. */
  private static final long MEMORY_INTERVAL_NANOS = 2_000_000;

  /** With this much free memory, or half of the pool, the periodic measurement is rarer. */
  private static final long AMPLE_FREE_BYTES = 256L << 20;

  private static final long AMPLE_MEMORY_INTERVAL_MILLIS = 1_000;

  private static final long UNCHANGED_INTERVAL_MILLIS = 5_000;
  private static final long MAX_GROWTH_BYTES_PER_NANO = 16;

  /** The least ratio of the time between two measurements to the duration of one. */
  private static final long MEASUREMENT_INTERVAL_FACTOR = 4;

  /** Keeps a collection pause within one measurement from postponing the next for long. */
  private static final long MAX_MEMORY_INTERVAL_NANOS = 50_000_000;

  private final JobMemory memory;
  private long measuredAtMillis = Long.MIN_VALUE;
  private boolean hasEvent;
  private long unmeasuredNanos;
  private long intervalNanos = MEMORY_INTERVAL_NANOS;

  MeasurementSchedule(JobMemory memory) {
    this.memory = memory;
  }

  /** Notes a step with work, a message or a change, which may have added memory. */
  void recordEvent() {
    hasEvent = true;
  }

  /**
   * Returns whether the periodic measurement is due. {@code intervalFactor} applies while memory is
   * ample.
   */
  boolean pollTimer(long nowMillis, int intervalFactor) {
    long ampleBytes = Math.min(AMPLE_FREE_BYTES, memory.getCapacityBytes() / 2);
    long intervalMillis =
        hasEvent
            ? (memory.hasRoom(ampleBytes) ? intervalFactor * AMPLE_MEMORY_INTERVAL_MILLIS : 0)
            : UNCHANGED_INTERVAL_MILLIS;
    boolean isDue = nowMillis - intervalMillis >= measuredAtMillis;
    measuredAtMillis = isDue ? nowMillis : measuredAtMillis;
    return isDue;
  }

  /** Returns whether a measurement is due after this work. */
  boolean recordWork(long workNanos) {
    unmeasuredNanos += workNanos;
    return unmeasuredNanos >= intervalNanos
        && !memory.hasRoom(MAX_GROWTH_BYTES_PER_NANO * unmeasuredNanos);
  }

  void recordMeasurement(long durationNanos) {
    unmeasuredNanos = 0;
    hasEvent = false;
    intervalNanos =
        Math.clamp(
            MEASUREMENT_INTERVAL_FACTOR * durationNanos,
            MEMORY_INTERVAL_NANOS,
            MAX_MEMORY_INTERVAL_NANOS);
  }
}
