package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.store.StoreMessage.Append;
import dev.ridethrough.broker.store.StoreMessage.AppendReply;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogProblem;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.MemoryPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Packs a step's records into frames, and completes each append at a write quorum of synced copies.
 */
final class FrameAppender {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final int FRAME_BYTES = 2 << 20;
  private static final int MAX_STEP_BYTES = 8 << 20;
  private static final long MAX_PENDING_BYTES = 64 << 20;
  private static final double MEMORY_SHARE = 0.5;

  /** Stores trim and discard whole entries, so only records with equal keys share one. */
  private record EntryKey(PartitionKey partition, long timestampMillis, boolean isDerived) {}

  /** Manifests have frames of their own, which a full store still takes. */
  private record FrameKey(List<String> storeIds, boolean hasManifests) {}

  /** The records of one future entry. */
  private static final class EntryDraft {
    final EntryKey key;
    final List<PendingRecord> records = new ArrayList<>(2);
    int byteCount = Entry.OVERHEAD_BYTES;

    EntryDraft(EntryKey key) {
      this.key = key;
    }
  }

  /** The records of one future frame. */
  private static final class FrameDraft {
    final List<PendingRecord> records = new ArrayList<>();
    final List<EntryDraft> entries = new ArrayList<>();
    final Map<EntryKey, EntryDraft> openEntries = new HashMap<>();
    int byteCount;

    void addRecord(PartitionKey partition, PendingRecord record) {
      boolean isDerived = InputRecordCodec.isDerived(record.value(), 0, record.value().length);
      EntryKey key = new EntryKey(partition, record.timestampMillis(), isDerived);
      EntryDraft entry = openEntries.get(key);
      if (entry == null || entry.byteCount + record.getEncodedBytes() > Entry.MAX_BYTES) {
        entry = new EntryDraft(key);
        entries.add(entry);
        openEntries.put(key, entry);
        byteCount += entry.byteCount;
      }
      entry.records.add(record);
      entry.byteCount += record.getEncodedBytes();
      records.add(record);
      byteCount += record.getEncodedBytes();
    }
  }

  private final StoreEnvironment environment;
  private final MetadataView metadata;
  private final OffsetClock offsetClock;
  private final MemoryPool.Reservation reservation;
  private final BufferPool pool;
  private final BacklogMonitor backlog;
  private final long writerId;

  /** Their values belong to the callers, who bound them. */
  private final Deque<PendingRecord> queuedRecords = new ArrayDeque<>();

  /** Records of partitions that the metadata does not list yet. */
  private final Deque<PendingRecord> unroutedRecords = new ArrayDeque<>();

  private final SequencedMap<Long, Frame> pendingFrames = new LinkedHashMap<>();
  private final Map<PartitionKey, Long> entryCounts = new HashMap<>();
  private final Map<String, FrameSender> senders = new LinkedHashMap<>();
  private final Map<PartitionKey, List<String>> sortedStoreIds = new HashMap<>();
  private long nextFrameId;
  private boolean isSuspended;

  FrameAppender(StoreEnvironment environment, MetadataView metadata) {
    this.environment = environment;
    this.metadata = metadata;
    offsetClock = new OffsetClock(environment.clock());
    reservation = environment.memory().createReservation("log appends", MEMORY_SHARE);
    pool = new BufferPool(environment.memory());
    backlog = new BacklogMonitor(environment.clock().getMonotonicMillis());
    writerId = environment.random().nextLong();
    // A reply to an earlier process at this address must match no frame.
    nextFrameId = environment.random().nextLong() >> 1;
  }

