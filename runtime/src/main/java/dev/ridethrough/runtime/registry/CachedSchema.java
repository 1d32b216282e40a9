package dev.ridethrough.runtime.registry;

import dev.ridethrough.formats.WriterSchema;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A schema that is compared with the registry's while it is in use, because a recreated registry
 * reuses IDs. Thread-safe.
 */
final class CachedSchema {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A schema must not be used for longer after the last comparison that has found it equal. */
  private static final Duration MAX_UNCONFIRMED_TIME = Duration.ofSeconds(5);

  /**
   * A token bucket for the time that a reader waits for comparisons, so that a slow registry delays
   * few messages.
   */
  static final class WaitBudget {
    private static final long MAX_WAIT_NANOS = Duration.ofMillis(750).toNanos();
    private static final int ELAPSED_TO_WAIT_RATIO = 20;

    private long remainingNanos = MAX_WAIT_NANOS;
    private long refillNanos = System.nanoTime();

    synchronized void waitForCheck(Future<?> check) {
      long startNanos = System.nanoTime();
      remainingNanos =
          Math.min(
              MAX_WAIT_NANOS, remainingNanos + (startNanos - refillNanos) / ELAPSED_TO_WAIT_RATIO);
      try {
        check.get(remainingNanos, TimeUnit.NANOSECONDS);
      } catch (ExecutionException | TimeoutException _) {
        // The caller reads the state of the check.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      refillNanos = System.nanoTime();
      remainingNanos = Math.max(0, remainingNanos - (refillNanos - startNanos));
    }
  }

  private final WriterSchema schema;
  private final SchemaDefinition definition;
  private final Callable<@Nullable SchemaDefinition> fetcher;

  private final LongSupplier nanoClock;

  /** Its result is whether the registry has another definition. */
  private Future<Boolean> check = CompletableFuture.completedFuture(false);

  private long checkNanos;
  private volatile long confirmedNanos;
  private volatile @Nullable String failure;

  CachedSchema(
      WriterSchema schema,
      SchemaDefinition definition,
      Callable<@Nullable SchemaDefinition> fetcher,
      LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.schema = schema;
    this.definition = definition;
    this.fetcher = fetcher;
    checkNanos = nanoClock.getAsLong();
    confirmedNanos = checkNanos;
  }

  WriterSchema getSchema() {
    return schema;
  }

  SchemaDefinition getDefinition() {
    return definition;
  }

  /** Starts a comparison if one is due, and waits for it within {@code budget}. */
  synchronized boolean isReplaced(WaitBudget budget) {
    long nowNanos = nanoClock.getAsLong();
    if (check.isDone()
        && !hasFoundDifference()
        && nowNanos - checkNanos >= CHECK_INTERVAL.toNanos()) {
      FutureTask<Boolean> task = new FutureTask<>(this::compareDefinitions);
      check = task;
      checkNanos = nowNanos;
      Thread.startVirtualThread(task);
      budget.waitForCheck(task);
    }
    return hasFoundDifference();
  }

  /** Returns why no recent comparison has confirmed the definition, or null if one has. */
  @Nullable String findComparisonFailure() {
    return nanoClock.getAsLong() - confirmedNanos <= MAX_UNCONFIRMED_TIME.toNanos()
        ? null
        : Objects.requireNonNullElse(failure, "the registry has not responded yet");
  }

  /** Returns whether the registry has another definition. */
  private boolean compareDefinitions() throws Exception {
    try {
      SchemaDefinition current = fetcher.call();
      failure = current == null ? "the registry no longer has it" : null;
      if (definition.equals(current)) {
        confirmedNanos = nanoClock.getAsLong();
      }
      return current != null && !definition.equals(current);
    } catch (IOException e) {
      failure = e.getMessage();
      return false;
    }
  }

  private boolean hasFoundDifference() {
    return check.state() == Future.State.SUCCESS && check.resultNow();
  }
}
