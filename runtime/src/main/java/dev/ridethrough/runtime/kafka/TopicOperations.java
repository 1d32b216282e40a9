package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Log.OffsetRange;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ReplicaInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Blocking, repeatable operations on whole topics. */
final class TopicOperations {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopicOperations.class);

  /** A name that is only ever validated, to learn the brokers' default replication factor. */
  private static final String PROBE_TOPIC = "ridethrough.probe";

  private final Admin admin;

  TopicOperations(Admin admin) {
    this.admin = admin;
  }

  /**
   * Fails, with a transient error, while the control topic is missing and would get fewer replicas
   * than {@code expectedBrokerCount} allows, unless gateways may add replicas later.
   */
  void requireBrokers(int expectedBrokerCount) throws ExecutionException, InterruptedException {
    int requiredCount = Math.min(ReplicaPlanner.REPLICA_COUNT, expectedBrokerCount);
    int brokerCount = countBrokers();
    if (brokerCount < requiredCount
        && !admin.listTopics().names().get().contains(Topics.CONTROL.topic())
        && !mayAddReplicas()) {
      throw new ExecutionException(
          new InvalidReplicationFactorException(
              "waiting for %d of the bootstrap servers, as Kafka has brokerCount=%d, and replicas cannot be added without Alter on the cluster"
                  .formatted(requiredCount, brokerCount)));
    }
  }

  /** Counts the registered brokers, so that a failure does not shrink a new job or its topics. */
  int countBrokers() throws ExecutionException, InterruptedException {
    try {
      var options = new DescribeClusterOptions().includeFencedBrokers(true);
      return admin.describeCluster(options).nodes().get().size();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UnsupportedVersionException) {
        // Before Kafka 4.0, only live brokers are listed.
        return admin.describeCluster().nodes().get().size();
      }
      throw e;
    }
  }

  int createTopics(List<TopicSpec> topics, AtomicInteger createdCount)
      throws ExecutionException, InterruptedException {
    Set<String> existingNames = admin.listTopics().names().get();
    List<TopicSpec> missingTopics =
        topics.stream().filter(topic -> !existingNames.contains(topic.name())).toList();

    if (!missingTopics.isEmpty()) {
      if (!existingNames.contains(Topics.CONTROL.topic())
          && existingNames.stream().anyMatch(name -> Topics.findJobId(name).isPresent())) {
        LOGGER.error(
            "Kafka has the topics of jobs, but not topic={}, so those jobs are lost; submit them"
                + " again",
            Topics.CONTROL.topic());
      }
      int replicationFactor = chooseReplicationFactor(existingNames);
      List<NewTopic> newTopics =
          missingTopics.stream()
              .map(topic -> TopicSettings.createNewTopic(topic, replicationFactor))
              .toList();
      createdCount.addAndGet(
          countSuccesses(
              admin.createTopics(newTopics).values().values(), TopicExistsException.class));
    }
    Map<TopicPartition, OffsetSpec> partitions = new HashMap<>();
    for (TopicSpec topic : topics) {
      checkTopic(topic);
      for (int index = 0; index < topic.partitionCount(); index++) {
        partitions.put(new TopicPartition(topic.name(), index), OffsetSpec.latest());
      }
    }
    // A leader answers this only once it has opened its log.
    admin.listOffsets(partitions).all().get();
    return createdCount.get();
  }

  int deleteTopics(List<String> names) throws ExecutionException, InterruptedException {
    return countSuccesses(
        admin.deleteTopics(names).topicNameValues().values(),
        UnknownTopicOrPartitionException.class);
  }

  /**
   * Sums the untrimmed bytes of the leaders' replicas, so that no request goes to a failed broker.
   */
  long measureTopic(String name, TrimmedBytesEstimator estimator, BatchBoundaryFinder batches)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, Integer> leaderIds = new HashMap<>();
    for (TopicPartitionInfo partition : describeTopic(name).partitions()) {
      TopicPartition topicPartition = new TopicPartition(name, partition.partition());
      if (partition.leader() == null || partition.leader().isEmpty()) {
        throw new ExecutionException(
            new LeaderNotAvailableException(topicPartition + " has no leader"));
      }
      leaderIds.put(topicPartition, partition.leader().id());
    }
    Set<Integer> brokerIds = leaderIds.values().stream().collect(Collectors.toSet());
    Map<TopicPartition, Long> startOffsets = listOffsets(leaderIds.keySet(), OffsetSpec.earliest());
    Map<TopicPartition, Long> endOffsets = listOffsets(leaderIds.keySet(), OffsetSpec.latest());
    long totalBytes = 0;
    for (var broker : admin.describeLogDirs(brokerIds).allDescriptions().get().entrySet()) {
      for (LogDirDescription directory : broker.getValue().values()) {
        for (Map.Entry<TopicPartition, ReplicaInfo> replica : directory.replicaInfos().entrySet()) {
          if (broker.getKey().equals(leaderIds.get(replica.getKey()))) {
            long fileBytes = replica.getValue().size();
            var offsets =
                new OffsetRange(
                    startOffsets.getOrDefault(replica.getKey(), 0L),
                    endOffsets.getOrDefault(replica.getKey(), 0L));
            totalBytes +=
                fileBytes
                    - estimator.estimateTrimmedBytes(
                        replica.getKey(),
                        fileBytes,
                        offsets,
                        offset -> batches.measureRecordBytes(admin, replica.getKey(), offset));
          }
        }
      }
    }
    return totalBytes;
  }

  long measureUsableBytes() throws ExecutionException, InterruptedException {
    List<Integer> brokerIds = admin.describeCluster().nodes().get().stream().map(Node::id).toList();
    return admin.describeLogDirs(brokerIds).allDescriptions().get().values().stream()
        .flatMap(directories -> directories.values().stream())
        .flatMapToLong(directory -> directory.usableBytes().stream())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Makes a topic that was created with one replica require two for an append, once all its
   * partitions have two in sync. Returns whether they have.
   */
  boolean raiseMinInSyncReplicas(TopicDescription topic)
      throws ExecutionException, InterruptedException {
    if (topic.partitions().stream()
        .anyMatch(partition -> partition.isr().size() < TopicSettings.MIN_COPY_COUNT)) {
      return false;
    }
    if (TopicSettings.acceptsSingleCopy(describeSettings(topic.name()))) {
      ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
      admin
          .incrementalAlterConfigs(Map.of(resource, List.of(TopicSettings.createMinInSyncChange())))
          .all()
          .get();
    }
    return true;
  }

  /** The brokers' default may be 1, and before Kafka 4.0 their count omits the stopped ones. */
  private int chooseReplicationFactor(Set<String> existingNames)
      throws ExecutionException, InterruptedException {
    int brokerCount = countBrokers();
    if (existingNames.contains(Topics.CONTROL.topic())) {
      int replicaCount =
          describeTopic(Topics.CONTROL.topic()).partitions().getFirst().replicas().size();
      if (replicaCount == 1 && brokerCount > 1 && !mayAddReplicas()) {
        throw new ConfigurationException(
            "topic %s has 1 replica on %d brokers, so one lost disk would delete all jobs; grant Alter on the Kafka cluster, or add replicas with kafka-reassign-partitions.sh"
                .formatted(Topics.CONTROL.topic(), brokerCount));
      }
      brokerCount = Math.max(brokerCount, replicaCount);
    }
    NewTopic probe = new NewTopic(PROBE_TOPIC, Optional.of(1), Optional.empty());
    int defaultFactor =
        admin
            .createTopics(List.of(probe), new CreateTopicsOptions().validateOnly(true))
            .replicationFactor(PROBE_TOPIC)
            .get();
    return Math.max(defaultFactor, Math.min(ReplicaPlanner.REPLICA_COUNT, brokerCount));
  }

  private boolean mayAddReplicas() throws ExecutionException, InterruptedException {
    Set<AclOperation> operations =
        admin
            .describeCluster(new DescribeClusterOptions().includeAuthorizedOperations(true))
            .authorizedOperations()
            .get();
    return operations != null && operations.contains(AclOperation.ALTER);
  }

  private void checkTopic(TopicSpec topic) throws ExecutionException, InterruptedException {
    List<TopicPartitionInfo> partitions = describeTopic(topic.name()).partitions();
    if (partitions.size() < topic.partitionCount()) {
      throw new ConfigurationException(
          "topic %s has %d partitions, but requires %d"
              .formatted(topic.name(), partitions.size(), topic.partitionCount()));
    }
    Config settings = describeSettings(topic.name());
    TopicSettings.checkSettings(topic, settings);
    if (partitions.getFirst().replicas().size() > 1
        && TopicSettings.acceptsSingleCopy(settings)
        && !isAddingReplicas(topic.name())
        && !raiseMinInSyncReplicas(describeTopic(topic.name()))) {
      throw TopicSettings.createMinInSyncMismatch(topic, settings);
    }
  }

  private Map<TopicPartition, Long> listOffsets(Set<TopicPartition> partitions, OffsetSpec spec)
      throws ExecutionException, InterruptedException {
    return admin
        .listOffsets(partitions.stream().collect(Collectors.toMap(each -> each, _ -> spec)))
        .all()
        .get()
        .entrySet()
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
  }

  private boolean isAddingReplicas(String name) throws ExecutionException, InterruptedException {
    return admin.listPartitionReassignments().reassignments().get().keySet().stream()
        .anyMatch(partition -> partition.topic().equals(name));
  }

  private Config describeSettings(String name) throws ExecutionException, InterruptedException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
    return admin.describeConfigs(List.of(resource)).all().get().values().iterator().next();
  }

  private TopicDescription describeTopic(String name)
      throws ExecutionException, InterruptedException {
    return admin.describeTopics(List.of(name)).allTopicNames().get().values().iterator().next();
  }

  private static int countSuccesses(
      Collection<KafkaFuture<Void>> outcomes, Class<? extends Exception> ignoredFailure)
      throws ExecutionException, InterruptedException {
    int successCount = 0;
    for (KafkaFuture<Void> outcome : outcomes) {
      try {
        outcome.get();
        successCount++;
      } catch (ExecutionException e) {
        if (!ignoredFailure.isInstance(e.getCause())) {
          throw e;
        }
      }
    }
    return successCount;
  }
}
