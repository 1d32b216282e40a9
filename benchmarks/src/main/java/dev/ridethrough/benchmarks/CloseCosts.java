package dev.ridethrough.benchmarks;

import dev.ridethrough.benchmarks.support.ProcessUsage;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.run.Testbed;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The nodes' CPU time and the sums of the workers' metrics at one time. Unlike {@link
 * UsageMonitor}, it sends no request in between, which would be a large part of a small worker's
 * load.
 */
record CloseCosts(Map<Role, Double> cpuSeconds, Map<String, Double> workerSamples) {
  /** All workers must be running. */
  static CloseCosts measureTotals(LocalCluster cluster) {
    List<Node> nodes = cluster.listNodes();
    Map<Role, Double> cpuSeconds =
        nodes.stream()
            .collect(
                Collectors.groupingBy(
                    Node::role,
                    Collectors.summingDouble(node -> ProcessUsage.readCpuSeconds(node.pid()))));
    List<CompletableFuture<Map<String, Double>>> responses =
        nodes.stream()
            .filter(node -> node.role() == Role.WORKER)
            .map(cluster::getClient)
            .map(
                client ->
                    CompletableFuture.supplyAsync(
                        () -> fetchSamples(client), Thread::startVirtualThread))
            .toList();
    return new CloseCosts(
        cpuSeconds,
        responses.stream()
            .flatMap(response -> response.join().entrySet().stream())
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Double::sum)));
  }

  /** Returns the costs since {@code earlier}, in which {@code closeCount} windows have closed. */
  Map<String, @Nullable Object> listFields(
      CloseCosts earlier, long closeCount, long windowMillis, int workerCount) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    for (Role role : List.of(Role.WORKER, Role.BROKER, Role.GATEWAY)) {
      double seconds =
          cpuSeconds.getOrDefault(role, 0.0) - earlier.cpuSeconds.getOrDefault(role, 0.0);
      fields.put(
          role.name().toLowerCase(Locale.ROOT) + "_cores",
          Scenario.computeRatio(1000 * seconds, closeCount * windowMillis));
      if (role == Role.WORKER) {
        fields.put(
            "worker_cpu_ms_per_close",
            Scenario.computeRatio(1000 * seconds, closeCount * workerCount));
      }
    }
    double mergeBytes = getIncrease("ridethrough_received_bytes_total{channel=\"merge\"}", earlier);
    fields.put("merge_mb_per_close", Scenario.computeRatio(mergeBytes / 1e6, closeCount));
    fields.put(
        "hedges_per_close",
        Scenario.computeRatio(getIncrease("ridethrough_worker_hedges_total", earlier), closeCount));
    return fields;
  }

  private static Map<String, Double> fetchSamples(ApiClient worker) {
    return Waits.waitForValue(
        "metrics of " + worker.getBaseUrl(),
        Testbed.RECOVERY_TIMEOUT,
        () -> Optional.of(worker.fetchSamples()));
  }

  private double getIncrease(String name, CloseCosts earlier) {
    return workerSamples.getOrDefault(name, 0.0) - earlier.workerSamples.getOrDefault(name, 0.0);
  }
}
