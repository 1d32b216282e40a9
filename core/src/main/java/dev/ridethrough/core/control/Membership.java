package dev.ridethrough.core.control;

import dev.ridethrough.core.control.ControlRecord.NodeSuspected;
import dev.ridethrough.core.control.NodeState.Status;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The node table of the control state machine, and the rule by which failure reports evict a
 * member.
 */
final class Membership {
  static final int MAX_DEPARTED_COUNT = 2_048;

  private final Map<String, NodeState> nodes = new HashMap<>();
  private final WatchRing ring = new WatchRing();
  private int workerCount;

  /** Null if a node has changed since the last {@link #getStallThresholds}. */
  private @Nullable StallThresholds stallThresholds;

  Membership(List<NodeState> initialNodes) {
    initialNodes.forEach(this::putNode);
  }

  WatchRing getRing() {
    return ring;
  }

  List<NodeState> listNodes() {
    return nodes.values().stream()
        .sorted(Comparator.comparing(node -> node.identity().id()))
        .toList();
  }

  /** Returns the members that are workers, in ring order. */
  List<NodeState> listWorkers() {
    return ring.listMembers().stream()
        .filter(member -> member.role() == NodeIdentity.Role.WORKER)
        .map(member -> Objects.requireNonNull(nodes.get(member.id())))
        .toList();
  }

  int getWorkerCount() {
    return workerCount;
  }

  @Nullable NodeState findNode(String id) {
    return nodes.get(id);
  }

  /** Returns the state of this incarnation if it is a member. */
  @Nullable NodeState findMember(NodeIdentity identity) {
    NodeState node = nodes.get(identity.id());
    return node != null && node.hasMembership() && node.identity().equals(identity) ? node : null;
  }

  /** Records a join or a departure. */
  void changeMembership(NodeIdentity identity, Status status, long offset, long timeMillis) {
    putNode(new NodeState(identity, status, offset, timeMillis, List.of(), offset, null, null));
    if (nodes.size() - ring.listMembers().size() > MAX_DEPARTED_COUNT) {
      nodes.values().stream()
          .filter(node -> !node.hasMembership())
          .min(Comparator.comparingLong(NodeState::sinceOffset))
          .ifPresent(oldest -> nodes.remove(oldest.identity().id()));
    }
  }

  /** Returns false if the sender is not a member. */
  boolean applyLoad(ControlRecord.NodeLoad load) {
    NodeState member = findMember(load.node());
    if (member != null) {
      putNode(member.withPartitionLoad(load.partitionLoadPpm()));
    }
    return member != null;
  }

  /** Returns false if the sender is not a member. */
  boolean applyStall(ControlRecord.NodeStalled report) {
    NodeState member = findMember(report.node());
    if (member != null) {
      putNode(member.withStall(report.stallPpm()));
    }
    return member != null;
  }

  StallThresholds getStallThresholds() {
    if (stallThresholds == null) {
      stallThresholds = StallThresholds.fromWorkers(listWorkers());
    }
    return stallThresholds;
  }

  void markDraining(NodeState member) {
    putNode(member.withStatus(Status.DRAINING));
  }

  void applyRefutation(ControlRecord.SuspicionRefuted refutation, long offset) {
    NodeState node = nodes.get(refutation.nodeId());
    if (node != null && node.refutedOffset() < refutation.observedOffset()) {
      putNode(node.withReporters(List.of(), offset));
    }
  }

  /** Records a failure report, and returns its subject if that member must be evicted now. */
  @Nullable NodeIdentity applyReport(NodeSuspected report) {
    NodeState node = nodes.get(report.nodeId());
    if (node == null
        || !node.hasMembership()
        || node.refutedOffset() >= report.observedOffset()
        || findMember(report.reporter()) == null) {
      return null;
    }
    List<NodeIdentity> reporters = new ArrayList<>(node.reporters());
    reporters.removeIf(reporter -> findMember(reporter) == null);
    boolean repeated = reporters.contains(report.reporter());
    if (!repeated) {
      reporters.add(report.reporter());
    }
    putNode(node.withReporters(List.copyOf(reporters), node.refutedOffset()));
    return (repeated && report.persistent()) || hasQuorum(node.identity(), reporters)
        ? node.identity()
        : null;
  }

  /** Requires two racks if two other racks watch, so that an isolated rack evicts nobody. */
  private boolean hasQuorum(NodeIdentity target, List<NodeIdentity> reporters) {
    List<NodeIdentity> remoteWatchers =
        ring.listWatchers(target).stream()
            .filter(watcher -> !watcher.rack().equals(target.rack()))
            .toList();
    return reporters.size() >= 2
        && countRacks(reporters) >= Math.min(2, countRacks(remoteWatchers));
  }

  private static long countRacks(List<NodeIdentity> identities) {
    return identities.stream().map(NodeIdentity::rack).distinct().count();
  }

  private void putNode(NodeState node) {
    stallThresholds = null;
    NodeState previous = nodes.put(node.identity().id(), node);
    if (previous != null && previous.hasMembership()) {
      ring.removeMember(previous.identity());
      workerCount -= previous.identity().role() == NodeIdentity.Role.WORKER ? 1 : 0;
    }
    if (node.hasMembership()) {
      ring.addMember(node.identity());
      workerCount += node.identity().role() == NodeIdentity.Role.WORKER ? 1 : 0;
    }
  }
}
