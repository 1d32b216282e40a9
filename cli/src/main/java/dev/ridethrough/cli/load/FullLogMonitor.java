package dev.ridethrough.cli.load;

import dev.ridethrough.client.ClientException;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Ends the retries of a request once its job has the problem {@code log_full}. */
record FullLogMonitor(RidethroughClient statusClient, String job) {
  private static final long CHECK_INTERVAL_SECONDS = 2;

  /** If the log is full, throws an exception with the problem's cause and {@code remedy}. */
  <T> T runRequest(Callable<T> request, String remedy) {
    FutureTask<T> task = new FutureTask<>(request);
    Thread.startVirtualThread(task);
    try {
      while (true) {
        try {
          return task.get(CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
        } catch (TimeoutException _) {
          if (findFullLogCause() instanceof String cause && !task.isDone()) {
            throw new ConfigurationException(cause + "; " + remedy);
          }
        }
      }
    } catch (ExecutionException wrapper) {
      throw wrapper.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(wrapper.getCause());
    } catch (InterruptedException cause) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(cause);
    } finally {
      task.cancel(true);
    }
  }

  /** Returns null also if the status is unavailable, since the request has its own timeout. */
  private @Nullable String findFullLogCause() {
    try {
      return statusClient
          .getJobStatus(job)
          .path("problems")
          .valueStream()
          .filter(problem -> problem.path("code").asString().equals("log_full"))
          .map(problem -> problem.path("cause").asString())
          .findFirst()
          .orElse(null);
    } catch (ClientException _) {
      return null;
    }
  }
}
