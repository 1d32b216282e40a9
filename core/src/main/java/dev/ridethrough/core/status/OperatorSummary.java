package dev.ridethrough.core.status;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One operator over some partitions. Each instance has its own policy, so {@code policy} and {@code
 * inputs} are those of the instance whose loss would delay a result most.
 *
 * @param policies how many instances follow each kind of policy, most frequent first
 * @param cost the sum over the instances
 * @param ifRackFails the maximum over the instances
 */
public record OperatorSummary(
    String name,
    List<String> queries,
    int instanceCount,
    OperatorStatus.Policy policy,
    OperatorStatus.Inputs inputs,
    List<PolicyCount> policies,
    OperatorStatus.Cost cost,
    OperatorStatus.Risk ifRackFails) {
  /** The number of instances with one kind of policy. */
  public record PolicyCount(String frequency, String completeness, long instanceCount) {}

  static OperatorSummary fromInstance(OperatorStatus instance) {
    OperatorStatus.Policy policy = instance.policy();
    return new OperatorSummary(
        instance.name(),
        instance.queries(),
        1,
        policy,
        instance.inputs(),
        List.of(new PolicyCount(policy.frequency(), policy.completeness(), 1)),
        instance.cost(),
        instance.ifRackFails());
  }

  OperatorSummary addSummary(OperatorSummary other) {
    OperatorSummary slowest =
        other.ifRackFails.delayMillis() > ifRackFails.delayMillis() ? other : this;
    return new OperatorSummary(
        name,
        queries,
        instanceCount + other.instanceCount,
        slowest.policy,
        slowest.inputs,
        addPolicyCounts(other.policies),
        new OperatorStatus.Cost(
            cost.backupCount() + other.cost.backupCount(),
            cost.backupBytes() + other.cost.backupBytes(),
            cost.cpuSeconds() + other.cost.cpuSeconds()),
        new OperatorStatus.Risk(
            slowest.ifRackFails.delayMillis(),
            Math.max(ifRackFails.relativeError(), other.ifRackFails.relativeError())));
  }

  private List<PolicyCount> addPolicyCounts(List<PolicyCount> others) {
    Map<List<String>, Long> counts = new LinkedHashMap<>();
    Stream.concat(policies.stream(), others.stream())
        .forEach(
            each ->
                counts.merge(
                    List.of(each.frequency, each.completeness), each.instanceCount, Long::sum));
    return counts.entrySet().stream()
        .map(
            entry ->
                new PolicyCount(
                    entry.getKey().getFirst(), entry.getKey().getLast(), entry.getValue()))
        .sorted(Comparator.comparingLong(PolicyCount::instanceCount).reversed())
        .toList();
  }
}
