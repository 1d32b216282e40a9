package dev.ridethrough.gateway.commit;

import org.jspecify.annotations.Nullable;

/** Decides whether a job's result index has room for the results of further input. */
@FunctionalInterface
public interface ResultIndexLimit {
  /**
   * Why requests with records get 429.
   *
   * @param exemptsHolder whether a producer that holds the oldest open window may still send
   */
  record Refusal(String message, boolean exemptsHolder) {}

  /** Returns null if the index has room beyond the results of {@code input}. */
  @Nullable Refusal findRefusal(UnreleasedInput input);
}
