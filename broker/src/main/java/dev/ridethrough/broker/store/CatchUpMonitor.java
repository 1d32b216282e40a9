package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import dev.ridethrough.broker.ordered.StoreIntegrity;
import dev.ridethrough.broker.store.PeerInventories.PeerInventory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether this store has verified and synced every entry that its peers hold for its
 * partitions, so that an operator may stop another broker. That also restores its {@link
 * StoreIntegrity}.
 */
final class CatchUpMonitor {
  private static final long CHECK_INTERVAL_MILLIS = 150;

  /** How long a passed check counts. Under load, a store lacks a few entries now and then. */
  private static final long VALIDITY_MILLIS = 5_000;

  private final String storeId;
  private final MetadataView metadata;
  private final PeerInventories inventories;
  private final SegmentWriter writer;
  private final EntryIndex index;
  private final StoreCoordinator coordinator;
  private final StoreWitness witness;
  private Set<PartitionKey> partitions = Set.of();

  /** When each partition of a topic that is younger than the validity was first seen. */
  private final Map<PartitionKey, Long> creationMillisByPartition = new HashMap<>();

  private long metadataVersion;
  private long lossCount;
  private long corruptEntryCount;
  private boolean isEarlierStore;
  private long invalidationMillis = Long.MIN_VALUE;
  private long validUntilMillis = Long.MIN_VALUE;
  private long nextCheckMillis = Long.MIN_VALUE;
  private boolean isAwaitingSync;

  CatchUpMonitor(
      String storeId,
      MetadataView metadata,
      PeerInventories inventories,
      SegmentWriter writer,
      EntryIndex index,
      StoreCoordinator coordinator,
      StoreWitness witness) {
    this.witness = witness;
    this.storeId = storeId;
    this.metadata = metadata;
    this.inventories = inventories;
    this.writer = writer;
    this.index = index;
    this.coordinator = coordinator;
  }

  boolean isCaughtUp(long nowMillis) {
    return nowMillis < validUntilMillis && countLosses() == lossCount;
  }

  /**
   * Returns whether it has been caught up since its start, latest loss and latest new partition.
   */
  boolean hasCaughtUp() {
    return validUntilMillis != Long.MIN_VALUE
        && countLosses() == lossCount
        && getIntegrity() == StoreIntegrity.CURRENT;
  }

  StoreIntegrity getIntegrity() {
    return index.getCorruptEntryCount() == corruptEntryCount
        ? witness.getIntegrity()
        : StoreIntegrity.DAMAGED;
  }

  /** Call it only once the disk has been loaded. A store of no partition has nothing to lose. */
  void updateIntegrity() {
    if (index.getCorruptEntryCount() != corruptEntryCount) {
      corruptEntryCount = index.getCorruptEntryCount();
      witness.setIntegrity(StoreIntegrity.DAMAGED);
    }
    if (metadataVersion > 0 && partitions.isEmpty()) {
      restoreIntegrity();
    }
  }

  /** An earlier store copies nothing, so it stays as it is until its release. */
  private void restoreIntegrity() {
    if (!isEarlierStore && witness.getIntegrity() != StoreIntegrity.CURRENT) {
      witness.setIntegrity(StoreIntegrity.CURRENT);
    }
  }

  /** A partition of a new topic is empty, but any other that is assigned must first be copied. */
  void handleMetadataChange(long nowMillis) {
    Set<PartitionKey> assigned = new LinkedHashSet<>();
    for (Topic topic : metadata.listTopics()) {
      for (int partitionIndex = 0; partitionIndex < topic.partitions().size(); partitionIndex++) {
        if (!topic.partitions().get(partitionIndex).currentStores().contains(storeId)) {
          continue;
        }
        PartitionKey partition =
            new PartitionKey(MetadataView.computeStoredId(topic), partitionIndex);
        assigned.add(partition);
        if (topic.id() > metadataVersion && isCaughtUp(nowMillis)) {
          creationMillisByPartition.put(partition, nowMillis);
        } else if (!partitions.contains(partition)) {
          invalidateChecks(nowMillis);
        }
      }
    }
    partitions = assigned;
    isEarlierStore =
        metadata.listTopics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .anyMatch(stores -> stores.earlierStores().contains(storeId));
    metadataVersion = metadata.getVersion();
  }

