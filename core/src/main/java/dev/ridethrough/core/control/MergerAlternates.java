package dev.ridethrough.core.control;

import dev.ridethrough.core.node.NodeIdentity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The workers that duplicate a merger. The first is its standby, and the others are the primary's
 * nearest successors on the {@link WatchRing}, so all inputs derive the same ones without a record.
 */
public final class MergerAlternates {
  private static final int ALTERNATE_COUNT = 2;

  private final ClusterState state;
  private final Map<NodeIdentity, List<NodeIdentity>> alternatesByPrimary = new HashMap<>();
  private long membershipVersion;

  public MergerAlternates(ClusterState state) {
    this.state = state;
  }

  /** Returns the merger's standby first, and no worker if the merger has no primary. */
  public List<NodeIdentity> listAlternates(JobState job, MergerId merger) {
    Assignment assignment = job.getMergerAssignment(merger);
    NodeIdentity standby = assignment.standby();
    List<NodeIdentity> successors =
        assignment.primary() == null ? List.of() : listAlternates(assignment.primary());
    if (standby == null) {
      return successors;
    }
    for (NodeIdentity successor : successors) {
      if (!successor.rack().equals(standby.rack())) {
        return List.of(standby, successor);
      }
    }
    return List.of(standby);
  }

  /** Returns the primary of {@code merger} and then its alternates, or nothing if it has none. */
  public List<NodeIdentity> listCandidates(JobState job, MergerId merger) {
    List<NodeIdentity> workers = new ArrayList<>();
    if (job.getMergerAssignment(merger).primary() instanceof NodeIdentity primary) {
      workers.add(primary);
      workers.addAll(listAlternates(job, merger));
    }
    return workers;
  }

  /** Returns workers of distinct other racks by preference, or any one worker if none exists. */
  private List<NodeIdentity> listAlternates(NodeIdentity primary) {
    if (membershipVersion != state.getMembershipVersion()) {
      membershipVersion = state.getMembershipVersion();
      alternatesByPrimary.clear();
    }
    return alternatesByPrimary.computeIfAbsent(primary, this::selectAlternates);
  }

  private List<NodeIdentity> selectAlternates(NodeIdentity primary) {
    WatchRing ring = state.getMembership().getRing();
    List<NodeIdentity> members = ring.listMembers();
    int position = ring.findPosition(primary);
    List<NodeIdentity> alternates = new ArrayList<>();
    List<NodeIdentity> fallback = List.of();
    for (int offset = 0; offset < members.size() && alternates.size() < ALTERNATE_COUNT; offset++) {
      NodeIdentity node = members.get((position + offset) % members.size());
      if (node.role() != NodeIdentity.Role.WORKER || node.equals(primary)) {
        continue;
      }
      if (node.rack().equals(primary.rack())) {
        fallback = fallback.isEmpty() ? List.of(node) : fallback;
      } else if (alternates.stream().noneMatch(other -> other.rack().equals(node.rack()))) {
        alternates.add(node);
      }
    }
    return alternates.isEmpty() ? fallback : List.copyOf(alternates);
  }
}
