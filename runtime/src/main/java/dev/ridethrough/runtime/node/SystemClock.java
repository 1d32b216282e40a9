package dev.ridethrough.runtime.node;

import dev.ridethrough.core.node.Clock;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/**
 * The operating system's clocks. The monotonic one starts in phase with the wall clock, so the
 * timers that nodes align to their intervals expire together, and their messages share a wake-up.
 * See {@code journal/aligned-timers.md}.
 */
public final class SystemClock implements Clock {
  /** A multiple of all aligned intervals. */
  private static final long PHASE_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long OFFSET_NANOS =
      Math.floorMod(
          Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS) - System.nanoTime(),
          PHASE_PERIOD_NANOS);

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getNanos() {
    return System.nanoTime() + OFFSET_NANOS;
  }
}
