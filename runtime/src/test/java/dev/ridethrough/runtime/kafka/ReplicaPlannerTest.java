package dev.ridethrough.runtime.kafka;

import static dev.ridethrough.runtime.kafka.ReplicaPlanner.planAddition;
import static dev.ridethrough.runtime.kafka.ReplicaPlanner.planLeaderChange;
import static dev.ridethrough.runtime.kafka.ReplicaPlanner.planReplacement;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;

class ReplicaPlannerTest {
  private static final Node FIRST = createBroker(0, "a");
  private static final Node SECOND = createBroker(1, "b");
  private static final Node THIRD = createBroker(2, "c");
  private static final Node FIRST_NEIGHBOR = createBroker(3, "a");
  private static final List<Node> ALL = List.of(FIRST, SECOND, THIRD);

  @Test
  void keepsSlowReplicaWithoutASpareBroker() {
    assertThat(planReplacement(createPartition(ALL, ALL), FIRST::equals, List.of(SECOND, THIRD)))
        .isEmpty();
  }

  @Test
  void replacesSlowReplicaOnlyIfTheOthersAreHealthyAndInSync() {
    List<Node> healthy = List.of(SECOND, THIRD, FIRST_NEIGHBOR);
    assertThat(planReplacement(createPartition(ALL, ALL), FIRST::equals, healthy))
        .isEqualTo(healthy);
    assertThat(
            planReplacement(
                createPartition(ALL, ALL), FIRST::equals, List.of(SECOND, FIRST_NEIGHBOR)))
        .isEmpty();
    assertThat(planReplacement(createPartition(ALL, ALL), Predicate.not(FIRST::equals), healthy))
        .isEmpty();
    assertThat(
            planReplacement(createPartition(ALL, List.of(FIRST, SECOND)), FIRST::equals, healthy))
        .isEmpty();
  }

  @Test
  void keepsSlowReplicaIfTheSpareBrokerSharesARack() {
    List<Node> healthy = List.of(FIRST, SECOND, FIRST_NEIGHBOR);
    assertThat(planReplacement(createPartition(ALL, ALL), THIRD::equals, healthy)).isEmpty();
  }

  @Test
  void addsReplicasUpToThreeAndPrefersUnusedRacks() {
    TopicPartitionInfo partition = createPartition(List.of(FIRST), List.of(FIRST));
    assertThat(planAddition(partition, List.of(FIRST))).isEmpty();
    assertThat(planAddition(partition, List.of(FIRST, SECOND))).containsExactly(FIRST, SECOND);
    assertThat(planAddition(partition, List.of(FIRST_NEIGHBOR, SECOND, THIRD))).isEqualTo(ALL);
    assertThat(planAddition(partition, List.of(FIRST, SECOND, FIRST_NEIGHBOR)))
        .containsExactly(FIRST, SECOND, FIRST_NEIGHBOR);
    assertThat(planAddition(createPartition(ALL, ALL), List.of(createBroker(4, "d")))).isEmpty();
  }

  @Test
  void changesLeaderOnlyAmongHealthyReplicas() {
    assertThat(planLeaderChange(createPartition(ALL, ALL), _ -> true))
        .containsExactly(SECOND, THIRD, FIRST);
    assertThat(planLeaderChange(createPartition(ALL, ALL), FIRST::equals)).isEmpty();
  }

  @Test
  void treatsRepeatedDelaysAsSlowButNotOnePauseOrDistance() {
    ProbeHistory distant = new ProbeHistory();
    for (long timeMillis = 0; timeMillis < 3_000; timeMillis += 150) {
      distant.recordAnswer(timeMillis, timeMillis + 150);
    }
    assertThat(distant.isHealthy(3_000)).isTrue();

    distant.recordAnswer(3_000, 6_000);
    assertThat(distant.isSlow(6_000)).isFalse();
    assertThat(distant.isHealthy(6_000)).isFalse();

    distant.recordAnswer(6_000, 7_200);
    assertThat(distant.isSlow(7_200)).isTrue();
    assertThat(distant.isSlow(14_000)).isFalse();
  }

  private static Node createBroker(int id, String rack) {
    return new Node(id, "broker.invalid", 1, rack);
  }

  private static TopicPartitionInfo createPartition(
      List<Node> replicas, List<Node> inSyncReplicas) {
    return new TopicPartitionInfo(0, replicas.getFirst(), replicas, inSyncReplicas);
  }
}