  /** Call it only once the disk has been verified. */
  void doWork(long nowMillis) {
    if (countLosses() != lossCount) {
      lossCount = countLosses();
      invalidateChecks(nowMillis);
    }
    if (isAwaitingSync || nowMillis < nextCheckMillis) {
      return;
    }
    nextCheckMillis = nowMillis + CHECK_INTERVAL_MILLIS;
    if (holdsAllEntries(nowMillis)) {
      isAwaitingSync = true;
      writer.awaitSync(
          isSynced -> {
            isAwaitingSync = false;
            if (isSynced && invalidationMillis < nowMillis && countLosses() == lossCount) {
              restoreIntegrity();
              validUntilMillis = nowMillis + VALIDITY_MILLIS;
              nextCheckMillis = nowMillis + PeerInventories.INTERVAL_MILLIS;
            }
          });
    }
  }

  /**
   * A store that is not caught up needs every live peer, since another one may be empty too. It
   * also needs each broker that may hold the only copy of an entry that it has acknowledged.
   */
  private boolean holdsAllEntries(long nowMillis) {
    boolean isCaughtUp = isCaughtUp(nowMillis);
    List<String> liveIds = coordinator.listLiveBrokers();
    if (liveIds.isEmpty() || metadata.findBrokers(List.of(storeId)).isEmpty()) {
      return false;
    }
    Set<String> requiredIds = new HashSet<>(liveIds);
    requiredIds.addAll(metadata.listIrreplaceableBrokerIds());
    creationMillisByPartition
        .values()
        .removeIf(millis -> !isCaughtUp || nowMillis - millis >= VALIDITY_MILLIS);
    for (PartitionKey partition : partitions) {
      Map<String, StoreIntegrity> comparedStores = new HashMap<>(Map.of(storeId, getIntegrity()));
      for (PeerInventory peer : inventories.listRecent(partition, nowMillis)) {
        if (!peer.missingIds().isEmpty()) {
          return false;
        }
        if (peer.isCompared() && peer.arrivalMillis() > invalidationMillis) {
          comparedStores.put(peer.inventory().storeId(), peer.integrity());
        }
      }
      StoreSet stores = metadata.getStoreSet(partition);
      boolean hasPeer =
          comparedStores.size()
                  >= Math.min(
                      metadata.getFaultTolerance().target() + 1, stores.currentStores().size())
              || creationMillisByPartition.containsKey(partition);
      if (!hasPeer
          || mayHaveLostOnlyCopy(stores, comparedStores)
          || (!isCaughtUp
              && !requiredIds.stream()
                  .filter(stores::hasStore)
                  .allMatch(comparedStores::containsKey))) {
        return false;
      }
    }
    return true;
  }

  private boolean mayHaveLostOnlyCopy(StoreSet stores, Map<String, StoreIntegrity> comparedStores) {
    if (getIntegrity() == StoreIntegrity.CURRENT) {
      return false;
    }
    List<StoreIntegrity> liveStores =
        stores.listStores().stream()
            .filter(comparedStores::containsKey)
            .map(comparedStores::get)
            .toList();
    return StoreIntegrity.mayHideEntries(
        stores.listStores().size() - liveStores.size(),
        liveStores,
        metadata.countRedundantStores());
  }

  private long countLosses() {
    return writer.getFailureCount() + index.getCorruptEntryCount();
  }

  private void invalidateChecks(long nowMillis) {
    invalidationMillis = nowMillis;
    validUntilMillis = Long.MIN_VALUE;
  }
}
