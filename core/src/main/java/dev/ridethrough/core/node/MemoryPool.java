package dev.ridethrough.core.node;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Accounts for the heap that a node's jobs and clients use. Memory is reserved before it is
 * allocated. The pool and its reservations are thread-safe, and never wait for memory.
 *
 * <p>An owner, such as a job or the result streams, may hold only a share of the capacity that the
 * other owners leave. So the largest owner is refused first, while a small one can still grow.
 */
public final class MemoryPool {
  /** The remainder is for the collector, library buffers and short-lived allocations. */
  private static final double HEAP_SHARE = 0.7;

  private static final double DEFAULT_OWNER_SHARE = 0.9;

  private final Map<String, Long> reservedBytesByOwner = new TreeMap<>();
  private long capacityBytes;
  private long reservedBytes;

  public MemoryPool(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the capacity of the pool of a process whose maximum heap is {@code heapBytes}. */
  public static long computeCapacityBytes(long heapBytes) {
    return (long) (heapBytes * HEAP_SHARE);
  }

  /** The inverse of {@link #computeCapacityBytes}. */
  public static long computeHeapBytes(long capacityBytes) {
    return (long) Math.ceil(capacityBytes / HEAP_SHARE);
  }

  /** Returns an empty reservation. Reservations with an equal {@code owner} share one limit. */
  public Reservation createReservation(String owner) {
    return createReservation(owner, DEFAULT_OWNER_SHARE);
  }

  /**
   * Returns an empty reservation that grows only while {@code owner} holds at most {@code
   * ownerShare}, in (0, 1], of the capacity that other owners have not reserved.
   */
  public Reservation createReservation(String owner, double ownerShare) {
    if (!(ownerShare > 0 && ownerShare <= 1)) {
      throw new IllegalArgumentException("ownerShare=%s is outside (0, 1]".formatted(ownerShare));
    }
    return new Reservation(owner, ownerShare);
  }

  public synchronized long getCapacityBytes() {
    return capacityBytes;
  }

  /** Changes the capacity. Existing reservations stay, even if they exceed it. */
  public synchronized void setCapacityBytes(long byteCount) {
    capacityBytes = byteCount;
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns the capacity that owners other than {@code owner} have not reserved. */
  public synchronized long getAvailableBytes(String owner) {
    return capacityBytes - (reservedBytes - reservedBytesByOwner.getOrDefault(owner, 0L));
  }

  /** Returns a copy that omits owners with no reserved bytes. */
  public synchronized SortedMap<String, Long> getReservedBytesByOwner() {
    return new TreeMap<>(reservedBytesByOwner);
  }

  /** Bytes that one owner holds. Closing resizes it to 0, after which it may grow again. */
  public final class Reservation implements AutoCloseable {
    private final String owner;
    private final double ownerShare;
    private long sizeBytes;

    private Reservation(String owner, double ownerShare) {
      this.owner = owner;
      this.ownerShare = ownerShare;
    }

    public long getSizeBytes() {
      synchronized (MemoryPool.this) {
        return sizeBytes;
      }
    }

    /** Returns the largest size to which it could grow now. Below its size if it is over limit. */
    public long getLimitBytes() {
      synchronized (MemoryPool.this) {
        long ownerBytes = reservedBytesByOwner.getOrDefault(owner, 0L);
        long ownerLimitBytes = (long) (getAvailableBytes(owner) * ownerShare);
        return Math.max(0, ownerLimitBytes - (ownerBytes - sizeBytes));
      }
    }

    /** Sets the size, or returns false and changes nothing. Shrinking always succeeds. */
    public boolean tryResize(long byteCount) {
      synchronized (MemoryPool.this) {
        if (byteCount > sizeBytes && byteCount > getLimitBytes()) {
          return false;
        }
        forceResize(byteCount);
        return true;
      }
    }

    /** Adds {@code byteCount} to the size, or returns false and changes nothing. */
    public boolean tryGrow(long byteCount) {
      synchronized (MemoryPool.this) {
        return tryResize(Math.addExact(sizeBytes, byteCount));
      }
    }

    /** Sets the size even beyond the limit, to account for memory that is already allocated. */
    public void forceResize(long byteCount) {
      if (byteCount < 0) {
        throw new IllegalArgumentException(
            "byteCount=%d of owner=%s is negative".formatted(byteCount, owner));
      }
      synchronized (MemoryPool.this) {
        long deltaBytes = byteCount - sizeBytes;
        // The only allocation comes first, so that an OutOfMemoryError changes nothing.
        reservedBytesByOwner.merge(owner, deltaBytes, Long::sum);
        sizeBytes = byteCount;
        reservedBytes += deltaBytes;
        reservedBytesByOwner.remove(owner, 0L);
      }
    }

    @Override
    public void close() {
      forceResize(0);
    }
  }
}
