package dev.ridethrough.runtime.kafka;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;

/** Computes new replica lists for partitions of the log. An empty list means no change. */
final class ReplicaPlanner {
  private static final int REPLICA_COUNT = 3;

  private ReplicaPlanner() {}

  static boolean lacksReplica(TopicPartitionInfo partition) {
    return partition.replicas().size() == REPLICA_COUNT - 1;
  }

  static boolean isInSync(TopicPartitionInfo partition) {
    return partition.isr().size() == partition.replicas().size();
  }

  /** Drops a slow replica, if two healthy ones in two other racks hold every record. */
  static List<Node> planRemoval(
      TopicPartitionInfo partition, Predicate<Node> isSlow, Predicate<Node> isHealthy) {
    List<Node> replicas = partition.replicas();
    List<Node> remaining = replicas.stream().filter(isSlow.negate()).toList();
    return replicas.size() == REPLICA_COUNT
            && isInSync(partition)
            && hasDistinctRacks(replicas)
            && remaining.size() == REPLICA_COUNT - 1
            && remaining.stream().allMatch(isHealthy)
        ? remaining
        : List.of();
  }

  /** Adds one of {@code candidates} in a third rack, and spreads the preferred leaders. */
  static List<Node> planAddition(TopicPartitionInfo partition, List<Node> candidates) {
    if (!lacksReplica(partition)) {
      return List.of();
    }
    List<List<Node>> choices =
        candidates.stream()
            .filter(
                candidate ->
                    partition.replicas().stream()
                        .noneMatch(replica -> replica.id() == candidate.id()))
            .map(
                candidate ->
                    Stream.concat(partition.replicas().stream(), Stream.of(candidate)).toList())
            .filter(ReplicaPlanner::hasDistinctRacks)
            .toList();
    if (choices.isEmpty()) {
      return List.of();
    }
    List<Node> replicas = new ArrayList<>(choices.get(partition.partition() % choices.size()));
    replicas.sort(Comparator.comparingInt(Node::id));
    Collections.rotate(replicas, partition.partition());
    return replicas;
  }

  /** Makes the leader's successor the preferred leader, if all replicas are healthy and in sync. */
  static List<Node> planLeaderChange(TopicPartitionInfo partition, Predicate<Node> isHealthy) {
    List<Node> replicas = new ArrayList<>(partition.replicas());
    if (replicas.size() < 2 || !isInSync(partition) || !replicas.stream().allMatch(isHealthy)) {
      return List.of();
    }
    Collections.rotate(replicas, -1 - replicas.indexOf(partition.leader()));
    return replicas;
  }

  private static boolean hasDistinctRacks(List<Node> replicas) {
    List<String> racks = replicas.stream().filter(Node::hasRack).map(Node::rack).toList();
    return Set.copyOf(racks).size() == racks.size();
  }
}
