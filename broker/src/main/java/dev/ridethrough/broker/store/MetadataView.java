package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.core.log.LogPartition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The latest {@link BrokerMetadata}, indexed for look-ups. */
final class MetadataView {
  private static final int NAME_HASH_BITS = 24;

  private final Supplier<BrokerMetadata> supplier;
  private final Map<String, Topic> topicsByName = new HashMap<>();
  private final Map<Long, Topic> topicsById = new LinkedHashMap<>();
  private final Map<String, Broker> brokersById = new HashMap<>();
  private BrokerMetadata metadata = BrokerMetadata.EMPTY;

  MetadataView(Supplier<BrokerMetadata> supplier) {
    this.supplier = supplier;
  }

  /**
   * Returns the topic's ID in entries. It includes a hash of the name, because IDs are unique only
   * in one cluster, and the manifests on another cluster's disk must not seal this one's panes.
   */
  static long computeStoredId(Topic topic) {
    return topic.id() << NAME_HASH_BITS | (topic.name().hashCode() & ((1 << NAME_HASH_BITS) - 1));
  }

  /** Returns whether there was a newer version. */
  boolean refreshView() {
    BrokerMetadata latest = supplier.get();
    if (latest.version() <= metadata.version()) {
      return false;
    }
    metadata = latest;
    brokersById.clear();
    latest.brokers().forEach(broker -> brokersById.putIfAbsent(broker.id(), broker));
    topicsByName.clear();
    topicsById.clear();
    for (Topic topic : latest.topics()) {
      if (topic.isInput()) {
        topicsByName.put(topic.name(), topic);
        topicsById.put(computeStoredId(topic), topic);
      }
    }
    return true;
  }

  long getVersion() {
    return metadata.version();
  }

  Collection<Topic> listTopics() {
    return topicsById.values();
  }

  @Nullable Topic findTopic(String name) {
    return topicsByName.get(name);
  }

  @Nullable PartitionKey findKey(LogPartition partition) {
    Topic topic = topicsByName.get(partition.topic());
    return topic == null || partition.index() >= topic.partitions().size()
        ? null
        : new PartitionKey(computeStoredId(topic), partition.index());
  }

  /** Returns an empty set for an unknown partition. */
  StoreSet getStoreSet(PartitionKey partition) {
    Topic topic = topicsById.get(partition.topicId());
    return topic == null || partition.index() >= topic.partitions().size()
        ? new StoreSet(List.of(), List.of())
        : topic.partitions().get(partition.index());
  }

  /**
   * Returns Long.MAX_VALUE for a deleted topic, and Long.MIN_VALUE for one that is not known yet.
   */
  long getTrimTimeMillis(PartitionKey partition) {
    Topic topic = topicsById.get(partition.topicId());
    if (topic != null) {
      return topic.trimTimeMillis();
    }
    return (partition.topicId() >>> NAME_HASH_BITS) <= metadata.version()
        ? Long.MAX_VALUE
        : Long.MIN_VALUE;
  }

  List<Broker> listBrokers() {
    return metadata.brokers();
  }

  FaultTolerance getFaultTolerance() {
    return metadata.faultTolerance();
  }

  /** See {@link BrokerMetadata#countRedundantStores}. */
  int countRedundantStores() {
    return metadata.countRedundantStores();
  }

  /** Returns the brokers that may hold the only copy of an acknowledged entry. */
  List<String> listIrreplaceableBrokerIds() {
    return countRedundantStores() > 0
        ? List.of()
        : metadata.brokers().stream()
            .filter(broker -> broker.isVoter() || metadata.mayLackSecondCopies())
            .map(Broker::id)
            .toList();
  }

  List<Broker> findBrokers(List<String> ids) {
    List<Broker> brokers = new ArrayList<>(ids.size());
    for (String id : ids) {
      if (brokersById.get(id) instanceof Broker broker) {
        brokers.add(broker);
      }
    }
    return brokers;
  }
}
