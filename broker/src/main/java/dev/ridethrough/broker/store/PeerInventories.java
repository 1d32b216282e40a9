package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import dev.ridethrough.broker.ordered.StoreIntegrity;
import dev.ridethrough.broker.store.StoreMessage.Inventory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges inventories with the other stores, and derives from them what this store lacks, and
 * when a partition no longer needs its earlier stores. No inventory ever causes a deletion.
 */
final class PeerInventories {
  static final long INTERVAL_MILLIS = 1_000;

  /** An older inventory may omit acknowledged entries. */
  static final long MAX_AGE_MILLIS = 2_500;

  /** A peer that is silent for this long is taken to be dead. */
  private static final long EXPIRY_MILLIS = 20_000;

  /**
   * A peer's latest inventory of one partition.
   *
   * @param address that of the peer or of its relay, from which copies are fetched
   * @param missingIds what this store lacks of it and of the one before, so is no longer in flight
   * @param isCompared whether {@code missingIds} omits only entries that may be in flight
   * @param integrity the worse of the two inventories' states
   */
  record PeerInventory(
      String address,
      Inventory inventory,
      EntryIds missingIds,
      boolean isCompared,
      StoreIntegrity integrity,
      long arrivalMillis) {}

  /** A store set with earlier stores, since this store has known it. */
  private static final class Handover {
    final StoreSet stores;
    final long metadataVersion;
    final long startMillis;

    /** What the stores held once all knew the set. Later entries went to the current stores. */
    @Nullable EntryIds requiredIds;

    Handover(StoreSet stores, long metadataVersion, long startMillis) {
      this.stores = stores;
      this.metadataVersion = metadataVersion;
      this.startMillis = startMillis;
    }
  }

  private final String storeId;
  private final MetadataView metadata;
  private final EntryIndex index;
  private final SegmentWriter writer;
  private final InventoryLink link;
  private final StoreCoordinator coordinator;
  private final Map<PartitionKey, Map<String, PeerInventory>> inventories = new LinkedHashMap<>();
  private final Map<PartitionKey, Handover> handovers = new HashMap<>();

  private long nextRoundMillis = Long.MIN_VALUE;

  PeerInventories(
      String storeId,
      MetadataView metadata,
      EntryIndex index,
      SegmentWriter writer,
      InventoryLink link,
      StoreCoordinator coordinator) {
    this.storeId = storeId;
    this.metadata = metadata;
    this.index = index;
    this.writer = writer;
    this.link = link;
    this.coordinator = coordinator;
  }

  /** Returns whether this store lacks entries of the inventory. */
  boolean addInventory(String address, Inventory inventory, long nowMillis) {
    PartitionKey partition = inventory.partition();
    if (!isCurrentStore(partition)) {
      return false;
    }
    Map<String, PeerInventory> peers = inventories.computeIfAbsent(partition, _ -> new TreeMap<>());
    PeerInventory previous = peers.get(inventory.storeId());
    EntryIds missingIds = previous == null ? new EntryIds() : previous.inventory().ids();
    EntryIds ownIds = index.getPartition(partition).getIds();
    missingIds.removeAll(ownIds).retainAll(inventory.ids());
    // After a pause or a network fault, old inventories arrive late and in a burst.
    boolean isCompared =
        previous == null
            ? inventory.ids().copyIds().removeAll(ownIds).isEmpty()
            : nowMillis - previous.arrivalMillis() >= INTERVAL_MILLIS / 2
                && nowMillis - previous.arrivalMillis() < MAX_AGE_MILLIS;
    StoreIntegrity integrity =
        previous == null
            ? inventory.integrity()
            : Collections.max(List.of(previous.inventory().integrity(), inventory.integrity()));
    peers.put(
        inventory.storeId(),
        new PeerInventory(address, inventory, missingIds, isCompared, integrity, nowMillis));
    return !missingIds.isEmpty();
  }

  /** Returns whether another relay has just delivered the sender's inventory of this round. */
  boolean isRepeated(Inventory inventory, long nowMillis) {
    PeerInventory previous = getPeers(inventory.partition()).get(inventory.storeId());
    return previous != null && nowMillis - previous.arrivalMillis() < INTERVAL_MILLIS / 2;
  }

  /** Returns a partition's recent inventories, with their missing IDs brought up to date. */
  List<PeerInventory> listRecent(PartitionKey partition, long nowMillis) {
    List<PeerInventory> peers =
        getPeers(partition).values().stream()
            .filter(peer -> nowMillis - peer.arrivalMillis() < MAX_AGE_MILLIS)
            .toList();
    peers.forEach(peer -> peer.missingIds().removeAll(index.getPartition(partition).getIds()));
    return peers;
  }

  /** Returns the inventories of which this store still lacks entries. */
  List<PeerInventory> listIncomplete() {
    List<PeerInventory> incomplete = new ArrayList<>();
    inventories.forEach(
        (partition, peers) -> {
          for (PeerInventory peer : peers.values()) {
            if (!peer.missingIds().removeAll(index.getPartition(partition).getIds()).isEmpty()) {
              incomplete.add(peer);
            }
          }
        });
    return incomplete;
  }

  long countMissingEntries() {
    Map<PartitionKey, EntryIds> missingIds = new HashMap<>();
    for (PeerInventory peer : listIncomplete()) {
      missingIds
          .computeIfAbsent(peer.inventory().partition(), _ -> new EntryIds())
          .addAll(peer.missingIds());
    }
    return missingIds.values().stream().mapToLong(EntryIds::countEntries).sum();
  }

