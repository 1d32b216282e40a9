package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The entries of one step that go to the same stores, from their encoding to their outcome. */
final class Frame {
  final long id;
  final MessageParts message;
  final List<Broker> stores;
  final List<PendingRecord> records;
  final long creationMillis;
  final long deadlineMillis;

  private final Set<Broker> syncedStores = new HashSet<>();

  Frame(
      long id,
      MessageParts message,
      List<Broker> stores,
      List<PendingRecord> records,
      long creationMillis) {
    this.id = id;
    this.message = message;
    this.stores = stores;
    this.records = records;
    this.creationMillis = creationMillis;
    deadlineMillis = records.getFirst().deadlineMillis();
  }

  /** Returns whether it is now synced on two stores in two racks, as far as there are two. */
  boolean addSyncedStore(String address) {
    for (Broker store : stores) {
      if (store.address().equals(address)) {
        syncedStores.add(store);
        break;
      }
    }
    return isQuorum(syncedStores, stores);
  }

  static boolean isQuorum(Collection<Broker> syncedStores, List<Broker> stores) {
    return syncedStores.size() >= Math.clamp(stores.size(), 1, 2)
        && (spansRacks(syncedStores) || !spansRacks(stores));
  }

  private static boolean spansRacks(Collection<Broker> brokers) {
    String rack = brokers.iterator().next().rack();
    return brokers.stream().anyMatch(broker -> !broker.rack().equals(rack));
  }
}
