package dev.ridethrough.broker.store;

import dev.ridethrough.core.node.MemoryPool;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Locates every entry that a store holds, synced or not. */
final class EntryIndex {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryIndex.class);
  private static final double MEMORY_SHARE = 0.7;

  /** Learns of each change of the set of entries. */
  interface Listener {
    void handleChange(StoredEntry entry, boolean isAdded);
  }

  private final Map<PartitionKey, PartitionIndex> partitions = new LinkedHashMap<>();
  private final MemoryPool.Reservation reservation;
  private Listener listener = (_, _) -> {};
  private long corruptEntryCount;
  private long maxOffset;

  EntryIndex(MemoryPool memory) {
    reservation = memory.createReservation("store index", MEMORY_SHARE);
  }

  void setListener(Listener newListener) {
    listener = newListener;
  }

  /** Returns an empty index for a partition without entries. */
  PartitionIndex getPartition(PartitionKey key) {
    PartitionIndex partition = partitions.get(key);
    return partition == null ? new PartitionIndex(key) : partition;
  }

  Set<PartitionKey> listPartitions() {
    return partitions.keySet();
  }

  long getStoredBytes() {
    return partitions.values().stream().mapToLong(PartitionIndex::getStoredBytes).sum();
  }

  /** Returns the highest offset of any entry that it has held. */
  long getMaxOffset() {
    return maxOffset;
  }

  void recordOffset(long offset) {
    maxOffset = Math.max(maxOffset, offset);
  }

  long getCorruptEntryCount() {
    return corruptEntryCount;
  }

  /** Returns whether it takes more than {@code share} of the memory that it may. */
  boolean exceedsMemoryShare(double share) {
    return reservation.getSizeBytes() > share * reservation.getLimitBytes();
  }

  boolean containsEntry(EntryHeader header) {
    return getPartition(header.partition()).getIds().containsEntry(header);
  }

  /** Returns whether it holds the entry at exactly this location. */
  boolean isCurrent(StoredEntry entry) {
    EntryHeader header = entry.header();
    StoredEntry current =
        getPartition(header.partition()).findEntry(header.writerId(), header.sequence());
    return entry.equals(current);
  }

  /** Does nothing if it holds another copy. */
  void addEntry(StoredEntry entry) {
    if (!containsEntry(entry.header())) {
      recordOffset(entry.header().offset());
      changePartition(entry, PartitionIndex::addEntry);
      listener.handleChange(entry, true);
    }
  }

  /** Returns false, and does nothing, if the location is not current. */
  boolean removeEntry(StoredEntry entry) {
    if (!isCurrent(entry)) {
      return false;
    }
    changePartition(entry, PartitionIndex::removeEntry);
    listener.handleChange(entry, false);
    return true;
  }

  /** Does nothing if {@code source} is not current. */
  void moveEntry(StoredEntry source, StoredEntry target) {
    if (isCurrent(source)) {
      changePartition(source, PartitionIndex::removeEntry);
      changePartition(target, PartitionIndex::addEntry);
    }
  }

  /** Forgets damaged entries, which repair then copies like any that are missing. */
  void removeCorruptEntries(List<StoredEntry> entries) {
    int removedCount = 0;
    for (StoredEntry entry : entries) {
      removedCount += removeEntry(entry) ? 1 : 0;
    }
    if (removedCount > 0) {
      corruptEntryCount += removedCount;
      StoredEntry first = entries.getFirst();
      LOGGER.warn(
          "{} entries from position={} of file={} are damaged, and will be copied from other"
              + " stores",
          removedCount,
          first.position(),
          first.segment().file.getName());
    }
  }

  /** Counts each range as one entry, since its entries never entered the index. */
  void reportCorruptRanges(StoreSegment segment, int rangeCount) {
    if (rangeCount > 0) {
      corruptEntryCount += rangeCount;
      LOGGER.warn(
          "{} synced ranges of file={} are corrupt; their entries will be copied from other stores",
          rangeCount,
          segment.file.getName());
    }
  }

  /** Visits the whole index, so it is only for damaged segments. */
  List<StoredEntry> listEntries(StoreSegment segment) {
    return partitions.values().stream()
        .flatMap(
            partition ->
                partition
                    .listEntriesBefore(Long.MAX_VALUE, segment::equals, Integer.MAX_VALUE)
                    .stream())
        .toList();
  }

  /** Removes some entries before {@code timeMillis}, and returns whether none remains. */
  boolean trimPartition(PartitionKey key, long timeMillis) {
    return getPartition(key).trimEntries(timeMillis, this::removeEntry);
  }

  private void changePartition(StoredEntry entry, BiConsumer<PartitionIndex, StoredEntry> change) {
    PartitionIndex partition =
        partitions.computeIfAbsent(entry.header().partition(), PartitionIndex::new);
    long previousBytes = partition.getMemoryBytes();
    change.accept(partition, entry);
    if (partition.getMemoryBytes() != previousBytes) {
      reservation.forceResize(
          reservation.getSizeBytes() + partition.getMemoryBytes() - previousBytes);
    }
    if (partition.getIds().isEmpty()) {
      partitions.remove(entry.header().partition());
    }
  }
}
