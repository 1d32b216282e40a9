package dev.ridethrough.runtime.kafka;

import dev.ridethrough.formats.WriterSchema;
import dev.ridethrough.formats.WriterSchema.Document;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A schema that is compared with the registry's while it is in use, because a recreated registry
 * reuses IDs. It stays valid while the registry does not answer or lacks the ID. Thread-safe.
 */
final class CachedSchema {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  record Definition(String type, List<Document> documents) {}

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
  private final Definition definition;
  private final Callable<Definition> fetcher;

  /** Its result is whether the registry has another definition. */
  private Future<Boolean> check = CompletableFuture.completedFuture(false);

  private long checkNanos;

  CachedSchema(
      WriterSchema schema, Definition definition, Callable<Definition> fetcher, long nowNanos) {
    this.schema = schema;
    this.definition = definition;
    this.fetcher = fetcher;
    checkNanos = nowNanos;
  }

  WriterSchema getSchema() {
    return schema;
  }

  Definition getDefinition() {
    return definition;
  }

  /** Starts a comparison if one is due, and waits for it within {@code budget}. */
  synchronized boolean isReplaced(long nowNanos, WaitBudget budget) {
    if (check.isDone()
        && !hasFoundDifference()
        && nowNanos - checkNanos >= CHECK_INTERVAL.toNanos()) {
      FutureTask<Boolean> task = new FutureTask<>(() -> !fetcher.call().equals(definition));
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
