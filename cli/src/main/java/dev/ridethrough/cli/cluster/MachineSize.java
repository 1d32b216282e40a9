package dev.ridethrough.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** The resources that this machine's nodes share, within any container limit. */
public record MachineSize(int coreCount, long memoryMib) {
  /** Below this heap, partly used huge pages would be a large share of the process. */
  private static final long SMALL_HEAP_MIB = 1024;

  /**
   * Up to this heap, the launcher chooses the Serial collector. Huge pages then add only 8 MB, and
   * save an eighth of an idle worker's CPU. See {@code journal/aligned-timers.md}.
   */
  private static final long MAX_SERIAL_HEAP_MIB = 256;

  /** Keeps object references compressed. */
  private static final long MAX_WORKER_HEAP_MIB = 24 << 10;

  private static final int MAX_NODES_PER_CORE = 3;

  private static final int EARLY_C1_MAX_CORE_COUNT = 4;
  private static final int EARLY_C1_MIN_NODES_PER_CORE = 2;

  /**
   * C1 compiles a method after 8 calls instead of 256, and without profiling. Code that runs once
   * per request then leaves the interpreter after the first few requests.
   */
  private static final List<String> EARLY_C1_OPTIONS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:Tier0InvokeNotifyFreqLog=2",
          "-XX:Tier3InvocationThreshold=6",
          "-XX:Tier3MinInvocationThreshold=2",
          "-XX:Tier3CompileThreshold=200",
          "-XX:Tier3BackEdgeThreshold=2000",
          "-XX:C1MaxInlineSize=15",
          "-XX:C1MaxInlineLevel=4");

  /** A young collection copies little, so further threads only spin. */
  private static final int MAX_COLLECTOR_THREAD_COUNT = 4;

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
    if (heapMib < SMALL_HEAP_MIB && heapMib > MAX_SERIAL_HEAP_MIB) {
      options.add("-XX:-UseTransparentHugePages");
    }
    // The processor count sizes the collector's and the compiler's thread pools.
    int sharedCoreCount = Math.clamp(2L * coreCount / nodeCount, Math.min(2, coreCount), coreCount);
    int processorCount = role == NodeRole.WORKER ? Math.min(sharedCoreCount, 8) : sharedCoreCount;
    options.add("-XX:ActiveProcessorCount=" + processorCount);
    options.add("-XX:ParallelGCThreads=" + Math.min(processorCount, MAX_COLLECTOR_THREAD_COUNT));
    options.addAll(chooseCompilerOptions(role, cluster));
    return options;
  }

  /** See {@code journal/cold-start.md}. */
  private List<String> chooseCompilerOptions(NodeRole role, ClusterDescriptor cluster) {
    int totalNodeCount = cluster.nodes().size();
    // Where JVMs far outnumber the cores, the optimizing compiler costs more CPU than it saves.
    // TLS needs it regardless, because only it uses the processor's AES instructions.
    boolean crowded = totalNodeCount > MAX_NODES_PER_CORE * coreCount;
    boolean usesTls = cluster.settings().credentialsDir() != null;
    if (!usesTls
        && coreCount <= EARLY_C1_MAX_CORE_COUNT
        && totalNodeCount >= EARLY_C1_MIN_NODES_PER_CORE * coreCount) {
      return EARLY_C1_OPTIONS;
    }
    if (crowded && !usesTls && role == NodeRole.WORKER) {
      return List.of("-XX:TieredStopAtLevel=1");
    }
    // With a core for each node, the launcher's low thresholds apply. Without, only loops are
    // optimized early, and the compilation of the remaining code is spread over minutes.
    return coreCount >= totalNodeCount
        ? List.of()
        : List.of(
            "-XX:Tier4InvocationThreshold=50000",
            "-XX:Tier4MinInvocationThreshold=600",
            "-XX:Tier4CompileThreshold=75000");
  }
}
