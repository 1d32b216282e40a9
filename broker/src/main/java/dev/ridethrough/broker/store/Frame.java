package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.FaultTolerance;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The entries of one step that go to the same stores, from their encoding to their outcome. */
final class Frame {
  final long id;
  final MessageParts message;
  final List<Broker> stores;
  final List<PendingRecord> records;
  final int faultTolerance;
  final long creationMillis;
  final long deadlineMillis;

  private final Set<Broker> syncedStores = new HashSet<>();

  Frame(
      long id,
      MessageParts message,
      List<Broker> stores,
      List<PendingRecord> records,
      int faultTolerance,
      long creationMillis) {
    this.id = id;
    this.message = message;
    this.stores = stores;
    this.records = records;
    this.faultTolerance = faultTolerance;
    this.creationMillis = creationMillis;
    deadlineMillis = records.getFirst().deadlineMillis();
  }

  /** Returns whether it is now synced on a write quorum. */
  boolean addSyncedStore(String address) {
    for (Broker store : stores) {
      if (store.address().equals(address)) {
        syncedStores.add(store);
        break;
      }
    }
    return FaultTolerance.isWriteQuorum(syncedStores, stores, faultTolerance);
  }
}
