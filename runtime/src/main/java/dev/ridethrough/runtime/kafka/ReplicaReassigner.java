package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Clock;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps appends flowing past a Kafka broker that is slow but stays in sync, for which every append
 * would wait. It removes that broker's replicas of our topics, and adds third replicas again once a
 * broker has stayed healthy. A partition that stalls on healthy brokers gets another leader. Every
 * gateway runs one, and Kafka holds all the state. See {@code journal/slow-kafka-broker.md}.
 */
final class ReplicaReassigner implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaReassigner.class);
  private static final long STEP_MILLIS = 100;
  private static final long SLOW_APPEND_MILLIS = 300;
  private static final long STALLED_APPEND_MILLIS = 2_500;
  private static final long URGENT_PERIOD_MILLIS = 3_000;
  private static final long URGENT_INTERVAL_MILLIS = 500;
  private static final long IDLE_INTERVAL_MILLIS = 5_000;
  private static final long LEADER_CHANGE_INTERVAL_MILLIS = 30_000;
  private static final long UNAUTHORIZED_PAUSE_MILLIS = 600_000;

  /** A broker gets replicas after this long in health. A link that only load slows doubles it. */
  private static final long MIN_HOLD_MILLIS = 5_000;

  private static final long MAX_HOLD_MILLIS = 160_000;

  /** A removal this soon after the replicas were complete shows that the addition was premature. */
  private static final long RELAPSE_MILLIS = 10_000;

  private record SampledAppend(TopicPartition partition, long startMillis, Future<?> outcome) {}

  private record Layout(List<Node> brokers, Map<TopicPartition, TopicPartitionInfo> partitions) {}

  private final Clock clock;
  private final RetryingAdmin admin;
  private final Thread thread;
  private final Map<Integer, Long> healthySinceMillis = new HashMap<>();
  private final Map<TopicPartition, Long> leaderChangeMillisByPartition = new HashMap<>();
  private volatile @Nullable SampledAppend sample;
  private long slowAppendMillis = Long.MIN_VALUE;

  private long incompleteMillis = Long.MIN_VALUE;
  private long holdMillis = MIN_HOLD_MILLIS;
  private boolean lacksReplicas;

  ReplicaReassigner(KafkaClientSettings settings, RetryingAdmin admin, Clock clock) {
    this.admin = admin;
    this.clock = clock;
    thread =
        Thread.ofPlatform()
            .name("replica-reassigner")
            .daemon()
            .start(() -> runUntilClosed(settings));
  }

  /** Watches the append, unless an earlier one is still in flight. Call it from one thread. */
  void sampleAppend(TopicPartition partition, Future<?> outcome) {
    SampledAppend current = sample;
    if (current == null || current.outcome().isDone()) {
      sample = new SampledAppend(partition, clock.getMonotonicMillis(), outcome);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void runUntilClosed(KafkaClientSettings settings) {
    try {
      while (true) {
        try (BrokerProber prober = new BrokerProber(settings, clock)) {
          runChecks(prober);
        } catch (KafkaException cause) {
          LOGGER.warn("Cannot probe Kafka's brokers: {}", KafkaErrors.describeCauses(cause));
          Thread.sleep(IDLE_INTERVAL_MILLIS);
        }
      }
    } catch (InterruptedException _) {
      // The log is closed.
    }
  }

  private void runChecks(BrokerProber prober) throws InterruptedException {
    long checkMillis = Long.MIN_VALUE;
    while (true) {
      Thread.sleep(STEP_MILLIS);
      long nowMillis = clock.getMonotonicMillis();
      if (findAppendOlderThan(SLOW_APPEND_MILLIS) != null) {
        slowAppendMillis = nowMillis;
      }
      boolean isUrgent = lacksReplicas || hasSlowAppends();
      prober.setUrgent(isUrgent);
      if (nowMillis >= checkMillis + (isUrgent ? URGENT_INTERVAL_MILLIS : IDLE_INTERVAL_MILLIS)) {
        checkMillis = nowMillis;
        try {
          checkReplicas(admin.submitCall(ReplicaReassigner::describeLayout).get(), prober);
        } catch (ExecutionException failure) {
          if (failure.getCause() instanceof AuthorizationException) {
            LOGGER.warn(
                "Cannot reassign replicas without Alter on the Kafka cluster: {}",
                KafkaErrors.describeCauses(failure));
            prober.setUrgent(false);
            Thread.sleep(UNAUTHORIZED_PAUSE_MILLIS);
          }
        }
      }
    }
  }

  private boolean hasSlowAppends() {
    return slowAppendMillis >= clock.getMonotonicMillis() - URGENT_PERIOD_MILLIS;
  }

  private @Nullable SampledAppend findAppendOlderThan(long ageMillis) {
    SampledAppend current = sample;
    return current != null
            && !current.outcome().isDone()
            && clock.getMonotonicMillis() - current.startMillis() >= ageMillis
        ? current
        : null;
  }

  private void checkReplicas(Layout layout, BrokerProber prober)
      throws ExecutionException, InterruptedException {
    long nowMillis = clock.getMonotonicMillis();
    Predicate<Node> isHealthy = broker -> prober.getHistory(broker).isHealthy(nowMillis);
    updateHold(layout, isHealthy, nowMillis);
    if (hasSlowAppends()) {
      Predicate<Node> isSlow = broker -> prober.getHistory(broker).isSlow(nowMillis);
      reassignPartitions(
          "a broker is slow",
          layout.partitions(),
          partition -> ReplicaPlanner.planRemoval(partition, isSlow, isHealthy));
    }
    List<Node> provenBrokers =
        layout.brokers().stream()
            .filter(
                broker ->
                    nowMillis - healthySinceMillis.getOrDefault(broker.id(), nowMillis)
                        >= holdMillis)
            .toList();
    // With one replica in sync no append succeeds, so then even a slow broker helps.
    reassignPartitions(
        "a third replica is missing",
        layout.partitions(),
        partition ->
            ReplicaPlanner.planAddition(
                partition, ReplicaPlanner.isInSync(partition) ? provenBrokers : layout.brokers()));
    SampledAppend stalled = findAppendOlderThan(STALLED_APPEND_MILLIS);
    leaderChangeMillisByPartition
        .values()
        .removeIf(timeMillis -> timeMillis + LEADER_CHANGE_INTERVAL_MILLIS <= nowMillis);
    if (stalled != null && !leaderChangeMillisByPartition.containsKey(stalled.partition())) {
      changeLeader(stalled.partition(), layout, isHealthy);
    }
  }

  /** Counts a broker's health only from the removal on, whichever gateway made it. */
  private void updateHold(Layout layout, Predicate<Node> isHealthy, long nowMillis) {
    boolean lackedReplicas = lacksReplicas;
    lacksReplicas =
        layout.brokers().size() > 2
            && layout.partitions().values().stream().anyMatch(ReplicaPlanner::lacksReplica);
    if (lacksReplicas && !lackedReplicas) {
      holdMillis =
          incompleteMillis >= nowMillis - RELAPSE_MILLIS
              ? Math.min(2 * holdMillis, MAX_HOLD_MILLIS)
              : MIN_HOLD_MILLIS;
      healthySinceMillis.clear();
    }
    if (lacksReplicas
        || !layout.partitions().values().stream().allMatch(ReplicaPlanner::isInSync)) {
      incompleteMillis = nowMillis;
    }
    List<Integer> healthyIds = layout.brokers().stream().filter(isHealthy).map(Node::id).toList();
    healthySinceMillis.keySet().retainAll(healthyIds);
    healthyIds.forEach(id -> healthySinceMillis.putIfAbsent(id, nowMillis));
  }

  /**
   * Followers stop fetching from a leader that sends them a corrupt batch, until the leader
   * changes.
   */
  private void changeLeader(TopicPartition partition, Layout layout, Predicate<Node> isHealthy)
      throws ExecutionException, InterruptedException {
    TopicPartitionInfo info = layout.partitions().get(partition);
    if (info != null
        && reassignPartitions(
            "appends have stalled",
            Map.of(partition, info),
            _ -> ReplicaPlanner.planLeaderChange(info, isHealthy))) {
      leaderChangeMillisByPartition.put(partition, clock.getMonotonicMillis());
      admin
          .submitCall(
              client ->
                  client.electLeaders(ElectionType.PREFERRED, Set.of(partition)).partitions().get())
          .get();
    }
  }

  /** Returns whether {@code planner} changed any partition. */
  private boolean reassignPartitions(
      String reason,
      Map<TopicPartition, TopicPartitionInfo> partitions,
      Function<TopicPartitionInfo, List<Node>> planner)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, Optional<NewPartitionReassignment>> changes = new HashMap<>();
    Set<List<Integer>> replicaLists = new HashSet<>();
    partitions.forEach(
        (partition, info) -> {
          List<Integer> ids = planner.apply(info).stream().map(Node::id).toList();
          if (!ids.isEmpty()) {
            changes.put(partition, Optional.of(new NewPartitionReassignment(ids)));
            replicaLists.add(ids);
          }
        });
    if (!changes.isEmpty()) {
      LOGGER.warn(
          "Reassigning {} partitions to the brokers {}, because {}",
          changes.size(),
          replicaLists,
          reason);
      admin
          .submitCall(
              client ->
                  client.alterPartitionReassignments(changes).all().thenApply(_ -> changes).get())
          .get();
    }
    return !changes.isEmpty();
  }

  private static Layout describeLayout(Admin client)
      throws ExecutionException, InterruptedException {
    KafkaFuture<Collection<Node>> brokers = client.describeCluster().nodes();
    List<String> names =
        client.listTopics().names().get().stream()
            .filter(
                name -> name.equals(Topics.CONTROL.topic()) || Topics.findJobId(name).isPresent())
            .toList();
    Map<TopicPartition, TopicPartitionInfo> partitions = new HashMap<>();
    for (TopicDescription topic : client.describeTopics(names).allTopicNames().get().values()) {
      topic
          .partitions()
          .forEach(
              info -> partitions.put(new TopicPartition(topic.name(), info.partition()), info));
    }
    return new Layout(
        brokers.get().stream().sorted(Comparator.comparingInt(Node::id)).toList(), partitions);
  }
}
