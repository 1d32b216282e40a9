package dev.ridethrough.cli.broker;

import dev.ridethrough.core.node.Clock;
import java.util.concurrent.TimeUnit;

/** A clock that starts at 0, and that only the test advances. */
final class ManualClock implements Clock {
  private long nowMillis;

  void advanceTime(long durationMillis) {
    nowMillis += durationMillis;
  }

  @Override
  public long getEpochMillis() {
    return nowMillis;
  }

  @Override
  public long getNanos() {
    return TimeUnit.MILLISECONDS.toNanos(nowMillis);
  }
}
