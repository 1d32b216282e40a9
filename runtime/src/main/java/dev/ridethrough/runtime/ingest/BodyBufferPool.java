package dev.ridethrough.runtime.ingest;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Direct buffers for request bodies, which the kernel fills without a copy, and which need no
 * zeroing. Only the garbage collector frees them, so no thread can read freed memory. Thread-safe.
 */
final class BodyBufferPool {
  /** A smaller body arrives mostly with its headers. */
  private static final int MIN_POOLED_BYTES = 32 << 10;

  private static final int MAX_POOLED_BYTES = 16 << 20;

  private final List<ByteBuffer> freeBuffers = new ArrayList<>();
  private long remainingBytes;

  BodyBufferPool(long capacityBytes) {
    remainingBytes = capacityBytes;
  }

  /** Returns a buffer with the limit {@code byteCount}, on the heap if the pool has none. */
  ByteBuffer takeBuffer(int byteCount) {
    if (byteCount < MIN_POOLED_BYTES || byteCount > MAX_POOLED_BYTES) {
      return ByteBuffer.allocate(byteCount);
    }
    int capacity = Integer.highestOneBit(2 * byteCount - 1);
    boolean hasRoom;
    synchronized (this) {
      int index = findFreeBuffer(capacity);
      if (index >= 0) {
        return freeBuffers.remove(index).clear().limit(byteCount);
      }
      // All free buffers are too small.
      while (capacity > remainingBytes && !freeBuffers.isEmpty()) {
        remainingBytes += freeBuffers.removeFirst().capacity();
      }
      hasRoom = capacity <= remainingBytes;
      remainingBytes -= hasRoom ? capacity : 0;
    }
    return hasRoom
        ? ByteBuffer.allocateDirect(capacity).limit(byteCount)
        : ByteBuffer.allocate(byteCount);
  }

  /** Takes back a result of {@link #takeBuffer}, which must not be used afterwards. */
  synchronized void returnBuffer(ByteBuffer buffer) {
    if (buffer.isDirect()) {
      freeBuffers.add(buffer);
    }
  }

  /** Prefers the latest returned, which is the likeliest to be in a cache. */
  private int findFreeBuffer(int minCapacity) {
    int index = freeBuffers.size() - 1;
    while (index >= 0 && freeBuffers.get(index).capacity() < minCapacity) {
      index--;
    }
    return index;
  }
}
