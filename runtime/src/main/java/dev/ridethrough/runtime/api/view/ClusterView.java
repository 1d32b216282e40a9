package dev.ridethrough.runtime.api.view;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.NodeState;
import dev.ridethrough.core.node.NodeIdentity;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The body of {@code GET /v1/cluster}.
 *
 * @param gateway the ID of the gateway that answered
 * @param time that gateway's clock, against which a client can judge the age of a result
 * @param toleratedRackLosses that of the brokers, as far as a gateway and a worker remain too
 */
public record ClusterView(
    String gateway,
    Instant time,
    List<Node> nodes,
    List<BrokerView> brokers,
    List<String> jobs,
    long falseSuspicionCount,
    int faultTolerance,
    int toleratedRackLosses) {

  /** A worker or gateway, with the number of partitions that it runs and that it backs up. */
  record Node(
      String id,
      NodeIdentity.Role role,
      String rack,
      String url,
      NodeState.Status status,
      Instant since,
      int primaryCount,
      int standbyCount) {}

  /** Call it on the event loop. */
  public static ClusterView fromState(
      String gatewayId,
      ClusterState state,
      List<NodeState> nodeStates,
      BrokerListView brokers,
      Predicate<String> jobFilter) {
    Map<NodeIdentity, Integer> primaryCounts = new HashMap<>();
    Map<NodeIdentity, Integer> standbyCounts = new HashMap<>();
    for (JobState job : state.listUserJobs()) {
      for (int partition = 0; partition < job.getPlan().layout().partitionCount(); partition++) {
        Assignment assignment = job.getAssignment(partition);
        primaryCounts.merge(assignment.primary(), 1, Integer::sum);
        standbyCounts.merge(assignment.standby(), 1, Integer::sum);
      }
    }
    List<Node> nodes =
        nodeStates.stream()
            .map(
                node ->
                    new Node(
                        node.identity().id(),
                        node.identity().role(),
                        node.identity().rack(),
                        node.identity().url(),
                        node.status(),
                        Instant.ofEpochMilli(node.sinceMillis()),
                        primaryCounts.getOrDefault(node.identity(), 0),
                        standbyCounts.getOrDefault(node.identity(), 0)))
            .toList();
    List<String> jobNames =
        state.listUserJobs().stream().map(job -> job.getPlan().name()).filter(jobFilter).toList();
    int rackCount =
        Math.min(
            countRacks(nodes, NodeIdentity.Role.GATEWAY),
            countRacks(nodes, NodeIdentity.Role.WORKER));
    return new ClusterView(
        gatewayId,
        Instant.now(),
        nodes,
        brokers.brokers(),
        jobNames,
        state.getFalseSuspicionCount(),
        brokers.faultTolerance(),
        Math.clamp(rackCount - 1, 0, brokers.toleratedRackLosses()));
  }

  private static int countRacks(List<Node> nodes, NodeIdentity.Role role) {
    return (int)
        nodes.stream()
            .filter(node -> node.role() == role && node.status() == NodeState.Status.ACTIVE)
            .map(Node::rack)
            .distinct()
            .count();
  }
}
