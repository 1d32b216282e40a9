package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.node.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Continuations that wait, for a bounded time, for a condition on the ledger or the seals. */
public final class ConditionQueue {
  /** Longer than a broker failover, so that requests normally outlast one. */
  public static final long TIMEOUT_MILLIS = 10_000;

  private static final long RECHECK_INTERVAL_MILLIS = 20;

  private record Waiter(
      String description,
      BooleanSupplier condition,
      Runnable continuation,
      Consumer<Exception> failureHandler,
      long deadlineMillis) {}

  private final Clock clock;
  private List<Waiter> waiters = new ArrayList<>();
  private List<Waiter> newWaiters = new ArrayList<>();
  private long recheckTimeMillis = Long.MIN_VALUE;
  private @Nullable Exception permanentFailure;

  public ConditionQueue(Clock clock) {
    this.clock = clock;
  }

  /** {@code description} names the awaited event in the message of a timeout. */
  public void awaitCondition(
      String description,
      BooleanSupplier condition,
      Runnable continuation,
      Consumer<Exception> failureHandler) {
    if (permanentFailure != null) {
      failureHandler.accept(permanentFailure);
      return;
    }
    long deadlineMillis = clock.getMonotonicMillis() + TIMEOUT_MILLIS;
    newWaiters.add(
        new Waiter(description, condition, continuation, failureHandler, deadlineMillis));
  }

  /** Makes the next call of {@link #runContinuations} test every condition, not only new ones. */
  public void markChanged() {
    recheckTimeMillis = Long.MIN_VALUE;
  }

  /** Runs the continuations whose conditions hold, oldest first, and returns their count. */
  public int runContinuations() {
    long nowMillis = clock.getMonotonicMillis();
    int runCount = 0;
    if (!waiters.isEmpty() && nowMillis >= recheckTimeMillis) {
      recheckTimeMillis = nowMillis + RECHECK_INTERVAL_MILLIS;
      List<Waiter> candidates = waiters;
      waiters = new ArrayList<>();
      runCount += checkWaiters(candidates, nowMillis);
    }
    while (!newWaiters.isEmpty()) {
      List<Waiter> candidates = newWaiters;
      newWaiters = new ArrayList<>();
      runCount += checkWaiters(candidates, nowMillis);
    }
    return runCount;
  }

  /** Fails the present waiters and all later ones. */
  public void failPermanently(Exception cause) {
    permanentFailure = cause;
    List<Waiter> failedWaiters = Stream.concat(waiters.stream(), newWaiters.stream()).toList();
    waiters.clear();
    newWaiters.clear();
    failedWaiters.forEach(waiter -> waiter.failureHandler.accept(cause));
  }

  private int checkWaiters(List<Waiter> candidates, long nowMillis) {
    int runCount = 0;
    for (Waiter waiter : candidates) {
      if (waiter.condition.getAsBoolean()) {
        waiter.continuation.run();
        runCount++;
      } else if (nowMillis >= waiter.deadlineMillis) {
        waiter.failureHandler.accept(
            new TimeoutException(
                "timed out after %d ms waiting for %s"
                    .formatted(TIMEOUT_MILLIS, waiter.description)));
      } else {
        waiters.add(waiter);
      }
    }
    return runCount;
  }
}
