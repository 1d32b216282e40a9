package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.benchmarks.support.ProcessUsage;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Measures wall time and each role's process CPU time from its construction on. */
final class Stopwatch {
  private final Map<Role, List<Node>> nodesByRole;
  private final Map<Role, Double> firstCpuSeconds = new EnumMap<>(Role.class);
  private final long startNanos;

  Stopwatch(LocalCluster cluster) {
    nodesByRole =
        new TreeMap<>(cluster.listNodes().stream().collect(Collectors.groupingBy(Node::role)));
    nodesByRole.forEach(
        (role, nodes) -> firstCpuSeconds.put(role, ProcessUsage.sumCpuSeconds(nodes)));
    startNanos = System.nanoTime();
  }

  long getElapsedMillis() {
    return Math.ceilDiv(System.nanoTime() - startNanos, 1_000_000);
  }

  /** Returns the times so far, in a map to which the caller may add. */
  Map<String, Long> listTimes() {
    Map<String, Long> figures = new LinkedHashMap<>(Map.of("elapsed_ms", getElapsedMillis()));
    nodesByRole.forEach(
        (role, nodes) ->
            figures.put(
                role.name().toLowerCase(Locale.ROOT) + "_cpu_ms",
                Math.round(
                    1000
                        * (ProcessUsage.sumCpuSeconds(nodes)
                            - firstCpuSeconds.getOrDefault(role, 0.0)))));
    return figures;
  }
}
