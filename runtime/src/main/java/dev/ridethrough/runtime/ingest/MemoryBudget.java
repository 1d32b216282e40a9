package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.runtime.http.ProblemException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * One owner of the memory pool that requests share. A request that does not fit gets 429, or 413 if
 * it would not fit in an idle gateway either.
 */
final class MemoryBudget {
  /**
   * A request that needs more of the owner's limit is <em>large</em>. One at a time proceeds, as an
   * owner of its own, so that small ones keep their share of the remaining memory.
   */
  private static final double MAX_REQUEST_SHARE = 0.75;

  /** The share of the pool that the caches always leave. Beyond it, a 429 might never end. */
  private static final double MAX_LARGE_REQUEST_POOL_SHARE = 0.75;

  /** Other owners release memory without notifying this budget. */
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final MemoryPool pool;
  private final String owner;
  private final double poolShare;
  private final AtomicBoolean hasLargeRequest = new AtomicBoolean();

  /** {@code owner} also names the use of the memory in the message of a refusal. */
  MemoryBudget(MemoryPool pool, String owner, double poolShare) {
    this.pool = pool;
    this.owner = owner;
    this.poolShare = poolShare;
  }

  /** Returns a reservation of no bytes. */
  Reservation createReservation() {
    return new Reservation();
  }

  /** Does not decrease once other owners hold half the pool, so that a fuller pool refuses. */
  private long computeMaxRequestBytes() {
    long availableBytes = Math.max(pool.getAvailableBytes(owner), pool.getCapacityBytes() / 2);
    return (long) (availableBytes * poolShare * MAX_REQUEST_SHARE);
  }

  private synchronized void notifyWaiters() {
    notifyAll();
  }

  /** One request's share. Not thread-safe. */
  final class Reservation implements AutoCloseable {
    private MemoryPool.Reservation memory = pool.createReservation(owner, poolShare);
    private boolean isLarge;

    /**
     * Grows the reservation for an estimate from above, waiting at most {@code timeout}. It may
     * reserve less, so {@link #requireBytes} must follow once the need is known.
     */
    void resizeReservation(long byteCount, Duration timeout) {
      awaitMemory(() -> tryGrow(Math.min(byteCount, computeMaxRequestBytes())), byteCount, timeout);
    }

    /**
     * Grows the reservation for a certain need, waiting at most {@code timeout}.
     *
     * @param otherBytes what the request holds in other budgets
     */
    void requireBytes(long byteCount, long otherBytes, Duration timeout) {
      long maxBytes = getMaxBytes();
      if (byteCount + otherBytes > maxBytes) {
        throw new ProblemException(
            HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
            ("the request needs at least %d bytes of memory for its body, records, windows and"
                    + " computed expressions, and the gateway has %d for one request; split it, or"
                    + " give the gateway a larger heap")
                .formatted(byteCount + otherBytes, maxBytes));
      }
      awaitMemory(
          () ->
              isLarge || byteCount <= Math.max(memory.getSizeBytes(), computeMaxRequestBytes())
                  ? tryGrow(byteCount)
                  : tryBecomeLarge(byteCount),
          byteCount,
          timeout);
    }

    /** Returns the most that a request may hold in all budgets. It depends only on the heap. */
    long getMaxBytes() {
      return (long) (pool.getCapacityBytes() * MAX_LARGE_REQUEST_POOL_SHARE);
    }

    /** Releases whatever exceeds {@code byteCount}. */
    void shrinkReservation(long byteCount) {
      if (byteCount < memory.getSizeBytes()) {
        memory.forceResize(byteCount);
        notifyWaiters();
      }
    }

    @Override
    public void close() {
      if (isLarge) {
        memory.close();
        memory = pool.createReservation(owner, poolShare);
        isLarge = false;
        hasLargeRequest.set(false);
        notifyWaiters();
      }
      shrinkReservation(0);
    }

    private boolean tryGrow(long byteCount) {
      return byteCount <= memory.getSizeBytes() || memory.tryResize(byteCount);
    }

    private boolean tryBecomeLarge(long byteCount) {
      if (!hasLargeRequest.compareAndSet(false, true)) {
        return false;
      }
      MemoryPool.Reservation largeMemory = pool.createReservation(owner + " of a large request", 1);
      isLarge = largeMemory.tryResize(byteCount - memory.getSizeBytes());
      if (isLarge) {
        largeMemory.forceResize(byteCount);
        memory.close();
        memory = largeMemory;
      }
      hasLargeRequest.set(isLarge);
      return isLarge;
    }

    private void awaitMemory(BooleanSupplier attempt, long byteCount, Duration timeout) {
      if (!attempt.getAsBoolean() && !waitForMemory(attempt, timeout)) {
        throw new ProblemException(
            HttpResponseStatus.TOO_MANY_REQUESTS,
            "the gateway is overloaded: it has no room for %d more bytes of %s%s"
                .formatted(
                    byteCount,
                    owner,
                    byteCount > computeMaxRequestBytes()
                        ? "; if this lasts, split the request, or give the gateway a larger heap"
                        : ""));
      }
    }

    private boolean waitForMemory(BooleanSupplier attempt, Duration timeout) {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      synchronized (MemoryBudget.this) {
        while (!attempt.getAsBoolean()) {
          long remainingNanos = deadlineNanos - System.nanoTime();
          if (remainingNanos <= 0) {
            return false;
          }
          try {
            TimeUnit.NANOSECONDS.timedWait(
                MemoryBudget.this, Math.min(remainingNanos, RETRY_INTERVAL.toNanos()));
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
          }
        }
        return true;
      }
    }
  }
}
