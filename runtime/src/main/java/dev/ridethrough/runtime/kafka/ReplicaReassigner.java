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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
 * Restores the replica count of our topics that were created while brokers were missing. It also
 * moves the replicas of a broker that is slow but stays in sync, for which every append would wait,
 * to a healthy broker, and gives a partition that stalls on healthy brokers another leader. It
 * never lowers a replica count. Every gateway runs one, and Kafka holds all the state.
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

  /** A broker replaces a slow one after this long in health. */
  private static final long MIN_HEALTHY_MILLIS = 10_000;

  private record SampledAppend(TopicPartition partition, long startMillis, Future<?> outcome) {}

  private record Layout(
      List<Node> brokers,
      Collection<TopicDescription> topics,
      Map<TopicPartition, TopicPartitionInfo> partitions) {}

  private final Clock clock;
  private final RetryingAdmin admin;
  private final Thread thread;
  private final Map<Integer, Long> healthySinceMillis = new HashMap<>();
  private final Map<TopicPartition, Long> leaderChangeMillisByPartition = new HashMap<>();

  /** The topics whose {@code min.insync.replicas} is known to exceed 1. */
  private final Set<String> checkedTopicNames = new HashSet<>();

  private final AtomicReference<@Nullable TopicPartition> unreadablePartition =
      new AtomicReference<>();
  private final Map<TopicPartition, SampledAppend> samples = new ConcurrentHashMap<>();
  private long slowAppendMillis = Long.MIN_VALUE;

  ReplicaReassigner(KafkaClientSettings settings, RetryingAdmin admin, Clock clock) {
    this.admin = admin;
    this.clock = clock;
    thread =
        Thread.ofPlatform()
            .name("replica-reassigner")
            .daemon()
            .start(() -> runUntilClosed(settings));
  }

  /**
   * Watches the append, unless an earlier one to its partition is still in flight. Call it from one
   * thread.
   */
  void sampleAppend(TopicPartition partition, Future<?> outcome) {
    SampledAppend current = samples.get(partition);
    if (current == null || current.outcome().isDone()) {
      samples.put(partition, new SampledAppend(partition, clock.getMonotonicMillis(), outcome));
    }
  }

  void requestLeaderChange(TopicPartition partition) {
    unreadablePartition.set(partition);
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
      if (!findDelayedPartitions(SLOW_APPEND_MILLIS).isEmpty()) {
        slowAppendMillis = nowMillis;
      }
      boolean isUrgent = hasSlowAppends() || unreadablePartition.get() != null;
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

  private Set<TopicPartition> findDelayedPartitions(long ageMillis) {
    samples.values().removeIf(sample -> sample.outcome().isDone());
    return samples.values().stream()
        .filter(sample -> clock.getMonotonicMillis() - sample.startMillis() >= ageMillis)
        .map(SampledAppend::partition)
        .collect(Collectors.toSet());
  }

  private void checkReplicas(Layout layout, BrokerProber prober)
      throws ExecutionException, InterruptedException {
    long nowMillis = clock.getMonotonicMillis();
    Predicate<Node> isHealthy = broker -> prober.getHistory(broker).isHealthy(nowMillis);
    List<Node> provenBrokers = updateProvenBrokers(layout, isHealthy, nowMillis);
    raiseMinInSyncReplicas(layout);
    reassignPartitions(
        "they have fewer than %d replicas".formatted(ReplicaPlanner.REPLICA_COUNT),
        layout.partitions(),
        partition -> ReplicaPlanner.planAddition(partition, layout.brokers()));
    if (hasSlowAppends()) {
      Predicate<Node> isSlow = broker -> prober.getHistory(broker).isSlow(nowMillis);
      reassignPartitions(
          "a broker is slow",
          layout.partitions(),
          partition -> ReplicaPlanner.planReplacement(partition, isSlow, provenBrokers));
    }
    leaderChangeMillisByPartition
        .values()
        .removeIf(timeMillis -> timeMillis + LEADER_CHANGE_INTERVAL_MILLIS <= nowMillis);
    // One corrupt disk can stall several partitions, whose followers fall out of sync together.
    for (TopicPartition partition : findDelayedPartitions(STALLED_APPEND_MILLIS)) {
      changeLeader(partition, layout, isHealthy);
    }
    TopicPartition unreadable = unreadablePartition.getAndSet(null);
    if (unreadable != null) {
      // A slow broker explains a stalled append, but not an unreadable batch.
      changeLeader(unreadable, layout, layout.brokers()::contains);
    }
  }

  private void raiseMinInSyncReplicas(Layout layout)
      throws ExecutionException, InterruptedException {
    checkedTopicNames.retainAll(layout.topics().stream().map(TopicDescription::name).toList());
    for (TopicDescription topic : layout.topics()) {
      if (!checkedTopicNames.contains(topic.name())
          && admin
              .submitCall(client -> new TopicOperations(client).raiseMinInSyncReplicas(topic))
              .get()) {
        checkedTopicNames.add(topic.name());
      }
    }
  }

  /** Returns the brokers that have been healthy for {@link #MIN_HEALTHY_MILLIS}. */
  private List<Node> updateProvenBrokers(Layout layout, Predicate<Node> isHealthy, long nowMillis) {
    List<Integer> healthyIds = layout.brokers().stream().filter(isHealthy).map(Node::id).toList();
    healthySinceMillis.keySet().retainAll(healthyIds);
    healthyIds.forEach(id -> healthySinceMillis.putIfAbsent(id, nowMillis));
    return layout.brokers().stream()
        .filter(
            broker ->
                nowMillis - healthySinceMillis.getOrDefault(broker.id(), nowMillis)
                    >= MIN_HEALTHY_MILLIS)
        .toList();
  }

  /**
   * Followers stop fetching from a leader that sends them a corrupt batch, until the leader
   * changes.
   */
  private void changeLeader(TopicPartition partition, Layout layout, Predicate<Node> isHealthy)
      throws ExecutionException, InterruptedException {
    TopicPartitionInfo info = layout.partitions().get(partition);
    if (info != null
        && !leaderChangeMillisByPartition.containsKey(partition)
        && reassignPartitions(
            "appends or reads have stalled",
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
    Collection<TopicDescription> topics =
        client.describeTopics(names).allTopicNames().get().values();
    for (TopicDescription topic : topics) {
      topic
          .partitions()
          .forEach(
              info -> partitions.put(new TopicPartition(topic.name(), info.partition()), info));
    }
    return new Layout(
        brokers.get().stream().sorted(Comparator.comparingInt(Node::id)).toList(),
        topics,
        partitions);
  }
}
