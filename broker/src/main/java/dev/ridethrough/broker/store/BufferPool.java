package dev.ridethrough.broker.store;

import dev.ridethrough.core.node.MemoryPool;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Direct buffers, which sockets and files read and write without a copy. It is bounded, so a
 * backlog goes to the heap. Confined to one event loop. See {@code journal/broker-cpu.md}.
 */
final class BufferPool {
  /** A copy of fewer bytes costs less than the system call for a separate buffer. */
  private static final int MIN_POOLED_BYTES = 4 << 10;

  private static final int MAX_BUFFERS_PER_CLASS = 32;

  /** All buffers together take at most a seventh of the memory pool's capacity, off the heap. */
  private static final long CAPACITY_BYTES_PER_BUFFER = 32 << 20;

  private static final class SizeClass {
    final int capacityBytes;

    /** A stack, since the buffer that was released last may still be in the processor's cache. */
    final Deque<ByteBuffer> freeList = new ArrayDeque<>();

    int bufferCount;

    SizeClass(int capacityBytes) {
      this.capacityBytes = capacityBytes;
    }
  }

  /** The last class holds the largest frame or read. */
  private final List<SizeClass> sizeClasses =
      Stream.of(64 << 10, 256 << 10, 1 << 20, 3_200 << 10).map(SizeClass::new).toList();

  private final int maxBufferCount;

  BufferPool(MemoryPool memory) {
    maxBufferCount =
        (int)
            Math.min(memory.getCapacityBytes() / CAPACITY_BYTES_PER_BUFFER, MAX_BUFFERS_PER_CLASS);
  }

  /** Returns a pooled buffer, or else one on the heap. The caller releases it. */
  SharedBuffer allocateBuffer(int byteCount) {
    SharedBuffer buffer = tryAllocateDirect(byteCount);
    return buffer == null ? SharedBuffer.wrapArray(new byte[byteCount]) : buffer;
  }

  /** Returns null if {@code byteCount} is in no size class, or that class is exhausted. */
  @Nullable SharedBuffer tryAllocateDirect(int byteCount) {
    if (byteCount < MIN_POOLED_BYTES) {
      return null;
    }
    for (SizeClass sizeClass : sizeClasses) {
      if (byteCount <= sizeClass.capacityBytes) {
        ByteBuffer bytes = sizeClass.freeList.poll();
        if (bytes == null && sizeClass.bufferCount < maxBufferCount) {
          sizeClass.bufferCount++;
          bytes = ByteBuffer.allocateDirect(sizeClass.capacityBytes);
        }
        return bytes == null ? null : new SharedBuffer(bytes.limit(byteCount), sizeClass.freeList);
      }
    }
    return null;
  }

  int countUsedBuffers() {
    return sizeClasses.stream()
        .mapToInt(sizeClass -> sizeClass.bufferCount - sizeClass.freeList.size())
        .sum();
  }
}
