package dev.ridethrough.simulation.check;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;

/**
 * P4: how soon after its close a window of a live job must have a result. Simulated jobs are small,
 * so these limits test the protocols' timers and round trips.
 */
public enum DelayLimit {
  /** Any delay is permitted. */
  NONE(Long.MAX_VALUE),
  /** Any version counts, also an unavailable one. */
  RECOVERY(15_000),
  /** A usable version within the same time. */
  USABLE_IN_RECOVERY(15_000),
  /** A usable version within 2 s of the window's end, less the usual watermark delay. */
  USABLE(1_500);

  private final long maxDelayMillis;

  DelayLimit(long maxDelayMillis) {
    this.maxDelayMillis = maxDelayMillis;
  }

  long getMaxDelayMillis() {
    return maxDelayMillis;
  }

  boolean isMetBy(WindowResult result) {
    return this == NONE
        || this == RECOVERY
        || (result.status() != ResultStatus.UNAVAILABLE
            && result.groups().stream()
                .noneMatch(group -> group.status() == ResultStatus.UNAVAILABLE));
  }
}
