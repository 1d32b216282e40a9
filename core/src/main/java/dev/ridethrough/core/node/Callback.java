package dev.ridethrough.core.node;

import java.util.function.Consumer;

/** Receives the outcome of an asynchronous call once, on the agent's thread, after it returned. */
public interface Callback<T> {
  void handleSuccess(T value);

  void handleFailure(Exception cause);

  static <T> Callback<T> of(Consumer<T> successHandler, Consumer<Exception> failureHandler) {
    return new Callback<>() {
      @Override
      public void handleSuccess(T value) {
        successHandler.accept(value);
      }

      @Override
      public void handleFailure(Exception cause) {
        failureHandler.accept(cause);
      }
    };
  }

  /** Returns a callback for a best-effort call, or one that the caller repeats on a timer. */
  static <T> Callback<T> ignoreOutcome() {
    return of(_ -> {}, _ -> {});
  }
}
