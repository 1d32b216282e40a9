package dev.ridethrough.worker;

import dev.ridethrough.worker.memory.JobMemory;

/** Decides when a job's memory is measured again. */
final class MeasurementSchedule {
  /** Memory is measured again after this much work, or later if it cannot have run out. */
  private static final long MEMORY_INTERVAL_NANOS = 2_000_000;

  /** With this much free memory, the periodic measurement is rarer. */
  private static final long AMPLE_FREE_BYTES = 1L << 30;

  private static final long AMPLE_MEMORY_INTERVAL_MILLIS = 1_000;

  private static final long MAX_GROWTH_BYTES_PER_NANO = 16;

  /** The least ratio of the time between two measurements to the duration of one. */
  private static final long MEASUREMENT_INTERVAL_FACTOR = 4;

  /** Keeps a collection pause within one measurement from postponing the next for long. */
  private static final long MAX_MEMORY_INTERVAL_NANOS = 50_000_000;

  private final JobMemory memory;
  private long nextMeasurementMillis = Long.MIN_VALUE;
  private long unmeasuredNanos;
  private long intervalNanos = MEMORY_INTERVAL_NANOS;

  MeasurementSchedule(JobMemory memory) {
    this.memory = memory;
  }

  /** Returns whether the periodic measurement is due. */
  boolean pollTimer(long nowMillis) {
    boolean isDue = nowMillis >= nextMeasurementMillis || !memory.hasRoom(AMPLE_FREE_BYTES);
    nextMeasurementMillis =
        isDue ? nowMillis + AMPLE_MEMORY_INTERVAL_MILLIS : nextMeasurementMillis;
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
    intervalNanos =
        Math.clamp(
            MEASUREMENT_INTERVAL_FACTOR * durationNanos,
            MEMORY_INTERVAL_NANOS,
            MAX_MEMORY_INTERVAL_NANOS);
  }
}
