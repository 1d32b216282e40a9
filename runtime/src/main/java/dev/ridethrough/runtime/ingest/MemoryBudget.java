package dev.ridethrough.runtime.ingest;

import dev.ridethrough.runtime.http.ProblemException;
import io.helidon.http.Status;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A number of heap bytes that concurrent requests share. A request that does not fit gets 429. */
final class MemoryBudget {
  private static final int PERMIT_BYTES = 1024;

  private final String purpose;
  private final Semaphore permits;
  private final int maxReservationPermits;

  /** {@code purpose} names the use of the memory in the message of a refusal. */
  MemoryBudget(String purpose, long capacityBytes) {
    int permitCount = Math.toIntExact(capacityBytes / PERMIT_BYTES);
    this.purpose = purpose;
    this.permits = new Semaphore(permitCount);
    // The largest request proceeds alone, and leaves room for small ones.
    this.maxReservationPermits = permitCount / 4 * 3;
  }

  /** Returns a reservation of no bytes. */
  Reservation createReservation() {
    return new Reservation();
  }

  /** One request's share. Not thread-safe. */
  final class Reservation implements AutoCloseable {
    private int heldPermits;

    /** Grows or shrinks the reservation, waiting at most {@code timeout} for memory. */
    void resizeReservation(long byteCount, Duration timeout) {
      int targetPermits =
          (int) Math.min(Math.ceilDiv(byteCount, PERMIT_BYTES), maxReservationPermits);
      if (targetPermits <= heldPermits) {
        permits.release(heldPermits - targetPermits);
      } else if (!acquirePermits(targetPermits - heldPermits, timeout)) {
        throw new ProblemException(
            Status.TOO_MANY_REQUESTS_429,
            "the gateway is overloaded: it has no room for %d more bytes of %s"
                .formatted(byteCount, purpose));
      }
      heldPermits = targetPermits;
    }

    /** Releases whatever exceeds {@code byteCount}. */
    void shrinkReservation(long byteCount) {
      resizeReservation(Math.min(byteCount, (long) heldPermits * PERMIT_BYTES), Duration.ZERO);
    }

    @Override
    public void close() {
      shrinkReservation(0);
    }

    /** Tries first without queueing, so that a small request passes a waiting large one. */
    private boolean acquirePermits(int permitCount, Duration timeout) {
      try {
        return permits.tryAcquire(permitCount)
            || permits.tryAcquire(permitCount, timeout.toMillis(), TimeUnit.MILLISECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return false;
      }
    }
  }
}
