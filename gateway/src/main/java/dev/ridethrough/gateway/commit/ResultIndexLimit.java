package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.ledger.LedgerState;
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

  /**
   * Counts the windows that late rows in {@code panes} create and returns null, or returns why they
   * must be refused. Every position before {@code position} is sealed.
   */
  default @Nullable IngestRefusedException admitLatePanes(
      LedgerState state, LatePosition position, TimeRanges panes) {
    return null;
  }
}
