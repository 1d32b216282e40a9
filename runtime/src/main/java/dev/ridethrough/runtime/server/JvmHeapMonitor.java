package dev.ridethrough.runtime.server;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.worker.memory.HeapMonitor;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the heap of this JVM, of which each of {@code workerCount} workers sees an equal share. */
final class JvmHeapMonitor implements HeapMonitor {
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();

  /** The old generation of the Serial collector, or null with any other. */
  private final @Nullable MemoryPoolMXBean serialOldGeneration =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().equals("Tenured Gen"))
          .findFirst()
          .orElse(null);

  private final int workerCount;
  private final List<MemoryPool> otherPools;

  JvmHeapMonitor(List<MemoryPool> otherPools) {
    this.otherPools = otherPools;
    workerCount = otherPools.size() + 1;
  }

  @Override
  public List<MemoryPool> listOtherPools() {
    return otherPools;
  }

  @Override
  public long getCollectionCount() {
    long collectionCount = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      collectionCount += collector.getCollectionCount();
    }
    return collectionCount;
  }

  @Override
  public long getUsedBytes() {
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / workerCount;
  }

  @Override
  public long getMaxBytes() {
    return Runtime.getRuntime().maxMemory() / workerCount;
  }

  @Override
  public double getPromotedShare() {
    if (serialOldGeneration == null) {
      return 0;
    }
    long liveBytes = serialOldGeneration.getCollectionUsage().getUsed();
    MemoryUsage usage = serialOldGeneration.getUsage();
    return (double) (usage.getUsed() - liveBytes) / Math.max(1, usage.getMax() - liveBytes);
  }

  @Override
  public void runFullCollection() {
    System.gc();
  }
}
