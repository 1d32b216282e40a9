package dev.ridethrough.broker.store;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.DiskQueue;
import dev.ridethrough.core.node.MemoryPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends entries to the newest segment. All that arrives during one sync shares the next. Entries
 * enter the index at once, so readers do not wait for the disk.
 */
final class SegmentWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentWriter.class);
  private static final long MAX_QUEUED_BYTES = 256 << 20;
  private static final int MAX_BATCH_BYTES = 16 << 20;

  private static final int MAX_SEGMENT_ENTRY_COUNT = 16_384;
  private static final double MEMORY_SHARE = 0.4;
  private static final long SPACE_CHECK_INTERVAL_MILLIS = 500;

  /** The entries of one request. {@code handler} learns whether they have been synced. */
  private record Batch(
      StoreSegment segment,
      List<Entry> entries,
      List<StoredEntry> locations,
      long byteCount,
      Consumer<Boolean> handler) {
    void finishBatch(boolean isSynced) {
      entries.forEach(entry -> entry.buffer().releaseBuffer());
      handler.accept(isSynced);
    }
  }

  private final BlockStore.Config config;
  private final DiskQueue queue;
  private final SegmentTable segments;
  private final EntryIndex index;
  private final MemoryPool.Reservation reservation;
  private final Deque<Batch> batches = new ArrayDeque<>();

  /** The synced entries of each segment that is not sealed. */
  private final Map<StoreSegment, List<SegmentFile.Row>> rowsBySegment = new LinkedHashMap<>();

  private @Nullable StoreSegment activeSegment;
  private @Nullable StoredEntry lastEntry;
  private int activeBytes;
  private int activeEntryCount;
  private boolean isWriting;
  private boolean hasFailed;
  private boolean hasCheckedSpace;
  private long failureCount;
  private long diskUsableBytes;
  private long spaceCheckMillis = Long.MIN_VALUE;

  SegmentWriter(
      BlockStore.Config config,
      DiskQueue queue,
      SegmentTable segments,
      EntryIndex index,
      MemoryPool memory) {
    this.config = config;
    this.queue = queue;
    this.segments = segments;
    this.index = index;
    reservation = memory.createReservation("store writes", MEMORY_SHARE);
  }

  /** Returns whether the usable space is known, and the latest write has not failed. */
  boolean isHealthy() {
    return !hasFailed && hasCheckedSpace;
  }

  /** Returns the number of failed writes and checks of the free space. */
  long getFailureCount() {
    return failureCount;
  }

  /** Tells {@code handler} whether the entries that are now in the index have become durable. */
  void awaitSync(Consumer<Boolean> handler) {
    if (batches.isEmpty()) {
      handler.accept(hasCheckedSpace);
    } else {
      batches.add(new Batch(batches.getLast().segment(), List.of(), List.of(), 0, handler));
    }
  }

  long getUsableBytes() {
    return getBytesAbove(config.reservedDiskBytes());
  }

  /** Manifests stop only after results have, since both are needed to free input. */
  private long getManifestBytes() {
    return getBytesAbove(config.reservedDiskBytes() * 3 / 8);
  }

  private long getBytesAbove(long reservedBytes) {
    return Math.max(0, diskUsableBytes - reservation.getSizeBytes() - reservedBytes);
  }

  List<StoredEntry> listUnsyncedEntries() {
    return batches.stream()
        .flatMap(batch -> batch.locations().stream())
        .filter(index::isCurrent)
        .toList();
  }

  /**
   * Stores the entries that the index lacks. {@code handler} learns whether all are synced; it runs
   * at once if there is no room.
   *
   * @param arrivalOffset the store's {@link OffsetClock}, 0 for copies from a peer, or {@code
   *     Long.MAX_VALUE} if every cursor must read the entries
   */
  void appendEntries(List<Entry> entries, long arrivalOffset, Consumer<Boolean> handler) {
    // Without manifests, no window finishes and frees space.
    long usableBytes =
        getUsableBytes() < MAX_BATCH_BYTES && entries.stream().allMatch(Entry::isDerived)
            ? getManifestBytes()
            : getUsableBytes();
    Batch batch = index.exceedsMemoryShare(1) ? null : openBatch(entries, usableBytes, handler);
    if (batch == null) {
      handler.accept(false);
      return;
    }
    for (Entry entry : entries) {
      if (!index.containsEntry(entry.header())) {
        index.addEntry(
            placeEntry(
                batch, entry, StoredEntry.computeDelayMillis(entry.header(), arrivalOffset)));
      }
    }
  }

  /** Returns the location of the latest entry that is no position marker. */
  @Nullable StoredEntry findLastEntry() {
    return lastEntry;
  }

  /** It may use the reserved space, since a compaction frees none without it. */
  void appendPositionMarker(RaftPositionMarker positionMarker, Consumer<Boolean> handler) {
    Entry entry = positionMarker.toEntry();
    Batch batch = openBatch(List.of(entry), diskUsableBytes, handler);
    if (batch == null) {
      handler.accept(false);
    } else {
      StoredEntry previousEntry = lastEntry;
      placeEntry(batch, entry, 0);
      lastEntry = previousEntry;
    }
  }

  /** Writes the entries again, and then moves them in the index. It may use the reserved space. */
  void moveEntries(Map<StoredEntry, Entry> entries, Runnable completionHandler) {
    Map<StoredEntry, StoredEntry> targets = new LinkedHashMap<>();
    Consumer<Boolean> handler =
        isSynced -> {
          if (isSynced) {
            targets.forEach(index::moveEntry);
          }
          completionHandler.run();
        };
    Batch batch = openBatch(List.copyOf(entries.values()), diskUsableBytes, handler);
    if (batch == null) {
      completionHandler.run();
    } else {
      entries.forEach(
          (source, entry) -> targets.put(source, placeEntry(batch, entry, source.delayMillis())));
    }
  }

  /** Makes the next append start a new segment, if {@code segment} is the active one. */
  void closeSegment(StoreSegment segment) {
    if (segment == activeSegment) {
      activeSegment = null;
      sealFinishedSegments();
    }
  }

  void doWork(long nowMillis) {
    if (nowMillis >= spaceCheckMillis) {
      spaceCheckMillis = Long.MAX_VALUE;
      queue.submitOperation(
          Disk::getUsableBytes,
          Callback.of(
              byteCount -> finishSpaceCheck(byteCount, true, nowMillis),
              cause -> {
                if (hasCheckedSpace) {
                  LOGGER.error("The disk has failed: {}", cause.toString());
                }
                failureCount++;
                finishSpaceCheck(0, false, nowMillis);
              }));
    }
    if (!isWriting && !batches.isEmpty()) {
      writeGroup();
    }
  }

  private void finishSpaceCheck(long byteCount, boolean hasSucceeded, long startMillis) {
    diskUsableBytes = byteCount;
    hasCheckedSpace = hasSucceeded;
    spaceCheckMillis = startMillis + SPACE_CHECK_INTERVAL_MILLIS;
  }

  private @Nullable Batch openBatch(
      List<Entry> entries, long usableBytes, Consumer<Boolean> handler) {
    // The constant bounds the number of batches without entries.
    long byteCount = Entry.sumBytes(entries) + 256L;
    if (!segments.isListed()
        || byteCount > Math.min(usableBytes, MAX_BATCH_BYTES)
        || reservation.getSizeBytes() >= MAX_QUEUED_BYTES
        || !reservation.tryGrow(byteCount)) {
      return null;
    }
    if (activeSegment != null
        && (activeBytes + byteCount > config.segmentBytes()
            || activeEntryCount >= MAX_SEGMENT_ENTRY_COUNT)) {
      closeSegment(activeSegment);
    }
    if (activeSegment == null) {
      activeSegment = segments.createSegment();
      rowsBySegment.put(activeSegment, new ArrayList<>());
      activeBytes = 0;
      activeEntryCount = 0;
    }
    batches.add(new Batch(activeSegment, new ArrayList<>(), new ArrayList<>(), byteCount, handler));
    return batches.getLast();
  }

  private StoredEntry placeEntry(Batch batch, Entry entry, int delayMillis) {
    StoredEntry location =
        new StoredEntry(
            entry.header(), batch.segment(), activeBytes + SegmentFile.MARKER_BYTES, delayMillis);
    activeBytes = location.position() + entry.header().byteCount();
    activeEntryCount++;
    lastEntry = location;
    batch.entries().add(entry);
    entry.buffer().retainBuffer();
    batch.locations().add(location);
    batch.segment().unsyncedEntries.put(location.position(), entry);
    return location;
  }

  private void writeGroup() {
    StoreSegment segment = batches.getFirst().segment();
    List<Batch> group = new ArrayList<>();
    List<Entry> entries = new ArrayList<>();
    for (Batch batch : batches) {
      if (batch.segment() == segment) {
        group.add(batch);
        entries.addAll(batch.entries());
      }
    }
    int position = segment.syncedBytes;
    SegmentFile reusedFile = position == 0 ? segment.reusedFile : null;
    isWriting = true;
    queue.submitOperation(
        disk -> {
          if (!entries.isEmpty()) {
            if (reusedFile != null) {
              segment.file.reuseFile(disk, reusedFile);
            }
            segment.file.writeEntries(disk, position, entries);
          }
          return group;
        },
        Callback.of(this::finishGroup, cause -> failBatches(segment, cause)));
  }

  private void finishGroup(List<Batch> group) {
    isWriting = false;
    hasFailed = false;
    StoreSegment segment = group.getFirst().segment();
    List<SegmentFile.Row> rows = Objects.requireNonNull(rowsBySegment.get(segment));
    for (Batch batch : group) {
      for (StoredEntry location : batch.locations()) {
        segment.unsyncedEntries.remove(location.position());
        segment.syncedBytes = location.position() + location.header().byteCount();
        rows.add(new SegmentFile.Row(location.header(), location.position()));
      }
    }
    segments.recordSync(segment);
    for (Batch batch : group) {
      batches.removeFirst();
      diskUsableBytes -= segment.reusedFile == null ? batch.byteCount() : 0;
      reservation.forceResize(reservation.getSizeBytes() - batch.byteCount());
      batch.finishBatch(true);
    }
    sealFinishedSegments();
  }

  /**
   * Fails the later batches too, since they may have skipped an entry that the failed one held. The
   * segment is abandoned, because a second sync may succeed without writing anything.
   */
  private void failBatches(StoreSegment segment, Exception cause) {
    if (!hasFailed) {
      LOGGER.warn("Cannot write file={}: {}", segment.file.getName(), cause.toString());
    }
    isWriting = false;
    hasFailed = true;
    failureCount++;
    segment.hasFailedWrite = true;
    diskUsableBytes = 0;
    activeSegment = null;
    reservation.close();
    while (!batches.isEmpty()) {
      Batch batch = batches.removeFirst();
      batch.locations().forEach(index::removeEntry);
      batch.segment().unsyncedEntries.clear();
      batch.finishBatch(false);
    }
    sealFinishedSegments();
  }

  private void sealFinishedSegments() {
    for (StoreSegment segment : List.copyOf(rowsBySegment.keySet())) {
      if (segment != activeSegment
          && batches.stream().noneMatch(batch -> batch.segment() == segment)) {
        segments.sealSegment(segment, Objects.requireNonNull(rowsBySegment.remove(segment)));
      }
    }
  }
}
