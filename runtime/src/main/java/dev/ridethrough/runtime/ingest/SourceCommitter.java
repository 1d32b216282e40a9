package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.runtime.kafka.KafkaErrors;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Commits one batch of a Kafka source at a time, while its reader goes on. */
final class SourceCommitter implements AutoCloseable {
  /** The shortest interval between two commits that no close waits for. */
  private static final Duration INTERVAL = Duration.ofMillis(100);

  /** After this long, other gateways should try to read the batch's partitions. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A failure that no further commit follows is forgotten after this long. */
  private static final Duration FAILURE_RETENTION = Duration.ofSeconds(3);

  private final UUID jobId;
  private final IngestClient client;
  private final IngestCounters counters;
  private final Duration timeout;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("source-committer").daemon().factory());
  private @Nullable CompletableFuture<Boolean> commit;
  private long startNanos = System.nanoTime() - INTERVAL.toNanos();
  private @Nullable String failure;
  private long failureNanos;

  SourceCommitter(UUID jobId, IngestClient client, IngestCounters counters) {
    this(jobId, client, counters, TIMEOUT);
  }

  SourceCommitter(UUID jobId, IngestClient client, IngestCounters counters, Duration timeout) {
    this.timeout = timeout;
    this.jobId = jobId;
    this.client = client;
    this.counters = counters;
  }

  boolean canStart(boolean isUrgent) {
    return commit == null && (isUrgent || hasElapsed(startNanos, INTERVAL)) && !isAwaitingRetry();
  }

  /** Returns whether a commit has just failed, so that nothing should be read yet. */
  boolean isAwaitingRetry() {
    return failure != null && !hasElapsed(failureNanos, RETRY_DELAY);
  }

  /** Closes {@code memory} and calls {@code listener} on another thread, whatever the outcome. */
  void startCommit(SourceBatch batch, MemoryPool.Reservation memory, Runnable listener) {
    startNanos = System.nanoTime();
    commit =
        CompletableFuture.supplyAsync(
            () -> {
              try (memory) {
                return batch.commitRows(jobId, client, counters);
              }
            },
            executor);
    commit.whenComplete((_, _) -> listener.run());
  }

  /**
   * Returns once whether the commit has certainly advanced its committed offsets, when it has
   * ended.
   */
  Optional<Boolean> takeOutcome() {
    CompletableFuture<Boolean> finished = commit;
    if (finished == null || !finished.isDone()) {
      return Optional.empty();
    }
    commit = null;
    failureNanos = System.nanoTime();
    failure =
        finished.isCompletedExceptionally()
            ? KafkaErrors.describeCauses(finished.exceptionNow())
            : null;
    return Optional.of(failure == null && finished.resultNow());
  }

  /** Returns why this gateway cannot store messages, if it cannot. */
  @Nullable String findFailure() {
    if (commit == null && hasElapsed(failureNanos, FAILURE_RETENTION)) {
      failure = null;
    }
    return failure == null && commit != null && hasElapsed(startNanos, timeout)
        ? "a batch has not been stored in %d s".formatted(timeout.toSeconds())
        : failure;
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private static boolean hasElapsed(long sinceNanos, Duration duration) {
    return System.nanoTime() - sinceNanos >= duration.toNanos();
  }
}
