package dev.ridethrough.worker.memory;

import dev.ridethrough.core.node.MemoryPool;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the memory pool with the heap after each collection, so that a job whose estimates are
 * too low is suspended instead of ending the process.
 *
 * <p>If a collection leaves the heap nearly full, a full collection separates live objects from
 * garbage. If the live objects exceed the limit, the guard reserves the pool's free bytes and that
 * excess. The pool is then over its capacity, and the worker takes memory from its largest job.
 */
public final class HeapGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeapGuard.class);

  /** Live objects may occupy the pool's capacity and this share of the rest of the heap. */
  private static final double LIVE_LIMIT_SHARE = 0.4;

  /** Likewise for live objects and garbage. The difference keeps full collections rare. */
  private static final double FULL_COLLECTION_SHARE = 0.6;

  /** Leaves the other half of the old generation's free space to a close or a takeover. */
  private static final double IDLE_COLLECTION_SHARE = 0.5;

  private final MemoryPool pool;
  private final HeapMonitor heap;
  private final MemoryPool.Reservation reservation;
  private long collectionCount;
  private boolean isIdleCollectionDue;

  public HeapGuard(MemoryPool pool, HeapMonitor heap) {
    this.pool = pool;
    this.heap = heap;
    reservation = pool.createReservation("unaccounted heap", 1);
  }

  /** Does nothing unless the heap has been collected since the previous call. */
  public void updateReservation() {
    long currentCount = heap.getCollectionCount();
    if (currentCount == collectionCount) {
      return;
    }
    collectionCount = currentCount;
    boolean isNearlyFull = heap.getUsedBytes() > computeLimitBytes(FULL_COLLECTION_SHARE);
    if (isNearlyFull) {
      heap.runFullCollection();
      collectionCount = heap.getCollectionCount();
    }
    isIdleCollectionDue = heap.getPromotedShare() >= IDLE_COLLECTION_SHARE;
    long usedBytes = heap.getUsedBytes();
    long excessBytes = usedBytes - computeLimitBytes(LIVE_LIMIT_SHARE);
    long accountedBytes = pool.getReservedBytes() - getReservedBytes();
    long missingBytes = Math.max(0, pool.getCapacityBytes() - accountedBytes + excessBytes);
    if (isNearlyFull && excessBytes > 0 && mustGiveWay(accountedBytes)) {
      LOGGER.warn(
          "The heap holds liveBytes={} for reservedBytes={}; the largest job must free memory",
          usedBytes,
          accountedBytes);
      reservation.forceResize(missingBytes);
    } else if (missingBytes < getReservedBytes()) {
      reservation.forceResize(missingBytes);
    }
  }

  /**
   * Runs a full collection if {@code isIdle} and a later close might need one. A merger allocates
   * almost only during closes, so every such pause would otherwise delay a result.
   */
  public void collectIfIdle(BooleanSupplier isIdle) {
    if (isIdleCollectionDue && isIdle.getAsBoolean()) {
      isIdleCollectionDue = false;
      // Another worker of this process may have collected meanwhile.
      if (heap.getPromotedShare() >= IDLE_COLLECTION_SHARE) {
        heap.runFullCollection();
      }
    }
  }

  /** Returns the bytes of the pool's capacity that the heap was found to lack. */
  public long getReservedBytes() {
    return reservation.getSizeBytes();
  }

  /** Must be called when a job is suspended, because its unaccounted objects are freed too. */
  public void releaseReservation() {
    reservation.close();
  }

  /** Of a process's workers, those with a running build give way, or else the largest one. */
  private boolean mustGiveWay(long accountedBytes) {
    return BuildMemory.isAnyBuildRunning(pool)
        || heap.listOtherPools().stream()
            .noneMatch(
                other ->
                    BuildMemory.isAnyBuildRunning(other)
                        || other.getReservedBytes() > accountedBytes);
  }

  private long computeLimitBytes(double share) {
    long capacityBytes = pool.getCapacityBytes();
    return capacityBytes + (long) (share * (heap.getMaxBytes() - capacityBytes));
  }
}
