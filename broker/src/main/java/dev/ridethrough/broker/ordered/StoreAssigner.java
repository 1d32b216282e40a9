package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses the stores of every input partition: in different racks, evenly, and with few moves. */
final class StoreAssigner {
  static final int COPY_COUNT = 3;

  private final List<Broker> brokers;
  private final List<String> absentAddresses;
  private final Map<String, Integer> partitionCounts = new HashMap<>();

  private StoreAssigner(List<Broker> brokers, List<String> absentAddresses) {
    this.brokers =
        brokers.stream().filter(broker -> broker.state() != BrokerState.REMOVED).toList();
    this.absentAddresses = absentAddresses;
  }

  static List<Topic> assignStores(
      List<Topic> topics, List<Broker> brokers, List<String> absentAddresses) {
    StoreAssigner assigner = new StoreAssigner(brokers, absentAddresses);
    topics.forEach(
        topic ->
            topic
                .partitions()
                .forEach(stores -> assigner.countPartition(stores.currentStores(), 1)));
    return topics.stream()
        .map(
            topic ->
                topic.withPartitions(
                    topic.partitions().stream().map(assigner::assignPartition).toList()))
        .toList();
  }

  private void countPartition(List<String> brokerIds, int change) {
    brokerIds.forEach(id -> partitionCounts.merge(id, change, Integer::sum));
  }

  private StoreSet assignPartition(StoreSet previous) {
    countPartition(previous.currentStores(), -1);
    List<String> chosenIds = new ArrayList<>();
    Set<String> racks = new HashSet<>();
    // An absent broker stays if no other can provide the second rack.
    Comparator<Broker> preference =
        Comparator.comparing((Broker broker) -> broker.state() != BrokerState.ACTIVE)
            .thenComparing(broker -> racks.size() == 1 && racks.contains(broker.rack()))
            .thenComparing(broker -> absentAddresses.contains(broker.address()))
            .thenComparing(broker -> racks.contains(broker.rack()))
            .thenComparing(broker -> partitionCounts.getOrDefault(broker.id(), 0))
            .thenComparing(broker -> !previous.currentStores().contains(broker.id()));
    while (chosenIds.size() < Math.min(COPY_COUNT, brokers.size())) {
      Broker chosen =
          brokers.stream()
              .filter(broker -> !chosenIds.contains(broker.id()))
              .min(preference)
              .orElseThrow();
      chosenIds.add(chosen.id());
      racks.add(chosen.rack());
    }
    countPartition(chosenIds, 1);
    List<String> earlierIds =
        brokers.stream()
            .map(Broker::id)
            .filter(id -> previous.hasStore(id) && !chosenIds.contains(id))
            .toList();
    boolean isUnchanged = Set.copyOf(chosenIds).equals(Set.copyOf(previous.currentStores()));
    return new StoreSet(
        isUnchanged ? previous.currentStores() : List.copyOf(chosenIds), earlierIds);
  }
}
