package dev.ridethrough.runtime.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.ridethrough.core.control.ClusterMember;
import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.runtime.http.server.NodeRouting;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.node.NodeDrain;
import dev.ridethrough.runtime.node.NodeRuntime;
import dev.ridethrough.worker.WorkerNode;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;

/** Runs a {@link WorkerNode}, and serves its metrics and health probes. */
public final class WorkerServer {
  private static final long BASE_HEAP_BYTES = 12 << 20;
  private static final double SERIAL_HEAP_SHARE = 0.93;
  private static final double REGIONAL_HEAP_SHARE = 0.8;

  private WorkerServer() {}

  /**
   * Returns once the server is listening. The worker then runs until the process exits, and is not
   * ready before {@code warmUp} is done.
   */
  public static void startWorker(NodeConfig config, Duration minFailureTimeout, Future<?> warmUp) {
    NodeRuntime runtime = new NodeRuntime(config, NodeIdentity.Role.WORKER);
    runtime.getEnvironment().memory().setCapacityBytes(computePoolBytes());
    ArrayFootprint.setRegionBytes(readRegionBytes());
    WorkerNode worker = new WorkerNode(runtime.getEnvironment(), new JvmHeapMonitor());
    worker.getMember().setMinFailureTimeoutMillis(minFailureTimeout.toMillis());
    AgentCaller caller = new AgentCaller(runtime);
    PrometheusRegistry.defaultRegistry.register(
        new WorkerCollector(() -> caller.readState(worker::getMetrics)));
    NodeRouting routing =
        new NodeRouting(
            config, () -> warmUp.isDone() && checkReadiness(caller, worker.getMember()), List::of);
    routing.startServer();
    runtime.startAgent(worker);
    NodeDrain.installShutdownHook(runtime, worker.getMember(), () -> {});
  }

  /** The barrier fails the probe of a worker that is cut off from the log. */
  private static boolean checkReadiness(AgentCaller caller, ClusterMember member) {
    return caller.readState(member::isReady)
        && caller.callAndRead(member.getControlClient()::awaitBarrier, _ -> member.isReady());
  }

  /**
   * A worker reserves nearly all that it holds, so its pool is larger than a gateway's. A collector
   * with regions wastes part of a region on each large array. See {@code journal/worker-memory.md}.
   */
  private static long computePoolBytes() {
    boolean isSerial =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .anyMatch(collector -> collector.getName().equals("MarkSweepCompact"));
    double share = isSerial ? SERIAL_HEAP_SHARE : REGIONAL_HEAP_SHARE;
    return (long) (share * Runtime.getRuntime().maxMemory()) - BASE_HEAP_BYTES;
  }

  /** Returns 0 unless the collector is G1. */
  private static long readRegionBytes() {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return Boolean.parseBoolean(options.getVMOption("UseG1GC").getValue())
        ? Long.parseLong(options.getVMOption("G1HeapRegionSize").getValue())
        : 0;
  }
}
