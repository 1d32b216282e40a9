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

/**
 * Chooses the stores of every input partition: in different racks, evenly, and with few moves.
 *
 * <p>A move copies all that the partition retains, so a broker keeps its partitions through a
 * restart, until it is <em>absent</em>. A <em>suspected</em> broker gets no further partition, and
 * loses those that have no write quorum without the suspected ones.
 *
 * <p>An absent broker that no other can replace becomes an earlier store too. Its release records
 * that the others hold all its entries, so that their later reboots need not wait for it.
 */
final class StoreAssigner {
  private final List<Broker> brokers;
  private final int faultTolerance;
  private final List<String> absentAddresses;
  private final List<String> suspectedAddresses;
  private final boolean dropsAbsentStores;
  private final Map<String, Integer> partitionCounts = new HashMap<>();

  /**
   * {@code dropsAbsentStores} is false while the entries of format version 3 or less are replayed.
   */
  StoreAssigner(
      List<Broker> brokers,
      int faultTolerance,
      List<String> absentAddresses,
      List<String> suspectedAddresses,
      boolean dropsAbsentStores) {
    this.dropsAbsentStores = dropsAbsentStores;
    this.brokers =
        brokers.stream().filter(broker -> broker.state() != BrokerState.REMOVED).toList();
    this.faultTolerance = faultTolerance;
    this.absentAddresses = absentAddresses;
    this.suspectedAddresses = suspectedAddresses;
  }

  /** Call it once. */
  List<Topic> assignStores(List<Topic> topics) {
    topics.forEach(
        topic -> topic.partitions().forEach(stores -> countPartition(stores.currentStores(), 1)));
    return topics.stream()
        .map(
            topic ->
                topic.withPartitions(
                    topic.partitions().stream().map(this::assignPartition).toList()))
        .toList();
  }

  private boolean isSuspected(Broker broker) {
    return suspectedAddresses.contains(broker.address());
  }

  /** Returns the brokers that serve the partition only if no other can. */
  private List<Broker> listUnavailableBrokers(StoreSet previous) {
    List<Broker> stores =
        brokers.stream().filter(broker -> previous.currentStores().contains(broker.id())).toList();
    boolean hasQuorum =
        FaultTolerance.isWriteQuorum(
            stores.stream().filter(store -> !isSuspected(store)).toList(), stores, faultTolerance);
    return brokers.stream()
        .filter(
            broker ->
                absentAddresses.contains(broker.address())
                    || (isSuspected(broker) && !(hasQuorum && stores.contains(broker))))
        .toList();
  }

  /** Keeps them for a write quorum, and during a drain, which must not lower the copy count. */
  private void dropAbsentStores(List<String> chosenIds, StoreSet previous) {
    List<Broker> chosen =
        brokers.stream().filter(broker -> chosenIds.contains(broker.id())).toList();
    List<Broker> present =
        chosen.stream().filter(broker -> !absentAddresses.contains(broker.address())).toList();
    boolean isDraining =
        brokers.stream()
            .anyMatch(
                broker -> broker.state() == BrokerState.DRAINING && previous.hasStore(broker.id()));
    if (!isDraining && FaultTolerance.isWriteQuorum(present, chosen, faultTolerance)) {
      chosenIds.retainAll(present.stream().map(Broker::id).toList());
    }
  }

  private void countPartition(List<String> brokerIds, int change) {
    brokerIds.forEach(id -> partitionCounts.merge(id, change, Integer::sum));
  }

  private StoreSet assignPartition(StoreSet previous) {
    countPartition(previous.currentStores(), -1);
    List<String> chosenIds = new ArrayList<>();
    Set<String> racks = new HashSet<>();
    List<Broker> unavailableBrokers = listUnavailableBrokers(previous);
    // An unavailable broker stays if no other can provide the racks of a write quorum.
    Comparator<Broker> preference =
        Comparator.comparing((Broker broker) -> broker.state() != BrokerState.ACTIVE)
            .thenComparing(
                broker -> racks.size() <= faultTolerance && racks.contains(broker.rack()))
            .thenComparing(unavailableBrokers::contains)
            .thenComparing(broker -> racks.contains(broker.rack()))
            .thenComparing(broker -> partitionCounts.getOrDefault(broker.id(), 0))
            .thenComparing(broker -> !previous.currentStores().contains(broker.id()));
    while (chosenIds.size()
        < Math.min(FaultTolerance.countReplicas(faultTolerance), brokers.size())) {
      Broker chosen =
          brokers.stream()
              .filter(broker -> !chosenIds.contains(broker.id()))
              .min(preference)
              .orElseThrow();
      chosenIds.add(chosen.id());
      racks.add(chosen.rack());
    }
    if (dropsAbsentStores) {
      dropAbsentStores(chosenIds, previous);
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
