package dev.ridethrough.core.node;

import java.util.function.Consumer;

/** A state machine that one thread drives. All its callbacks run on that thread. */
public interface Agent {
  /** The default for the longest interval between two calls of {@link #doWork} on an idle node. */
  long IDLE_INTERVAL_MILLIS = 20;

  /**
   * Performs a bounded amount of work, checks timers, and never blocks. Returns 0 if there was
   * nothing to do; the caller then waits for a callback, a log record or the idle interval.
   */
  int doWork();

  /** Returns how long the caller may wait after the latest step. */
  default long getIdleIntervalMillis() {
    return IDLE_INTERVAL_MILLIS;
  }

  /** Sets the receiver of each exception for which the agent suspends a job instead of failing. */
  default void setJobFailureListener(Consumer<Throwable> listener) {}
}
