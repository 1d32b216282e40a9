package dev.ridethrough.runtime.server;

import dev.ridethrough.worker.memory.HeapMonitor;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/** Reads the heap of this JVM. */
final class JvmHeapMonitor implements HeapMonitor {
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();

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
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  @Override
  public long getMaxBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public void runFullCollection() {
    System.gc();
  }
}
