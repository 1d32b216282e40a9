package dev.ridethrough.runtime.registry;

import dev.ridethrough.formats.WriterSchema;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A schema that is compared with the registry's while it is in use, because a recreated registry
 * reuses IDs. It stays valid while the registry does not answer or lacks the ID. Thread-safe.
 */
final class CachedSchema {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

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

  /** Its result is whether the registry has another definition. */
  private Future<Boolean> check = CompletableFuture.completedFuture(false);

  private long checkNanos;

  CachedSchema(
      WriterSchema schema,
      SchemaDefinition definition,
      Callable<@Nullable SchemaDefinition> fetcher,
      long nowNanos) {
    this.schema = schema;
    this.definition = definition;
    this.fetcher = fetcher;
    checkNanos = nowNanos;
  }

  WriterSchema getSchema() {
    return schema;
  }

  SchemaDefinition getDefinition() {
    return definition;
  }

  /** Starts a comparison if one is due, and waits for it within {@code budget}. */
  synchronized boolean isReplaced(long nowNanos, WaitBudget budget) {
    if (check.isDone()
        && !hasFoundDifference()
        && nowNanos - checkNanos >= CHECK_INTERVAL.toNanos()) {
      FutureTask<Boolean> task =
          new FutureTask<>(
              () -> !Objects.requireNonNullElse(fetcher.call(), definition).equals(definition));
      check = task;
      checkNanos = nowNanos;
      Thread.startVirtualThread(task);
      budget.waitForCheck(task);
    }
    return hasFoundDifference();
  }

  private boolean hasFoundDifference() {
    return check.state() == Future.State.SUCCESS && check.resultNow();
  }
}
