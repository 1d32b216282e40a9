package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.node.Clock;

/**
 * Notices when the wall clock has been set back. Kafka's clients keep their deadlines in wall-clock
 * time, so after such a step a lingering batch, a backoff or a metadata refresh waits for as long
 * as the step was.
 */
final class ClockStepDetector {
  private static final long MIN_STEP_MILLIS = 500;

  private final Clock clock;
  private long offsetMillis;

  ClockStepDetector(Clock clock) {
    this.clock = clock;
    offsetMillis = measureOffsetMillis();
  }

  /** Returns whether the wall clock has stepped back since the previous call. */
  boolean detectBackwardStep() {
    long previousOffsetMillis = offsetMillis;
    offsetMillis = measureOffsetMillis();
    return previousOffsetMillis - offsetMillis >= MIN_STEP_MILLIS;
  }

  /** A pause between the two readings looks like a step, which only replaces healthy clients. */
  private long measureOffsetMillis() {
    return clock.getEpochMillis() - clock.getMonotonicMillis();
  }
}
