package dev.ridethrough.runtime.node;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lets a request's thread call the node's agent. Failures are {@link ServingException}s. */
public final class AgentCaller {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final NodeRuntime runtime;

  public AgentCaller(NodeRuntime runtime) {
    this.runtime = runtime;
  }

  /** Runs {@code call} on the event loop, and blocks until it completes its callback. */
  public <T> T callAgent(Consumer<Callback<T>> call) {
    return callAgent(DEFAULT_TIMEOUT, call);
  }

  public <T> T callAgent(Duration timeout, Consumer<Callback<T>> call) {
    return callAgent(timeout, call, timeout, () -> {});
  }

  /** Runs {@code idleAction} on this thread after each {@code idleInterval} of the wait. */
  public <T> T callAgent(
      Duration timeout, Consumer<Callback<T>> call, Duration idleInterval, Runnable idleAction) {
    try {
      Future<T> outcome = runtime.callAsync(call);
      for (long count = timeout.toNanos() / idleInterval.toNanos(); count > 1; count--) {
        try {
          return outcome.get(idleInterval.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          idleAction.run();
        }
      }
      return outcome.get(idleInterval.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw ServingException.fromCause(e.getCause() == null ? e : e.getCause());
    } catch (TimeoutException e) {
      throw new ServingException(
          ErrorCode.UNAVAILABLE,
          "the log did not answer within %d s; retry, or use another gateway"
              .formatted(timeout.toSeconds()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ServingException(ErrorCode.UNAVAILABLE, "the request was interrupted");
    }
  }

  /** Like {@link #callAgent}, but applies {@code reader} to the outcome on the event loop. */
  public <S, T> T callAndRead(Consumer<Callback<S>> call, Function<S, T> reader) {
    return callAgent(
        callback ->
            call.accept(
                Callback.of(
                    value -> callback.handleSuccess(reader.apply(value)),
                    callback::handleFailure)));
  }

  /** Evaluates {@code condition} on the event loop, and returns false after the timeout. */
  public boolean waitUntil(Duration timeout, Supplier<Boolean> condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!readState(condition)) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return true;
  }

  /** Evaluates {@code reader} on the event loop, which owns the agent's state. */
  public <T> T readState(Supplier<T> reader) {
    return callAgent(callback -> callback.handleSuccess(reader.get()));
  }
}
