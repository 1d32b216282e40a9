package dev.ridethrough.broker.store;

import dev.ridethrough.broker.store.PeerInventories.PeerInventory;
import dev.ridethrough.broker.store.StoreMessage.Fetch;
import dev.ridethrough.broker.store.StoreMessage.FetchReply;
import dev.ridethrough.broker.store.StoreMessage.Gap;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.node.Transport.Channel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies missing entries from peers, and serves their requests. One fetch is in progress at a time,
 * and a pause follows, so repair yields to live work on a busy disk.
 */
final class ReplicaRepair {
  private static final int FETCH_BYTES = 4 << 20;
  private static final int PART_BYTES = 256 << 10;
  private static final int MAX_GAP_COUNT = 256;
  private static final int MAX_PENDING_READ_COUNT = 4;
  private static final long MIN_PAUSE_MILLIS = 5;
  private static final long MAX_PAUSE_MILLIS = 2_000;

  /** Beside live appends, the pause after a longer sync grows with the square of its duration. */
  private static final long TOLERATED_SYNC_MILLIS = 25;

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
  private long liveEndMillis = Long.MIN_VALUE;
  private boolean mayLackEntries;
  private long repairedEntryCount;

  ReplicaRepair(
      StoreEnvironment environment,
      MetadataView metadata,
      EntryIndex index,
      SegmentWriter writer,
      EntryReader reader,
      Outbox outbox) {
    this.environment = environment;
    this.metadata = metadata;
    this.index = index;
    this.writer = writer;
    this.outbox = outbox;
    this.reader = reader;
  }

  long getRepairedEntryCount() {
    return repairedEntryCount;
  }

  void requestRepair() {
    mayLackEntries = true;
  }

  void recordLiveAppend(long nowMillis) {
    liveEndMillis = nowMillis + MAX_PAUSE_MILLIS;
  }

  long getDeadlineMillis() {
    return mayLackEntries ? nextFetchMillis : Long.MAX_VALUE;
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
    String address =
        incomplete.stream()
            .map(PeerInventory::address)
            .min(Comparator.comparingLong(this::getLatencyMillis))
            .orElseThrow();
    List<PeerInventory> sources =
        incomplete.stream()
            .filter(peer -> peer.address().equals(address))
            .limit(MAX_GAP_COUNT)
            .toList();
    long timeoutMillis =
        Math.clamp(2 * getLatencyMillis(address), MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
    latencyMillisByAddress.put(address, timeoutMillis);
    fetchStartMillis = nowMillis;
    nextFetchMillis = nowMillis + timeoutMillis;
    pendingFetch = new PendingFetch(environment.random().nextLong(), sources);
    outbox.addMessage(
        address,
        Channel.STORE_REPAIR,
        new Fetch(pendingFetch.requestId(), sources.stream().map(this::createGap).toList()));
  }

  void handleFetch(String address, Fetch fetch) {
    if (reader.getPendingCount() >= MAX_PENDING_READ_COUNT) {
      return;
    }
    Deque<StoredEntry> locations = new ArrayDeque<>();
    int finishedGapCount = collectEntries(fetch.gaps(), locations);
    sendNextPart(address, fetch.requestId(), finishedGapCount, locations);
  }

  void handleReply(String address, FetchReply reply, long nowMillis) {
    PendingFetch fetch = pendingFetch;
    boolean endsFetch = fetch != null && fetch.requestId() == reply.requestId() && reply.isLast();
    if (fetch != null && endsFetch) {
      pendingFetch = null;
      nextFetchMillis = Long.MAX_VALUE;
      latencyMillisByAddress.put(address, nowMillis - fetchStartMillis);
      // Only an empty reply proves that the rest is trimmed, since an earlier part may be lost.
      if (reply.entries().isEmpty()) {
        fetch.sources().stream()
            .limit(reply.finishedGapCount())
            .forEach(peer -> peer.missingIds().retainAll(new EntryIds()));
      }
    }
    List<Entry> entries =
        reply.entries().stream()
            .filter(entry -> entry.isIntact() && !index.containsEntry(entry.header()))
            .toList();
    writer.appendEntries(
        entries,
        0,
        isSynced -> {
          repairedEntryCount += isSynced ? entries.size() : 0;
          if (endsFetch) {
            long endMillis = environment.clock().getMonotonicMillis();
            nextFetchMillis =
                endMillis
                    + (isSynced
                        ? computePauseMillis(endMillis - nowMillis, endMillis < liveEndMillis)
                        : MIN_TIMEOUT_MILLIS);
          }
        });
  }

  /** See {@code journal/bugs/repair-delays-live-appends.md}. */
  private static long computePauseMillis(long syncMillis, boolean hasLiveAppends) {
    return hasLiveAppends && syncMillis > TOLERATED_SYNC_MILLIS
        ? Math.min(syncMillis * syncMillis / TOLERATED_SYNC_MILLIS, MAX_PAUSE_MILLIS)
        : Math.clamp(syncMillis, MIN_PAUSE_MILLIS, MIN_TIMEOUT_MILLIS);
  }

  /** Small parts keep each step short, and let replay reads take turns with them. */
  private void sendNextPart(
      String address, long requestId, int finishedGapCount, Deque<StoredEntry> locations) {
    List<StoredEntry> part = new ArrayList<>();
    int byteCount = 0;
    while (byteCount < PART_BYTES && !locations.isEmpty()) {
      part.add(locations.removeFirst());
      byteCount += part.getLast().header().byteCount();
    }
    reader.readEntries(
        part,
        entries -> {
          FetchReply reply =
              new FetchReply(
                  requestId, locations.isEmpty(), finishedGapCount, List.copyOf(entries.values()));
          outbox.addMessage(address, Channel.STORE_REPAIR, reply);
          if (!reply.isLast()) {
            sendNextPart(address, requestId, finishedGapCount, locations);
          }
        });
  }

  /** Adds one fetch's entries to {@code locations}, and returns how many gaps they finish. */
  private int collectEntries(List<Gap> gaps, Deque<StoredEntry> locations) {
    long remainingBytes = FETCH_BYTES;
    for (int gapIndex = 0; gapIndex < gaps.size(); gapIndex++) {
      Gap gap = gaps.get(gapIndex);
      PartitionIndex partition = index.getPartition(gap.partition());
      EntryIds ids =
          gap.ids()
              .retainAll(
                  partition.selectIds(new InputPosition(0, gap.trimTimeMillis()), Long.MAX_VALUE));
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
