package dev.ridethrough.runtime.ingest;

import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Admits a backfill's anonymous batches in the order in which their requests reached this gateway.
 * No producer holds the windows for them, so a batch that is parsed sooner than an earlier one
 * would otherwise make that one late.
 */
final class ArrivalOrder {
  /** Bounds the delay that a slow upload causes to the requests behind it. */
  private static final long MAX_WAIT_MILLIS = 2_000;

  private final Map<UUID, CompletableFuture<Boolean>> lastTurns = new ConcurrentHashMap<>();

  /** Returns a turn that follows the job's earlier ordered turns if {@code isOrdered}. */
  Turn takeTurn(UUID jobId, boolean isOrdered) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    CompletableFuture<Boolean> previousEnd = null;
    if (isOrdered) {
      previousEnd = lastTurns.put(jobId, end);
      end.thenRun(() -> lastTurns.remove(jobId, end));
    }
    CompletableFuture<Boolean> start =
        previousEnd == null
            ? CompletableFuture.completedFuture(true)
            : previousEnd.copy().completeOnTimeout(false, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS);
    return new Turn(start, end);
  }

  /** One request's position in the order. */
  record Turn(CompletableFuture<Boolean> start, CompletableFuture<Boolean> end) {
    void awaitStart() {
      start.join();
    }

    /** Lets the next turn start, once this one has. May be called more than once. */
    void endTurn() {
      start.thenAccept(end::complete);
    }
  }
}
