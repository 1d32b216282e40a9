package dev.ridethrough.runtime.kafka;

import static dev.ridethrough.runtime.kafka.ReplicaPlanner.planAddition;
import static dev.ridethrough.runtime.kafka.ReplicaPlanner.planLeaderChange;
import static dev.ridethrough.runtime.kafka.ReplicaPlanner.planRemoval;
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
  void removesSlowReplicaOnlyIfTwoHealthyOnesAreInSync() {
    assertThat(planRemoval(createPartition(ALL, ALL), FIRST::equals, _ -> true))
        .containsExactly(SECOND, THIRD);
    assertThat(planRemoval(createPartition(ALL, ALL), FIRST::equals, SECOND::equals)).isEmpty();
    assertThat(planRemoval(createPartition(ALL, ALL), Predicate.not(FIRST::equals), _ -> true))
        .isEmpty();
    assertThat(planRemoval(createPartition(ALL, List.of(FIRST, SECOND)), FIRST::equals, _ -> true))
        .isEmpty();
  }

  @Test
  void keepsSlowReplicaIfOthersShareRack() {
    List<Node> replicas = List.of(FIRST, FIRST_NEIGHBOR, THIRD);

    assertThat(planRemoval(createPartition(replicas, replicas), THIRD::equals, _ -> true))
        .isEmpty();
  }

  @Test
  void addsReplicaOnlyInThirdRack() {
    List<Node> replicas = List.of(FIRST, SECOND);
    TopicPartitionInfo partition = createPartition(replicas, replicas);

    assertThat(planAddition(partition, List.of(FIRST, SECOND, FIRST_NEIGHBOR))).isEmpty();
    assertThat(planAddition(partition, List.of(FIRST_NEIGHBOR, THIRD))).isEqualTo(ALL);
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
