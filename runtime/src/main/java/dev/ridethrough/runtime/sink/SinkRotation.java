package dev.ridethrough.runtime.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.result.codec.ResultRecord.SinkAssignment;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;

/**
 * Decides which gateway runs a sink. That only avoids duplicate work, and sessions that keep
 * fencing each other: {@link SinkSession} is safe without it.
 *
 * @param gateways the cluster's members of that role
 */
record SinkRotation(List<NodeIdentity> gateways, SinkAssignment assignment) {
  /** The job's owner runs the sink unless it is assigned to a member. */
  boolean isWriter(NodeIdentity gateway, boolean isJobOwner) {
    return gateways.stream()
        .filter(member -> computeKey(member).equals(assignment.gatewayKey()))
        .findFirst()
        .map(gateway::equals)
        .orElse(isJobOwner);
  }

  /**
   * Names the successor of {@code gateway} in a cycle of all members that alternates their racks.
   */
  SinkAssignment createNextAssignment(NodeIdentity gateway, Duration transactionTimeout) {
    List<NodeIdentity> cycle =
        gateways.stream()
            .sorted(
                Comparator.comparingLong(this::findIndexInRack).thenComparing(NodeIdentity::rack))
            .toList();
    NodeIdentity successor = cycle.get((cycle.indexOf(gateway) + 1) % cycle.size());
    return new SinkAssignment(
        assignment.number() + 1, computeKey(successor), transactionTimeout.toMillis());
  }

  private long findIndexInRack(NodeIdentity gateway) {
    return gateways.stream()
        .filter(
            other -> other.rack().equals(gateway.rack()) && other.id().compareTo(gateway.id()) < 0)
        .count();
  }

  private static UUID computeKey(NodeIdentity gateway) {
    return UUID.nameUUIDFromBytes(gateway.id().getBytes(UTF_8));
  }
}
