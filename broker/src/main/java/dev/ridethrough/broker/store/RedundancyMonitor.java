package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.FaultTolerance;
import dev.ridethrough.broker.store.StoreMessage.Inventory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Confirms, for one fault tolerance after the other, that a write quorum has synced every entry of
 * this store. The first broker of a grown cluster has acknowledged entries alone, and before a
 * raise, two stores have. Until the confirmation, no reader or drain may skip as many stores.
 *
 * <p>One check of each tolerance suffices for a process, since a store acknowledges no append that
 * awaits fewer copies than its own metadata requires.
 */
final class RedundancyMonitor {
  /** What this store held of a partition at the start of the check, and who has synced that. */
  private record PendingPartition(EntryIds ids, List<String> holderIds) {}

  private final String storeId;
  private final MetadataView metadata;
  private final EntryIndex index;

  /** Null between checks. */
  private @Nullable Map<PartitionKey, PendingPartition> pendingPartitions;

  private int confirmedFaultTolerance;

  RedundancyMonitor(String storeId, MetadataView metadata, EntryIndex index) {
    this.storeId = storeId;
    this.metadata = metadata;
    this.index = index;
  }

  int getConfirmedFaultTolerance() {
    return confirmedFaultTolerance;
  }

  /** Call it only once the disk has been loaded. */
  void doWork() {
    if (pendingPartitions == null) {
      // With fewer brokers, a copy may be lost again before the last one joins.
      int nextTolerance = confirmedFaultTolerance + 1;
      if (nextTolerance > metadata.getFaultTolerance().target()
          || metadata.listBrokers().size() < FaultTolerance.countReplicas(nextTolerance)) {
        return;
      }
      pendingPartitions = new HashMap<>();
      for (PartitionKey partition : index.listPartitions()) {
        pendingPartitions.put(
            partition,
            new PendingPartition(
                index.getPartition(partition).getIds().copyIds(),
                new ArrayList<>(List.of(storeId))));
      }
    }
    // The current stores of a partition have synced all entries of a released store.
    pendingPartitions
        .keySet()
        .removeIf(partition -> !metadata.getStoreSet(partition).hasStore(storeId));
    if (pendingPartitions.isEmpty()) {
      pendingPartitions = null;
      confirmedFaultTolerance++;
    }
  }

  void handleInventory(Inventory inventory) {
    if (pendingPartitions == null) {
      return;
    }
    PartitionKey partition = inventory.partition();
    PendingPartition pending = pendingPartitions.get(partition);
    StoreSet stores = metadata.getStoreSet(partition);
    // Only a current store lists just its synced entries.
    if (pending == null
        || !stores.currentStores().contains(inventory.storeId())
        || !pending
            .ids()
            .copyIds()
            .retainAll(index.getPartition(partition).getIds())
            .removeAll(inventory.ids())
            .isEmpty()) {
      return;
    }
    if (!pending.holderIds().contains(inventory.storeId())) {
      pending.holderIds().add(inventory.storeId());
    }
    if (FaultTolerance.isWriteQuorum(
        metadata.findBrokers(pending.holderIds()),
        metadata.findBrokers(stores.currentStores()),
        confirmedFaultTolerance + 1)) {
      pendingPartitions.remove(partition);
    }
  }
}
