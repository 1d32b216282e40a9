package dev.ridethrough.runtime.api;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;

/** An owner in the memory pool whose requests each reserve {@code requestBytes}. */
public record RequestMemory(String owner, double poolShare, long requestBytes) {
  /** Throws {@link ErrorCode#RESOURCE_EXHAUSTED} if the owner is at its limit. */
  public MemoryPool.Reservation reserveMemory(MemoryPool pool) {
    MemoryPool.Reservation memory = pool.createReservation(owner, poolShare);
    if (!memory.tryResize(requestBytes)) {
      memory.close();
      throw new ServingException(
          ErrorCode.RESOURCE_EXHAUSTED,
          "the gateway has no memory for more %s; use another gateway, or increase its heap"
              .formatted(owner));
    }
    return memory;
  }

  /**
   * Accounts for memory that a request cannot wait for. Blocked holders are disconnected instead.
   */
  MemoryPool.Reservation forceReservation(MemoryPool pool) {
    MemoryPool.Reservation memory = pool.createReservation(owner, poolShare);
    memory.forceResize(requestBytes);
    return memory;
  }

  /** Returns whether the owner holds over three quarters of its limit. */
  boolean isNearLimit(MemoryPool pool) {
    return (countRequests(pool) + 1) * requestBytes
        > pool.getAvailableBytes(owner) * poolShare * 0.75;
  }

  int countRequests(MemoryPool pool) {
    return (int) (pool.getReservedBytesByOwner().getOrDefault(owner, 0L) / requestBytes);
  }
}
