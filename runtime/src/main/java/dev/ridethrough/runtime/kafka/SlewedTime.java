package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.node.Clock;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;

/**
 * An epoch time that never steps: it advances with the monotonic clock, up to 5% faster or slower
 * until it agrees with the wall clock. Kafka computes its deadlines from the epoch time, so a step
 * would expire them all, or extend them by its size. See {@code journal/wall-clock-steps.md}.
 */
public class SlewedTime implements Time {
  private static final long SLEW_DIVISOR = 20;
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** At the monotonic time {@code startNanos}, the wall clock was {@code errorNanos} ahead. */
  private record Sample(long startNanos, long startEpochNanos, long errorNanos) {
    long computeEpochNanos(long nowNanos) {
      long elapsedNanos = nowNanos - startNanos;
      // An error is stale after one interval, since the wall clock may have stepped back.
      long maxSlewNanos = Math.clamp(elapsedNanos, 0, SAMPLE_INTERVAL_NANOS) / SLEW_DIVISOR;
      return startEpochNanos + elapsedNanos + Math.clamp(errorNanos, -maxSlewNanos, maxSlewNanos);
    }
  }

  private final Clock clock;
  private volatile Sample sample;

  protected SlewedTime(Clock clock) {
    this.clock = clock;
    sample = new Sample(clock.getNanos(), TimeUnit.MILLISECONDS.toNanos(clock.getEpochMillis()), 0);
  }

  @Override
  public final long milliseconds() {
    Sample current = sample;
    long nowNanos = clock.getNanos();
    long epochNanos = current.computeEpochNanos(nowNanos);
    if (nowNanos - current.startNanos >= SAMPLE_INTERVAL_NANOS) {
      takeSample(current);
    }
    return TimeUnit.NANOSECONDS.toMillis(epochNanos);
  }

  private synchronized void takeSample(Sample expired) {
    if (sample == expired) {
      long nowNanos = clock.getNanos();
      long epochNanos = expired.computeEpochNanos(nowNanos);
      long wallNanos = TimeUnit.MILLISECONDS.toNanos(clock.getEpochMillis());
      sample = new Sample(nowNanos, epochNanos, wallNanos - epochNanos);
    }
  }

  @Override
  public final long nanoseconds() {
    return clock.getNanos();
  }

  @Override
  public final void sleep(long durationMillis) {
    Utils.sleep(durationMillis);
  }
}