  long getDeadlineMillis() {
    return metadata.getVersion() == 0 ? Long.MAX_VALUE : nextRoundMillis;
  }

  void doWork(long nowMillis, StoreIntegrity integrity, boolean isCaughtUp) {
    if (nowMillis < nextRoundMillis || metadata.getVersion() == 0) {
      return;
    }
    nextRoundMillis = nowMillis + INTERVAL_MILLIS;
    inventories.keySet().removeIf(partition -> !isCurrentStore(partition));
    inventories
        .values()
        .forEach(
            peers ->
                peers.values().removeIf(peer -> nowMillis - peer.arrivalMillis() >= EXPIRY_MILLIS));
    handovers
        .entrySet()
        .removeIf(entry -> !entry.getValue().stores.equals(metadata.getStoreSet(entry.getKey())));
    // A store that learns of no trim stays silent like a dead one, or its peers would lack its
    // entries.
    if (coordinator.listLiveBrokers().isEmpty()) {
      return;
    }
    Map<PartitionKey, EntryIds> unsyncedIds = new HashMap<>();
    for (StoredEntry entry : writer.listUnsyncedEntries()) {
      unsyncedIds
          .computeIfAbsent(entry.header().partition(), _ -> new EntryIds())
          .addEntry(entry.header());
    }

    for (Topic topic : metadata.listTopics()) {
      for (int partitionIndex = 0; partitionIndex < topic.partitions().size(); partitionIndex++) {
        PartitionKey partition =
            new PartitionKey(MetadataView.computeStoredId(topic), partitionIndex);
        StoreSet stores = topic.partitions().get(partitionIndex);
        EntryIds ids = index.getPartition(partition).getIds();
        // An earlier store lists all that it may acknowledge, and a current one only what is
        // durable.
        if (isCurrentStore(partition)) {
          ids = ids.copyIds().removeAll(unsyncedIds.getOrDefault(partition, new EntryIds()));
          if (!stores.earlierStores().isEmpty()
              && isHandoverComplete(partition, ids, integrity, nowMillis)) {
            coordinator.releaseEarlierStores(topic.name(), partitionIndex, stores);
          }
        }
        link.sendInventory(
            listReceivers(partition, stores, ids),
            new Inventory(storeId, metadata.getVersion(), partition, ids, integrity),
            isCaughtUp,
            nowMillis);
      }
    }
  }

  private List<String> listReceivers(PartitionKey partition, StoreSet stores, EntryIds ids) {
    if (ids.isEmpty() && !isCurrentStore(partition) && !stores.earlierStores().contains(storeId)) {
      return List.of();
    }
    List<String> peerIds = new ArrayList<>(stores.currentStores());
    if (isCurrentStore(partition)) {
      peerIds.addAll(stores.earlierStores());
    }
    return metadata.findBrokers(peerIds).stream()
        .filter(peer -> !peer.id().equals(storeId))
        .map(Broker::address)
        .toList();
  }

  /**
   * Returns whether every current store has synced all that any store held at the change. Earlier
   * stores may stay silent unless they may hold an only copy.
   */
  private boolean isHandoverComplete(
      PartitionKey partition, EntryIds ownIds, StoreIntegrity ownIntegrity, long nowMillis) {
    StoreSet stores = metadata.getStoreSet(partition);
    Handover handover =
        handovers.computeIfAbsent(
            partition, _ -> new Handover(stores, metadata.getVersion(), nowMillis));
    Map<String, EntryIds> idsByStore = new HashMap<>(Map.of(storeId, ownIds));
    List<StoreIntegrity> liveStores = new ArrayList<>(List.of(ownIntegrity));
    for (PeerInventory peer : getPeers(partition).values()) {
      if (peer.inventory().metadataVersion() < handover.metadataVersion) {
        return false;
      }
      idsByStore.put(peer.inventory().storeId(), peer.inventory().ids());
      if (stores.hasStore(peer.inventory().storeId())) {
        liveStores.add(peer.integrity());
      }
    }
    long silentCount =
        metadata.findBrokers(stores.earlierStores()).stream()
            .filter(
                broker ->
                    broker.state() != BrokerState.REMOVED && !idsByStore.containsKey(broker.id()))
            .count();
    boolean toleratesSilence =
        stores.currentStores().size() > metadata.getFaultTolerance().target()
            && nowMillis - handover.startMillis >= EXPIRY_MILLIS;

    if (!idsByStore.keySet().containsAll(stores.currentStores())
        || StoreIntegrity.mayHideEntries(
            silentCount, liveStores, toleratesSilence ? metadata.countRedundantStores() : 0)) {
      return false;
    }
    EntryIds existingIds = new EntryIds();
    idsByStore.values().forEach(existingIds::addAll);
    EntryIds requiredIds =
        handover.requiredIds == null ? existingIds : handover.requiredIds.retainAll(existingIds);
    handover.requiredIds = requiredIds;
    stores
        .earlierStores()
        .forEach(id -> requiredIds.addAll(idsByStore.getOrDefault(id, new EntryIds())));
    idsByStore.keySet().retainAll(stores.currentStores());
    return idsByStore.values().stream()
        .allMatch(ids -> requiredIds.copyIds().removeAll(ids).isEmpty());
  }

  private Map<String, PeerInventory> getPeers(PartitionKey partition) {
    return inventories.getOrDefault(partition, Map.of());
  }

  private boolean isCurrentStore(PartitionKey partition) {
    return metadata.getStoreSet(partition).currentStores().contains(storeId);
  }
}
