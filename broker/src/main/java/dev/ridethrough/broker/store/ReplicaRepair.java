package dev.ridethrough.broker.store;

import java.util.ArrayList;
import dev.ridethrough.core.node.Transport.Channel;
import java.util.Comparator;
import dev.ridethrough.broker.disk.DiskQueue;
import java.util.HashMap;
import dev.ridethrough.core.log.InputPosition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import dev.ridethrough.broker.store.StoreMessage.Gap;
import dev.ridethrough.broker.store.StoreMessage.Fetch;
import dev.ridethrough.broker.store.StoreMessage.FetchReply;

import dev.ridethrough.broker.store.PeerInventories.PeerInventory;
/**
 * Copies missing entries from peers, and serves their requests. One fetch is in progress at a time,
 * and a pause as long as its sync follows, so repair yields to live work on a busy disk.
 */
final class ReplicaRepair {
  private static final int FETCH_BYTES = 4 << 20;
  private static final int MAX_GAP_COUNT = 256;
  private static final int MAX_PENDING_READ_COUNT = 4;
  private static final long MIN_PAUSE_MILLIS = 5;
  private static final long MIN_TIMEOUT_MILLIS = 500;
  private static final long MAX_TIMEOUT_MILLIS = 8_000;

  private record PendingFetch(long requestId, List<PeerInventory> sources) {}

  private final StoreEnvironment environment;
  private final MetadataView metadata;
  private final EntryIndex index;
  private final SegmentWriter writer;
  private final EntryReader reader;
  private final Outbox outbox;

  /** How long each peer took for its latest fetch. The fastest peer serves the next. */
  private final Map<String, Long> latencyMillisByAddress = new HashMap<>();

  private @Nullable PendingFetch pendingFetch;
  private long fetchStartMillis;
  private long nextFetchMillis = Long.MIN_VALUE;
  private boolean mayLackEntries;
  private long repairedEntryCount;

  ReplicaRepair(StoreEnvironment environment, MetadataView metadata, EntryIndex index, SegmentWriter writer, DiskQueue readQueue, Outbox outbox) {
    this.environment = environment;
    this.metadata = metadata;
    this.index = index;
    this.writer = writer;
    this.outbox = outbox;
    reader = new EntryReader(readQueue, index);
  }

  long getRepairedEntryCount() {
    return repairedEntryCount;
  }

  void requestRepair() {
    mayLackEntries = true;
  }

  void doWork(PeerInventories inventories, long nowMillis) {
    if (!mayLackEntries || nowMillis < nextFetchMillis) {
      return;
    }
    List<PeerInventory> incomplete = inventories.listIncomplete();
    mayLackEntries = !incomplete.isEmpty() && writer.getUsableBytes() > 0;
    if (!mayLackEntries) {
      return;
    }
    String address = incomplete.stream().map(PeerInventory::address).min(Comparator.comparingLong(this::getLatencyMillis)).orElseThrow();
    List<PeerInventory> sources = incomplete.stream().filter(peer -> peer.address().equals(address)).limit(MAX_GAP_COUNT).toList();
    long timeoutMillis = Math.clamp(2 * getLatencyMillis(address), MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
    latencyMillisByAddress.put(address, timeoutMillis);
    fetchStartMillis = nowMillis;
    nextFetchMillis = nowMillis + timeoutMillis;
    pendingFetch = new PendingFetch(environment.random().nextLong(), sources);
    outbox.addMessage(address, Channel.STORE_REPAIR, new Fetch(pendingFetch.requestId(), sources.stream().map(this::createGap).toList()));
  }

  void handleFetch(String address, Fetch fetch) {
    if (reader.getPendingCount() >= MAX_PENDING_READ_COUNT) {
      return;
    }
    List<StoredEntry> locations = new ArrayList<>();
    int finishedGapCount = collectEntries(fetch.gaps(), locations);
    reader.readEntries(locations, entries -> outbox.addMessage(address, Channel.STORE_REPAIR, new FetchReply(fetch.requestId(), finishedGapCount, List.copyOf(entries.values()))));
  }

  void handleReply(String address, FetchReply reply, long nowMillis) {
    PendingFetch fetch = pendingFetch;
    if (fetch == null || fetch.requestId() != reply.requestId()) {
      return;
    }
    pendingFetch = null;
    nextFetchMillis = Long.MAX_VALUE;
    latencyMillisByAddress.put(address, nowMillis - fetchStartMillis);
    fetch.sources().stream().limit(reply.finishedGapCount()).forEach(peer -> peer.missingIds().retainAll(new EntryIds()));
    List<Entry> entries = reply.entries().stream().filter(entry -> entry.isIntact() && !index.containsEntry(entry.header())).toList();
    writer.appendEntries(
        entries,
        0,
        isSynced -> {
          long endMillis = environment.clock().getMonotonicMillis();
          repairedEntryCount += isSynced ? entries.size() : 0;
          nextFetchMillis = endMillis + (isSynced ? Math.clamp(endMillis - nowMillis, MIN_PAUSE_MILLIS, MIN_TIMEOUT_MILLIS) : MIN_TIMEOUT_MILLIS);
        });
  }

  /** Adds one reply's entries to {@code locations}, and returns how many gaps they finish. */
  private int collectEntries(List<Gap> gaps, List<StoredEntry> locations) {
    long remainingBytes = FETCH_BYTES;
    for (int gapIndex = 0; gapIndex < gaps.size(); gapIndex++) {
      Gap gap = gaps.get(gapIndex);
      PartitionIndex partition = index.getPartition(gap.partition());
      EntryIds ids = gap.ids().retainAll(partition.selectIds(new InputPosition(0, gap.trimTimeMillis())));
      for (StoredEntry location : partition.takeEntries(ids, remainingBytes, _ -> true)) {
        locations.add(location);
        remainingBytes -= location.header().byteCount();
      }
      if (!ids.isEmpty()) {
        return gapIndex;
      }
    }
    return gaps.size();
  }

  private Gap createGap(PeerInventory peer) {
    PartitionKey partition = peer.inventory().partition();
    return new Gap(partition, metadata.getTrimTimeMillis(partition), peer.missingIds());
  }

  private long getLatencyMillis(String address) {
    return latencyMillisByAddress.getOrDefault(address, 0L);
  }
}
