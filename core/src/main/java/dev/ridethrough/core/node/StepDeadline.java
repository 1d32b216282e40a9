package dev.ridethrough.core.node;

import java.util.function.BooleanSupplier;

/** The time at which one step of resumable work must return to the event loop. */
public record StepDeadline(Clock clock, long deadlineNanos) {
  private static final long STEP_NANOS = 4_000_000;

  public static StepDeadline startStep(Clock clock) {
    return new StepDeadline(clock, clock.getNanos() + STEP_NANOS);
  }

  public boolean hasPassed() {
    return clock.getNanos() - deadlineNanos >= 0;
  }

  /**
   * Calls {@code action} until it returns false, for no work, or the deadline has passed. Calls it
   * at least once, and returns how often it returned true.
   */
  public int repeatAction(BooleanSupplier action) {
    int workCount = 0;
    while ((workCount == 0 || !hasPassed()) && action.getAsBoolean()) {
      workCount++;
    }
    return workCount;
  }
}
