package dev.ridethrough.postgres.engine;

import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Ends a session's current statement after a timeout, a request or a disconnection. Thread-safe.
 */
public final class Cancellation {
  private volatile long deadlineNanos;
  private volatile @Nullable Duration timeout;
  private volatile boolean isRequested;
  private volatile boolean isDisconnected;

  /** Forgets a request that came while no statement ran. */
  public void clearRequest() {
    isRequested = false;
  }

  public void startTimeout(Duration statementTimeout) {
    deadlineNanos = System.nanoTime() + statementTimeout.toNanos();
    timeout = statementTimeout;
  }

  /** For a subscription, which waits by design. */
  public void disableTimeout() {
    timeout = null;
  }

  public void requestCancellation() {
    isRequested = true;
  }

  public void markDisconnected() {
    isDisconnected = true;
  }

  public void checkCancellation() {
    PostgresException error = findError();
    if (error != null) {
      throw error;
    }
  }

  public @Nullable PostgresException findError() {
    if (isRequested || isDisconnected) {
      return SqlState.CANCELED.createError("canceling statement due to user request");
    }
    Duration limit = timeout;
    return limit == null || System.nanoTime() - deadlineNanos < 0
        ? null
        : SqlState.CANCELED.createError(
            "canceling statement due to statement timeout; add a condition on window_end, or raise"
                + " statement_timeout=%dms",
            limit.toMillis());
  }
}