  void appendRecord(
      LogPartition partition, long timestampMillis, byte[] value, Callback<Long> callback) {
    if (value.length > Log.MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "record of %d bytes exceeds MAX_RECORD_BYTES=%d"
              .formatted(value.length, Log.MAX_RECORD_BYTES));
    }
    long deadlineMillis = environment.clock().getMonotonicMillis() + TIMEOUT_MILLIS;
    queuedRecords.add(
        new PendingRecord(partition, timestampMillis, value, deadlineMillis, callback));
  }

  /** Queues again the records that had no stores, or whose stores have changed. */
  void handleMetadataChange() {
    sortedStoreIds.clear();
    entryCounts
        .keySet()
        .removeIf(partition -> metadata.getTrimTimeMillis(partition) == Long.MAX_VALUE);
    while (!unroutedRecords.isEmpty()) {
      queuedRecords.addFirst(unroutedRecords.removeLast());
    }
    for (Frame frame : List.copyOf(pendingFrames.values()).reversed()) {
      if (hasOtherStores(frame)) {
        removeFrame(frame);
        frame.records.reversed().forEach(queuedRecords::addFirst);
      }
    }
  }

  void handleReply(String address, AppendReply reply, long nowMillis) {
    offsetClock.advanceTo(reply.offset());
    getSender(address).handleReply(reply.frameId(), reply.isSynced(), nowMillis);
    Frame frame = pendingFrames.get(reply.frameId());
    if (frame != null && reply.isSynced() && frame.addSyncedStore(address)) {
      backlog.addSyncedBytes(frame.message.getByteCount());
      removeFrame(frame);
      frame.records.forEach(record -> record.callback().handleSuccess(OffsetClock.START_OFFSET));
    }
  }

  void handleDisconnect(String address, long nowMillis) {
    FrameSender sender = senders.get(address);
    if (sender != null) {
      sender.handleDisconnect(nowMillis);
    }
  }

  Optional<LogProblem> findBacklog() {
    return backlog.findProblem();
  }

  void setSuspended(boolean suspended) {
    isSuspended = suspended;
  }

  /** Returns whether another step has work at once. */
  boolean doWork(long nowMillis) {
    boolean hasFailedAny = failExpiredRecords(nowMillis);
    boolean hasMoreRecords = !queuedRecords.isEmpty() && buildFrames(nowMillis);
    if (!isSuspended) {
      for (FrameSender sender : senders.values()) {
        sender.sendFrames(nowMillis);
      }
    }
    long ageMillis =
        pendingFrames.isEmpty()
            ? 0
            : nowMillis - pendingFrames.firstEntry().getValue().creationMillis;
    backlog.recordPendingFrames(reservation.getSizeBytes(), ageMillis, nowMillis);
    return hasFailedAny || hasMoreRecords;
  }

  /**
   * Returns whether it stopped at the limit of one step. One frame is admitted even without memory.
   */
  private boolean buildFrames(long nowMillis) {
    long roomBytes =
        Math.clamp(reservation.getLimitBytes(), FRAME_BYTES, MAX_PENDING_BYTES)
            - reservation.getSizeBytes();
    Map<FrameKey, FrameDraft> drafts = new LinkedHashMap<>();
    long byteCount = 0;
    while (!queuedRecords.isEmpty() && byteCount < Math.min(roomBytes, MAX_STEP_BYTES)) {
      PendingRecord record = queuedRecords.removeFirst();
      PartitionKey partition = metadata.findKey(record.partition());
      List<String> storeIds = getStoreIds(partition);
      if (partition == null || storeIds.isEmpty()) {
        unroutedRecords.add(record);
        continue;
      }
      FrameKey key = new FrameKey(storeIds, InputRecordCodec.isManifest(record.value()));
      FrameDraft draft = drafts.computeIfAbsent(key, _ -> new FrameDraft());
      draft.addRecord(partition, record);
      byteCount += record.getEncodedBytes();
      if (draft.byteCount >= FRAME_BYTES) {
        drafts.remove(key);
        addFrame(storeIds, draft, nowMillis);
      }
    }
    drafts.forEach((key, draft) -> addFrame(key.storeIds(), draft, nowMillis));
    return byteCount >= MAX_STEP_BYTES;
  }

  private void addFrame(List<String> storeIds, FrameDraft draft, long nowMillis) {
    long frameId = nextFrameId++;
    long offset = offsetClock.readOffset();
    int faultTolerance = metadata.getFaultTolerance().target();
    SharedBuffer buffer = pool.allocateBuffer(draft.byteCount);
    List<Entry> entries = new ArrayList<>(draft.entries.size());
    int startIndex = 0;
    for (EntryDraft entry : draft.entries) {
      long sequence = entryCounts.merge(entry.key.partition(), 1L, Long::sum) - 1;
      EntryHeader header =
          new EntryHeader(
              entry.key.partition(),
              writerId,
              sequence,
              offset,
              entry.key.timestampMillis(),
              entry.byteCount);
      entries.add(new Entry(header, buffer, startIndex));
      entries.getLast().writeRecords(entry.records);
      startIndex += entry.byteCount;
    }
    MessageCodec codec = new MessageCodec();
    int otherCopyCount = Math.min(faultTolerance, storeIds.size() - 1);
    codec.addMessage(new Append(frameId, metadata.getVersion(), otherCopyCount, entries));
    MessageParts message = codec.encodeMessages();
    buffer.releaseBuffer();
    reservation.forceResize(reservation.getSizeBytes() + message.getByteCount());
    Frame frame =
        new Frame(
            frameId,
            message,
            metadata.findBrokers(storeIds),
            draft.records,
            faultTolerance,
            nowMillis);
    pendingFrames.put(frameId, frame);
    frame.stores.forEach(store -> getSender(store.address()).addFrame(frame));
  }

  private void removeFrame(Frame frame) {
    pendingFrames.remove(frame.id);
    frame.message.releaseBuffers();
    reservation.forceResize(reservation.getSizeBytes() - frame.message.getByteCount());
    frame.stores.forEach(store -> getSender(store.address()).removeFrame(frame));
  }

  private boolean failExpiredRecords(long nowMillis) {
    List<PendingRecord> expiredRecords = new ArrayList<>();
    while (!pendingFrames.isEmpty()
        && nowMillis >= pendingFrames.firstEntry().getValue().deadlineMillis) {
      Frame frame = pendingFrames.firstEntry().getValue();
      removeFrame(frame);
      expiredRecords.addAll(frame.records);
    }
    for (Deque<PendingRecord> records : List.of(queuedRecords, unroutedRecords)) {
      while (!records.isEmpty() && nowMillis >= records.getFirst().deadlineMillis()) {
        expiredRecords.add(records.removeFirst());
      }
    }
    for (PendingRecord record : expiredRecords) {
      String message =
          "an append to %s was not synced within %d ms by enough of its stores %s"
              .formatted(
                  record.partition(),
                  TIMEOUT_MILLIS,
                  getStoreIds(metadata.findKey(record.partition())));
      record.callback().handleFailure(new TimeoutException(message));
    }
    return !expiredRecords.isEmpty();
  }

  private boolean hasOtherStores(Frame frame) {
    List<String> storeIds = frame.stores.stream().map(Broker::id).toList();
    return !metadata.findBrokers(storeIds).equals(frame.stores)
        || frame.records.stream()
            .anyMatch(
                record -> !getStoreIds(metadata.findKey(record.partition())).equals(storeIds));
  }

  private List<String> getStoreIds(@Nullable PartitionKey partition) {
    return partition == null
        ? List.of()
        : sortedStoreIds.computeIfAbsent(
            partition, key -> metadata.getStoreSet(key).currentStores().stream().sorted().toList());
  }

  private FrameSender getSender(String address) {
    return senders.computeIfAbsent(
        address, _ -> new FrameSender(environment.transport(), address, pendingFrames));
  }
}
