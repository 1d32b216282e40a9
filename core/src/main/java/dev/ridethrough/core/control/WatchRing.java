package dev.ridethrough.core.control;

import dev.ridethrough.core.node.NodeIdentity;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The members in the order of a hash of their ID. A member's watchers are among its nearest
 * successors, so a join or failure changes few watches, and no node watches more than a constant
 * number of others, however uneven the racks are.
 */
final class WatchRing {
  static final int WATCHER_COUNT = 3;
  static final int MAX_WATCH_DISTANCE = 16;

  private static final Comparator<NodeIdentity> ORDER =
      Comparator.<NodeIdentity>comparingInt(node -> HashCommon.murmurHash3(node.id().hashCode()))
          .thenComparing(NodeIdentity::id);

  private final List<NodeIdentity> members = new ArrayList<>();

  List<NodeIdentity> listMembers() {
    return Collections.unmodifiableList(members);
  }

  void addMember(NodeIdentity node) {
    members.add(findPosition(node), node);
  }

  void removeMember(NodeIdentity node) {
    members.remove(findPosition(node));
  }

  /** Returns the index of {@code node}, or the index at which it would be inserted. */
  int findPosition(NodeIdentity node) {
    int index = Collections.binarySearch(members, node, ORDER);
    return index >= 0 ? index : -index - 1;
  }

  /** Returns the watchers: from distinct other racks, else from other racks, else from any. */
  List<NodeIdentity> listWatchers(NodeIdentity target) {
    List<NodeIdentity> candidates = listNeighbors(target, 1);
    List<NodeIdentity> watchers = new ArrayList<>();
    Predicate<NodeIdentity> isInOtherRack = node -> !node.rack().equals(target.rack());
    Predicate<NodeIdentity> isInNewRack =
        node -> watchers.stream().noneMatch(watcher -> watcher.rack().equals(node.rack()));
    addWatchers(watchers, candidates, isInOtherRack.and(isInNewRack));
    addWatchers(watchers, candidates, isInOtherRack);
    addWatchers(watchers, candidates, _ -> true);
    return watchers;
  }

  List<NodeIdentity> listTargets(NodeIdentity watcher) {
    return listNeighbors(watcher, -1).stream()
        .filter(target -> listWatchers(target).contains(watcher))
        .toList();
  }

  private static void addWatchers(
      List<NodeIdentity> watchers, List<NodeIdentity> candidates, Predicate<NodeIdentity> filter) {
    for (int index = 0; index < candidates.size() && watchers.size() < WATCHER_COUNT; index++) {
      NodeIdentity candidate = candidates.get(index);
      if (filter.test(candidate) && !watchers.contains(candidate)) {
        watchers.add(candidate);
      }
    }
  }

  private List<NodeIdentity> listNeighbors(NodeIdentity node, int direction) {
    List<NodeIdentity> neighbors = new ArrayList<>();
    int position = findPosition(node);
    for (int distance = 1; distance <= Math.min(MAX_WATCH_DISTANCE, members.size()); distance++) {
      NodeIdentity neighbor =
          members.get(Math.floorMod(position + direction * distance, members.size()));
      if (!neighbor.id().equals(node.id())) {
        neighbors.add(neighbor);
      }
    }
    return neighbors;
  }
}
