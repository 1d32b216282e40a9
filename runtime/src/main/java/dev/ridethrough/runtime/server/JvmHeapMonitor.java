package dev.ridethrough.runtime.server;

import dev.ridethrough.worker.memory.HeapMonitor;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/** Reads the heap of this JVM, of which each of {@code workerCount} workers sees an equal share. */
final class JvmHeapMonitor implements HeapMonitor {
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();

  private final int workerCount;

  JvmHeapMonitor(int workerCount) {
    this.workerCount = workerCount;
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
  public void runFullCollection() {
    System.gc();
  }
}
