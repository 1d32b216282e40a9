package dev.ridethrough.worker.memory;

import dev.ridethrough.core.node.MemoryPool;
import java.util.List;

/** The process's heap, as its collector reports it. */
public interface HeapMonitor {
  /** For a worker that shares its JVM with other nodes, as in the simulation. */
  HeapMonitor DISABLED =
      new HeapMonitor() {
        @Override
        public long getCollectionCount() {
          return 0;
        }

        @Override
        public long getUsedBytes() {
          return 0;
        }

        @Override
        public long getMaxBytes() {
          return Long.MAX_VALUE;
        }

        @Override
        public void runFullCollection() {}
      };

  /** Returns the number of collections so far. It is called in every duty cycle. */
  long getCollectionCount();

  /** Returns the occupied bytes, garbage included. */
  long getUsedBytes();

  long getMaxBytes();

  /**
   * Returns which share of the old generation's free space has been filled since the latest full
   * collection, or 0 if the collector frees that generation concurrently.
   */
  default double getPromotedShare() {
    return 0;
  }

  /** Returns the memory pools of the other workers of this process. */
  default List<MemoryPool> listOtherPools() {
    return List.of();
  }

  void runFullCollection();
}
