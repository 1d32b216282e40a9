package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.store.StoreMessage.Inventory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this store may hold the only copy of an acknowledged entry, as the first broker
 * of a grown cluster does. The cluster gets its third voter only once no voter does, because from
 * then on one silent store is taken to be redundant.
 *
 * <p>One check suffices for a process, since a store that knows of other stores acknowledges no
 * append that is addressed to it alone.
 */
final class SecondCopyMonitor {
  /** With fewer brokers there is no third voter, and a copy may be lost again before one joins. */
  private static final int MIN_BROKER_COUNT = 3;

  private final String storeId;
  private final MetadataView metadata;
  private final EntryIndex index;

  /**
   * What this store held at the start of the check, until one peer has synced a whole partition.
   */
  private @Nullable Map<PartitionKey, EntryIds> pendingIds;

  SecondCopyMonitor(String storeId, MetadataView metadata, EntryIndex index) {
    this.storeId = storeId;
    this.metadata = metadata;
    this.index = index;
  }

  boolean mayHoldOnlyCopy() {
    return pendingIds == null || !pendingIds.isEmpty();
  }

  /** Call it only once the disk has been loaded. */
  void doWork() {
    if (pendingIds == null) {
      if (metadata.listBrokers().size() < MIN_BROKER_COUNT) {
        return;
      }
      pendingIds = new HashMap<>();
      for (PartitionKey partition : index.listPartitions()) {
        pendingIds.put(partition, index.getPartition(partition).getIds().copyIds());
      }
    }
    // The current stores of a partition have synced all entries of a released store.
    pendingIds.keySet().removeIf(partition -> !metadata.getStoreSet(partition).hasStore(storeId));
  }

  void handleInventory(Inventory inventory) {
    PartitionKey partition = inventory.partition();
    if (pendingIds == null) {
      return;
    }
    EntryIds ids = pendingIds.get(partition);
    if (ids != null
        && isIndependentStore(inventory.storeId(), metadata.getStoreSet(partition))
        && ids.copyIds()
            .retainAll(index.getPartition(partition).getIds())
            .removeAll(inventory.ids())
            .isEmpty()) {
      pendingIds.remove(partition);
    }
  }

  /** Only a current store lists just its synced entries. It must be in another rack, if one is. */
  private boolean isIndependentStore(String peerId, StoreSet stores) {
    List<Broker> currentStores = metadata.findBrokers(stores.currentStores());
    return stores.currentStores().contains(peerId)
        && Frame.isQuorum(metadata.findBrokers(List.of(storeId, peerId)), currentStores);
  }
}
