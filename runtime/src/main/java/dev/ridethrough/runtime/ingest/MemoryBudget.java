package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.runtime.http.ProblemException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** One owner of the memory pool that requests share. A request that does not fit gets 429. */
final class MemoryBudget {
  /** The largest request proceeds alone, and leaves the remainder of the limit to small ones. */
  private static final double MAX_REQUEST_SHARE = 0.75;

  /** Other owners release memory without notifying this budget. */
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final MemoryPool pool;
  private final String owner;
  private final double poolShare;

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
    private final MemoryPool.Reservation memory = pool.createReservation(owner, poolShare);

    /** Grows the reservation, waiting at most {@code timeout} for memory. */
    void resizeReservation(long byteCount, Duration timeout) {
      if (!tryResize(byteCount) && !waitForMemory(byteCount, timeout)) {
        throw new ProblemException(
            HttpResponseStatus.TOO_MANY_REQUESTS,
            "the gateway is overloaded: it has no room for %d more bytes of %s"
                .formatted(byteCount, owner));
      }
    }

    /** Grows the reservation for a certain need. One beyond the whole pool gets 413. */
    void requireBytes(long byteCount, Duration timeout) {
      if (byteCount > pool.getCapacityBytes()) {
        throw new ProblemException(
            HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
            "the request's decoded strings and computed expressions need more than the gateway's %d bytes of memory; split it, or give the gateway a larger heap"
                .formatted(pool.getCapacityBytes()));
      }
      if (byteCount > memory.getSizeBytes()) {
        resizeReservation(byteCount, timeout);
      }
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
      shrinkReservation(0);
    }

    private boolean tryResize(long byteCount) {
      return memory.tryResize(Math.min(byteCount, computeMaxRequestBytes()));
    }

    private boolean waitForMemory(long byteCount, Duration timeout) {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      synchronized (MemoryBudget.this) {
        while (!tryResize(byteCount)) {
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
