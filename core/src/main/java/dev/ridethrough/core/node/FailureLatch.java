package dev.ridethrough.core.node;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the actions of one component until the first throws, and skips all later ones, because the
 * component's state is then unknown. Thread-safe.
 */
public final class FailureLatch {
  private volatile @Nullable Throwable failure;

  public void runAction(Runnable action) {
    computeValue(
        () -> {
          action.run();
          return true;
        },
        false);
  }

  /** Returns {@code defaultValue} if {@code action} or an earlier action has thrown. */
  public <T> T computeValue(Supplier<T> action, T defaultValue) {
    if (failure == null) {
      try {
        return action.get();
      } catch (RuntimeException | AssertionError | StackOverflowError | OutOfMemoryError cause) {
        failure = cause;
      }
    }
    return defaultValue;
  }

  public @Nullable Throwable findFailure() {
    return failure;
  }

  /** Throws the recorded failure, if there is one. */
  public void rethrowFailure() {
    if (failure instanceof RuntimeException exception) {
      throw exception;
    }
    if (failure instanceof Error error) {
      throw error;
    }
  }
}
