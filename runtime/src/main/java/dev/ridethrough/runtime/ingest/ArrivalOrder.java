package dev.ridethrough.runtime.ingest;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Admits a backfill's anonymous batches in the order in which their requests reached this gateway.
 * No producer holds the windows for them, so a batch that is parsed sooner than an earlier one
 * would otherwise make that one late. A batch that waits too long passes, and must then hold the
 * windows for the earlier ones.
 */
final class ArrivalOrder {
  /** Bounds the delay that a slow upload causes to the requests behind it. */
  private static final long MAX_WAIT_MILLIS = 2_000;

  private final Map<UUID, CompletableFuture<Boolean>> lastTurns = new ConcurrentHashMap<>();

  /** The ordered turns that have not ended, oldest first. */
  private final Map<UUID, Set<Turn>> openTurns = new HashMap<>();

  /** Returns a turn that follows the job's earlier ordered turns if {@code isOrdered}. */
  Turn takeTurn(UUID jobId, boolean isOrdered) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    return isOrdered
        ? takeOrderedTurn(jobId, end)
        : new Turn(jobId, CompletableFuture.completedFuture(true), end, false);
  }

  private synchronized Turn takeOrderedTurn(UUID jobId, CompletableFuture<Boolean> end) {
    CompletableFuture<Boolean> previousEnd = lastTurns.put(jobId, end);
    end.thenRun(() -> lastTurns.remove(jobId, end));
    CompletableFuture<Boolean> start =
        previousEnd == null
            ? CompletableFuture.completedFuture(true)
            : previousEnd.copy().completeOnTimeout(false, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS);
    Turn turn = new Turn(jobId, start, end, true);
    openTurns.computeIfAbsent(jobId, _ -> new LinkedHashSet<>()).add(turn);
    return turn;
  }

  private synchronized List<Long> overtakeTurns(Turn turn) {
    List<Turn> earlierTurns =
        openTurns.getOrDefault(turn.jobId, Set.of()).stream()
            .takeWhile(each -> !each.equals(turn))
            .filter(each -> !each.isOvertaken)
            .toList();
    earlierTurns.forEach(each -> each.isOvertaken = true);
    return earlierTurns.stream().map(Turn::getRequestId).toList();
  }

  private synchronized void removeTurn(Turn turn) {
    openTurns.computeIfPresent(
        turn.jobId, (_, turns) -> turns.remove(turn) && turns.isEmpty() ? null : turns);
  }

  /** One request's position in the order. */
  final class Turn {
    private final long requestId = ThreadLocalRandom.current().nextLong();
    private final UUID jobId;
    private final CompletableFuture<Boolean> start;
    private final CompletableFuture<Boolean> end;
    private final boolean isOrdered;
    private volatile boolean isOvertaken;

    private Turn(
        UUID jobId,
        CompletableFuture<Boolean> start,
        CompletableFuture<Boolean> end,
        boolean isOrdered) {
      this.jobId = jobId;
      this.start = start;
      this.end = end;
      this.isOrdered = isOrdered;
    }

    boolean hasStarted() {
      return start.isDone();
    }

    void awaitStart() {
      start.join();
    }

    long getRequestId() {
      return requestId;
    }

    /** Marks the earlier turns that have not ended as overtaken, and returns the newly marked. */
    List<Long> overtakeEarlierTurns() {
      return isOrdered ? overtakeTurns(this) : List.of();
    }

    /** Must follow {@link #endTurn}. Returns whether the turn was marked as overtaken. */
    boolean clearOvertaken() {
      boolean wasOvertaken = isOvertaken;
      isOvertaken = false;
      return wasOvertaken;
    }

    boolean isOvertaken() {
      return isOvertaken;
    }

    /** Lets the next turn start, once this one has. May be called more than once. */
    void endTurn() {
      if (isOrdered) {
        removeTurn(this);
      }
      start.thenAccept(end::complete);
    }
  }
}
