package dev.ridethrough.broker.raft;

import org.jspecify.annotations.Nullable;

/**
 * Keeps the first failure inside MicroRaft, which would log it and continue a half-applied step.
 */
final class FailureLatch {
  private @Nullable Throwable failure;

  /** Throws if any call has failed, since the state may then differ from that of the others. */
  void checkFailure() {
    if (failure != null) {
      throw new IllegalStateException("a step of the Raft member failed", failure);
    }
  }

  void runChecked(Runnable action) {
    checkFailure();
    try {
      action.run();
    } catch (RuntimeException | Error cause) {
      failure = cause;
      throw cause;
    }
  }
}
