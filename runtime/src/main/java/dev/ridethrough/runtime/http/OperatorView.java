package dev.ridethrough.runtime.http;

import dev.ridethrough.core.status.OperatorStatus;
import dev.ridethrough.core.status.PartitionStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One operator over all partitions. Each instance has its own policy, so {@code policy} and {@code
 * inputs} are those of the instance whose loss would delay a result most.
 *
 * @param policies how many instances follow each kind of policy
 * @param cost the sum over the instances
 * @param ifRackFails the maximum over the instances
 */
record OperatorView(
    String name,
    List<String> queries,
    int instanceCount,
    OperatorStatus.Policy policy,
    OperatorStatus.Inputs inputs,
    List<PolicyCount> policies,
    OperatorStatus.Cost cost,
    OperatorStatus.Risk ifRackFails) {

  record PolicyCount(String frequency, String completeness, long instanceCount) {}

  static List<OperatorView> summarizeOperators(List<PartitionStatus> partitions) {
    Map<String, List<OperatorStatus>> instancesByName =
        partitions.stream()
            .flatMap(partition -> partition.operators().stream())
            .collect(
                Collectors.groupingBy(
                    OperatorStatus::name, LinkedHashMap::new, Collectors.toList()));
    return instancesByName.values().stream().map(OperatorView::summarizeInstances).toList();
  }

  private static OperatorView summarizeInstances(List<OperatorStatus> instances) {
    OperatorStatus slowest =
        instances.stream()
            .max(Comparator.comparingLong(instance -> instance.ifRackFails().delayMillis()))
            .orElseThrow();
    OperatorStatus.Cost cost =
        new OperatorStatus.Cost(
            instances.stream().mapToLong(instance -> instance.cost().backupCount()).sum(),
            instances.stream().mapToLong(instance -> instance.cost().backupBytes()).sum(),
            instances.stream().mapToDouble(instance -> instance.cost().cpuSeconds()).sum());
    double maxError =
        instances.stream()
            .mapToDouble(instance -> instance.ifRackFails().relativeError())
            .max()
            .orElseThrow();
    return new OperatorView(
        slowest.name(),
        slowest.queries(),
        instances.size(),
        slowest.policy(),
        slowest.inputs(),
        countPolicies(instances),
        cost,
        new OperatorStatus.Risk(slowest.ifRackFails().delayMillis(), maxError));
  }

  private static List<PolicyCount> countPolicies(List<OperatorStatus> instances) {
    Map<List<String>, Long> counts = new LinkedHashMap<>();
    for (OperatorStatus instance : instances) {
      counts.merge(
          List.of(instance.policy().frequency(), instance.policy().completeness()), 1L, Long::sum);
    }
    List<PolicyCount> policies = new ArrayList<>();
    counts.forEach(
        (kind, count) -> policies.add(new PolicyCount(kind.getFirst(), kind.getLast(), count)));
    policies.sort(Comparator.comparingLong(PolicyCount::instanceCount).reversed());
    return policies;
  }
}
