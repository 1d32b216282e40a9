package dev.ridethrough.runtime.ingest;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Direct buffers for request bodies, which the kernel fills without a copy, and which need no
 * zeroing. They are slices of slabs that are never freed, so no thread can read freed memory, and
 * no slab waits for the garbage collector outside the capacity. Thread-safe.
 */
final class BodyBufferPool {
  /** The unit of allocation. A smaller body arrives mostly with its headers. */
  private static final int PAGE_BYTES = 32 << 10;

  private static final int MAX_SLAB_BYTES = 16 << 20;

  private record Slab(ByteBuffer memory, BitSet usedPages) {
    /** Returns the first of {@code pageCount} consecutive free pages, or -1. */
    int findFreePages(int pageCount) {
      int firstPage = usedPages.nextClearBit(0);
      for (int usedPage = usedPages.nextSetBit(firstPage);
          usedPage >= 0 && usedPage < firstPage + pageCount;
          usedPage = usedPages.nextSetBit(firstPage)) {
        firstPage = usedPages.nextClearBit(usedPage);
      }
      return firstPage + pageCount <= memory.capacity() / PAGE_BYTES ? firstPage : -1;
    }
  }

  private record Allocation(Slab slab, int firstPage, int endPage) {}

  private final List<Slab> slabs = new ArrayList<>();
  private final Map<ByteBuffer, Allocation> allocations = new IdentityHashMap<>();
  private long remainingBytes;

  BodyBufferPool(long capacityBytes) {
    remainingBytes = capacityBytes;
  }

  /** Returns a buffer with the limit {@code byteCount}, on the heap if the pool has none. */
  ByteBuffer takeBuffer(int byteCount) {
    ByteBuffer buffer = byteCount < PAGE_BYTES ? null : allocateSlice(byteCount);
    return buffer == null ? ByteBuffer.allocate(byteCount) : buffer;
  }

  /** Takes back a result of {@link #takeBuffer}, which must not be used afterwards. */
  synchronized void returnBuffer(ByteBuffer buffer) {
    if (allocations.remove(buffer) instanceof Allocation allocation) {
      allocation.slab.usedPages.clear(allocation.firstPage, allocation.endPage);
    }
  }

  /** Takes the lowest free pages, which are the likeliest to be in a cache. */
  private synchronized @Nullable ByteBuffer allocateSlice(int byteCount) {
    int pageCount = Math.ceilDiv(byteCount, PAGE_BYTES);
    for (int index = 0; index < slabs.size() || addSlab(pageCount); index++) {
      Slab slab = slabs.get(index);
      int firstPage = slab.findFreePages(pageCount);
      if (firstPage >= 0) {
        slab.usedPages.set(firstPage, firstPage + pageCount);
        ByteBuffer slice = slab.memory.slice(firstPage * PAGE_BYTES, byteCount);
        allocations.put(slice, new Allocation(slab, firstPage, firstPage + pageCount));
        return slice;
      }
    }
    return null;
  }

  /** Returns false if the next slab would have fewer than {@code minPageCount} pages. */
  private boolean addSlab(int minPageCount) {
    int byteCount = (int) Math.min(MAX_SLAB_BYTES, remainingBytes);
    if (byteCount / PAGE_BYTES < minPageCount) {
      return false;
    }
    slabs.add(new Slab(ByteBuffer.allocateDirect(byteCount), new BitSet()));
    remainingBytes -= byteCount;
    return true;
  }
}
