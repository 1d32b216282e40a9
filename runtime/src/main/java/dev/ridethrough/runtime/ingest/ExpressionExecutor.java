package dev.ridethrough.runtime.ingest;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Computes the expressions of large batches on platform threads. A job's expressions may take any
 * time, and a virtual thread is never preempted, so a few requests could occupy all carriers.
 */
final class ExpressionExecutor {
  /** A smaller batch is not worth the handover. */
  static final int MIN_ROW_COUNT = 16_384;

  private static final Executor THREADS =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().name("expression-", 0).daemon().factory());

  private ExpressionExecutor() {}

  /** Returns or throws once {@code computation} has, also after an interrupt. */
  static void runComputation(int rowCount, Runnable computation) {
    if (rowCount < MIN_ROW_COUNT) {
      computation.run();
      return;
    }
    try {
      CompletableFuture.runAsync(computation, THREADS).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
