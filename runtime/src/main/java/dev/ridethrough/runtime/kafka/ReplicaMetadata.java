package dev.ridethrough.runtime.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.internals.LogContext;

/** Kafka's metadata cache, for the topics that have a cursor. */
final class ReplicaMetadata extends Metadata {
  private Set<String> topics = Set.of();

  ReplicaMetadata(ConsumerConfig config) {
    super(
        config.getLong(ConsumerConfig.RETRY_BACKOFF_MS_CONFIG),
        config.getLong(ConsumerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
        config.getLong(ConsumerConfig.METADATA_MAX_AGE_CONFIG),
        new LogContext(),
        new ClusterResourceListeners());
  }

  void setTopics(Set<String> newTopics) {
    if (!topics.containsAll(newTopics)) {
      requestUpdateForNewTopics();
    }
    topics = newTopics;
  }

  /** Returns false until a broker has responded, and again once all brokers were unreachable. */
  boolean hasBrokers() {
    Cluster cluster = fetch();
    return !cluster.isBootstrapConfigured() && !cluster.nodes().isEmpty();
  }

  /** Returns the leader and then the in-sync followers, or nothing without a leader. */
  List<Node> listLiveReplicas(TopicPartition partition) {
    PartitionInfo info = fetch().partition(partition);
    if (info == null || info.leader() == null || info.leader().isEmpty()) {
      return List.of();
    }
    List<Node> replicas = new ArrayList<>(List.of(info.leader()));
    for (Node replica : info.inSyncReplicas()) {
      if (!replica.isEmpty() && replica.id() != info.leader().id()) {
        replicas.add(replica);
      }
    }
    return List.copyOf(replicas);
  }

  @Override
  protected MetadataRequest.Builder newMetadataRequestBuilder() {
    return new MetadataRequest.Builder(List.copyOf(topics), /* allowAutoTopicCreation= */ false);
  }
}
