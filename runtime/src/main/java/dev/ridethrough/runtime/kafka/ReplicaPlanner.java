package dev.ridethrough.runtime.kafka;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;

/** Computes new replica lists for partitions of the log. An empty list means no change. */
final class ReplicaPlanner {
  static final int REPLICA_COUNT = 3;

  private ReplicaPlanner() {}

  static boolean isInSync(TopicPartitionInfo partition) {
    return partition.isr().size() == partition.replicas().size();
  }

  /**
   * Replaces the only slow replica by one of {@code candidates}, without lowering the rack count.
   * Kafka deletes the slow replica only after the new one is in sync.
   */
  static List<Node> planReplacement(
      TopicPartitionInfo partition, Predicate<Node> isSlow, List<Node> candidates) {
    List<Node> replicas = partition.replicas();
    List<Node> remaining = replicas.stream().filter(isSlow.negate()).toList();
    if (!isInSync(partition)
        || remaining.size() != replicas.size() - 1
        || !candidates.containsAll(remaining)) {
      return List.of();
    }
    List<Node> planned = addReplicas(partition.partition(), remaining, candidates, replicas.size());
    return planned.size() == replicas.size() && countRacks(planned) >= countRacks(replicas)
        ? planned
        : List.of();
  }

  /** Raises the replica count to {@link #REPLICA_COUNT}, as far as {@code candidates} allow. */
  static List<Node> planAddition(TopicPartitionInfo partition, List<Node> candidates) {
    List<Node> planned =
        addReplicas(partition.partition(), partition.replicas(), candidates, REPLICA_COUNT);
    return planned.size() > partition.replicas().size() ? planned : List.of();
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

  /** Prefers candidates in unused racks, and spreads the preferred leaders. */
  private static List<Node> addReplicas(
      int partitionIndex, List<Node> replicas, List<Node> candidates, int targetCount) {
    List<Node> planned = new ArrayList<>(replicas);
    List<Node> unused = new ArrayList<>(candidates);
    replicas.forEach(replica -> unused.removeIf(candidate -> candidate.id() == replica.id()));
    Collections.rotate(unused, partitionIndex);
    while (planned.size() < targetCount && !unused.isEmpty()) {
      Node next =
          unused.stream()
              .filter(
                  candidate ->
                      planned.stream()
                          .noneMatch(replica -> Objects.equals(replica.rack(), candidate.rack())))
              .findFirst()
              .orElse(unused.getFirst());
      unused.remove(next);
      planned.add(next);
    }
    planned.sort(Comparator.comparingInt(Node::id));
    Collections.rotate(planned, partitionIndex);
    return planned;
  }

  private static long countRacks(List<Node> replicas) {
    return replicas.stream().map(Node::rack).distinct().count();
  }
}
