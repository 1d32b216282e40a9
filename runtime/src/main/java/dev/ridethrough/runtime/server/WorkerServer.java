package dev.ridethrough.runtime.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.ridethrough.core.control.ClusterMember;
import dev.ridethrough.core.node.ArrayFootprint;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.http.server.NodeRouting;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.node.NodeDrain;
import dev.ridethrough.runtime.node.NodeRuntime;
import dev.ridethrough.runtime.node.ProcessExit;
import dev.ridethrough.worker.WorkerMetrics;
import dev.ridethrough.worker.WorkerNode;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link WorkerNode} on each of a process's threads, and serves their metrics and health
 * probes. The workers share the compiled code and the collector, but no state, and each is a member
 * of the cluster. See {@code journal/worker-threads.md}.
 */
public final class WorkerServer {
  private static final long BASE_HEAP_BYTES = 12 << 20;
  private static final long MIN_THREAD_HEAP_BYTES = 64 << 20;
  private static final int MAX_PORT = 65_535;
  private static final double SERIAL_HEAP_SHARE = 0.93;
  private static final double REGIONAL_HEAP_SHARE = 0.8;

  private record Worker(NodeRuntime runtime, AgentCaller caller, WorkerNode node) {
    /** The barrier fails the probe of a worker that is cut off from the log. */
    boolean checkReadiness() {
      ClusterMember member = node.getMember();
      return caller.readState(member::isReady)
          && caller.callAndRead(member.getControlClient()::awaitBarrier, _ -> member.isReady());
    }

    WorkerMetrics readMetrics() {
      return caller.readState(node::getMetrics);
    }
  }

  private WorkerServer() {}

  /**
   * Returns once the server is listening. The workers then run until the process exits, and are not
   * ready before {@code warmUp} is done.
   */
  public static void startWorkers(
      NodeConfig config, int threadCount, Duration minFailureTimeout, Future<?> warmUp) {
    checkThreadCount(config, threadCount);
    Thread.setDefaultUncaughtExceptionHandler(WorkerServer::handleUncaughtFailure);
    ArrayFootprint.setRegionBytes(readRegionBytes());
    List<NodeRuntime> runtimes =
        IntStream.range(0, threadCount)
            .mapToObj(index -> createRuntime(config.selectThread(index), threadCount))
            .toList();
    List<Worker> workers = runtimes.stream().map(each -> createWorker(each, runtimes)).toList();
    PrometheusRegistry.defaultRegistry.register(
        new WorkerCollector(() -> workers.stream().map(Worker::readMetrics).toList()));
    new NodeRouting(
            config,
            () -> warmUp.isDone() && workers.stream().allMatch(Worker::checkReadiness),
            List::of)
        .startServer();
    for (Worker worker : workers) {
      worker.node.getMember().setMinFailureTimeoutMillis(minFailureTimeout.toMillis());
      worker.runtime.startAgent(worker.node);
      NodeDrain.installShutdownHook(worker.runtime, worker.node.getMember(), () -> {});
    }
  }

  /** The JVM of a worker does not exit on an OutOfMemoryError, which only a job can survive. */
  private static void handleUncaughtFailure(Thread thread, Throwable failure) {
    if (failure instanceof OutOfMemoryError) {
      ProcessExit.haltAfterFailure(failure);
    }
    LoggerFactory.getLogger(WorkerServer.class).error("thread={} has failed", thread, failure);
  }

  private static void checkThreadCount(NodeConfig config, int threadCount) {
    long maxCount = Math.max(1, Runtime.getRuntime().maxMemory() / MIN_THREAD_HEAP_BYTES);
    if (threadCount < 1 || threadCount > maxCount) {
      throw new ConfigurationException(
          "threads=%d must be from 1 to %d, because each takes at least %d MiB of the heap"
              .formatted(threadCount, maxCount, MIN_THREAD_HEAP_BYTES >> 20));
    }
    if (config.transportPort() + threadCount - 1 > MAX_PORT) {
      throw new ConfigurationException(
          "transport-port=%d with threads=%d exceeds port %d"
              .formatted(config.transportPort(), threadCount, MAX_PORT));
    }
  }

  private static NodeRuntime createRuntime(NodeConfig config, int threadCount) {
    NodeRuntime runtime =
        new NodeRuntime(
            config, NodeIdentity.Role.WORKER, 0, Runtime.getRuntime().maxMemory() / threadCount);
    runtime.getEnvironment().memory().setCapacityBytes(computePoolBytes() / threadCount);
    return runtime;
  }

  private static Worker createWorker(NodeRuntime runtime, List<NodeRuntime> allRuntimes) {
    List<MemoryPool> otherPools =
        allRuntimes.stream()
            .filter(other -> !other.equals(runtime))
            .map(other -> other.getEnvironment().memory())
            .toList();
    return new Worker(
        runtime,
        new AgentCaller(runtime),
        new WorkerNode(runtime.getEnvironment(), new JvmHeapMonitor(otherPools)));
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
