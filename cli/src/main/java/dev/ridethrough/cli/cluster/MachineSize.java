package dev.ridethrough.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** The resources that this machine's nodes share, within any container limit. */
public record MachineSize(int coreCount, long memoryMib) {
  /** Below this heap, partly used huge pages would be a large share of the process. */
  private static final long SMALL_HEAP_MIB = 1024;

  /** Keeps object references compressed. */
  private static final long MAX_WORKER_HEAP_MIB = 24 << 10;

  private static final int MAX_NODES_PER_CORE = 3;

  public static MachineSize measureMachine() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return new MachineSize(
        Runtime.getRuntime().availableProcessors(), system.getTotalMemorySize() >> 20);
  }

  /**
   * Returns the JVM options of the role's nodes. The maximum heaps add up to at most about three
   * quarters of the memory: a half for workers, and an eighth for each other role.
   */
  List<String> chooseJavaOptions(NodeRole role, ClusterDescriptor cluster) {
    int nodeCount = cluster.listNodes(role).size();
    long heapMib =
        switch (role) {
          case BROKER -> Math.clamp(memoryMib / 8 / nodeCount, 384L, 2048L);
          case GATEWAY -> Math.clamp(memoryMib / 8 / nodeCount, 512L, 8192L);
          case WORKER -> Math.clamp(memoryMib / 2 / nodeCount, 96L, MAX_WORKER_HEAP_MIB);
        };
    List<String> options = new ArrayList<>(List.of("-Xmx" + heapMib + "m"));
    // The processor count sizes the collector's and the compiler's thread pools.
    int sharedCoreCount = Math.clamp(2L * coreCount / nodeCount, Math.min(2, coreCount), coreCount);
    if (role == NodeRole.WORKER) {
      options.add("-XX:ActiveProcessorCount=" + Math.min(sharedCoreCount, 8));
      if (heapMib < SMALL_HEAP_MIB) {
        options.add("-XX:-UseTransparentHugePages");
      }
    } else {
      options.add("-XX:ActiveProcessorCount=" + sharedCoreCount);
    }
    // Where JVMs far outnumber the cores, the optimizing compiler costs more CPU than it saves.
    boolean crowded = cluster.nodes().size() > MAX_NODES_PER_CORE * coreCount;
    if (crowded && (role == NodeRole.WORKER || coreCount <= 2)) {
      options.add("-XX:TieredStopAtLevel=1");
    }
    return options;
  }
}
