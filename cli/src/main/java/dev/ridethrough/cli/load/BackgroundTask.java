package dev.ridethrough.cli.load;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Runs at most one task at a time on another thread, while its caller prepares the next. */
final class BackgroundTask implements AutoCloseable {
  private CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);

  /** First waits for the previous task, as {@link #awaitCompletion} does. */
  void startTask(Runnable task) {
    awaitCompletion();
    completion = CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start);
  }

  /** Throws the exception of the last task, if it failed. */
  void awaitCompletion() {
    try {
      completion.join();
    } catch (CompletionException wrapper) {
      throw wrapper.getCause() instanceof RuntimeException cause ? cause : wrapper;
    }
  }

  /** Waits for the last task, and ignores its outcome. */
  @Override
  public void close() {
    completion.exceptionally(_ -> null).join();
  }
}
