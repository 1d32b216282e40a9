package dev.ridethrough.broker.store;

import dev.ridethrough.core.log.InputPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Locates the entries of one partition. It takes about 30 bytes for each. */
final class PartitionIndex {
  private static final int PAGE_SIZE = 64;
  private static final int PAGE_BYTES = 2_048;
  private static final int TRIM_BATCH_SIZE = 4_096;
  private static final int SIZE_BITS = 21;
  private static final int DELAY_BITS = 16;

  /** Consecutive sequences of one writer. A slot without a segment is empty. */
  private static final class Page {
    final @Nullable StoreSegment[] segments = new StoreSegment[PAGE_SIZE];
    final long[] offsets = new long[PAGE_SIZE];
    final long[] timestamps = new long[PAGE_SIZE];

    /** From the highest bits: the position, the size and the delay. */
    final long[] locations = new long[PAGE_SIZE];

    long minTimestampMillis = Long.MAX_VALUE;
    long maxTimestampMillis = Long.MIN_VALUE;
    int entryCount;

    int getDelayMillis(int slot) {
      return (int) locations[slot] & StoredEntry.MAX_DELAY_MILLIS;
    }
  }

  private record PageKey(long writerId, long pageNumber) {
    static PageKey of(long writerId, long sequence) {
      return new PageKey(writerId, Math.floorDiv(sequence, PAGE_SIZE));
    }

    long getSequence(int slot) {
      return pageNumber * PAGE_SIZE + slot;
    }
  }

  private final PartitionKey partition;
  private final Map<PageKey, Page> pages = new LinkedHashMap<>();
  private final EntryIds ids = new EntryIds();
  private long storedBytes;

  /** No entry has an earlier timestamp. */
  private long floorMillis = Long.MAX_VALUE;

  PartitionIndex(PartitionKey partition) {
    this.partition = partition;
  }

  /** Returns the set itself, which the caller must not modify. */
  EntryIds getIds() {
    return ids;
  }

  long getStoredBytes() {
    return storedBytes;
  }

  long getMemoryBytes() {
    return (long) pages.size() * PAGE_BYTES;
  }

  /** Adds an entry that it does not hold. */
  void addEntry(StoredEntry entry) {
    EntryHeader header = entry.header();
    Page page =
        pages.computeIfAbsent(PageKey.of(header.writerId(), header.sequence()), _ -> new Page());
    int slot = getSlot(header.sequence());
    page.segments[slot] = entry.segment();
    page.offsets[slot] = header.offset();
    page.timestamps[slot] = header.timestampMillis();
    page.locations[slot] =
        ((long) entry.position() << SIZE_BITS | header.byteCount()) << DELAY_BITS
            | entry.delayMillis();
    page.minTimestampMillis = Math.min(page.minTimestampMillis, header.timestampMillis());
    page.maxTimestampMillis = Math.max(page.maxTimestampMillis, header.timestampMillis());
    page.entryCount++;
    floorMillis = Math.min(floorMillis, header.timestampMillis());
    ids.addEntry(header);
    storedBytes += header.byteCount();
    entry.segment().liveBytes += header.byteCount();
  }

  /** Removes an entry that it holds at that location. */
  void removeEntry(StoredEntry entry) {
    EntryHeader header = entry.header();
    pages.computeIfPresent(
        PageKey.of(header.writerId(), header.sequence()),
        (_, page) -> {
          page.segments[getSlot(header.sequence())] = null;
          return --page.entryCount == 0 ? null : page;
        });
    ids.removeEntry(header);
    storedBytes -= header.byteCount();
    entry.segment().liveBytes -= header.byteCount();
  }

  @Nullable StoredEntry findEntry(long writerId, long sequence) {
    PageKey key = PageKey.of(writerId, sequence);
    Page page = pages.get(key);
    return page == null ? null : readSlot(key, page, getSlot(sequence));
  }

  /**
   * Removes entries from {@code heldIds}, a subset of its own, and returns them in the order of
   * their offsets, until they reach {@code limitBytes} or one fails {@code condition}.
   */
  List<StoredEntry> takeEntries(
      EntryIds heldIds, long limitBytes, Predicate<StoredEntry> condition) {
    Queue<StoredEntry> firstEntries =
        new PriorityQueue<>(Comparator.comparingLong(entry -> entry.header().offset()));
    BiConsumer<Long, Long> collector =
        (writerId, sequence) ->
            firstEntries.add(Objects.requireNonNull(findEntry(writerId, sequence)));
    heldIds.visitFirstIds(collector);
    List<StoredEntry> entries = new ArrayList<>();
    long byteCount = 0;
    while (byteCount < limitBytes
        && !firstEntries.isEmpty()
        && condition.test(firstEntries.element())) {
      StoredEntry entry = firstEntries.remove();
      entries.add(entry);
      byteCount += entry.header().byteCount();
      heldIds.removeEntry(entry.header());
      heldIds.visitFirstId(entry.header().writerId(), collector);
    }
    return entries;
  }

  /** Returns the entries that a cursor from {@code start} up to {@code maxTimeMillis} reads. */
  EntryIds selectIds(InputPosition start, long maxTimeMillis) {
    EntryIds selected = new EntryIds();
    pages.forEach(
        (key, page) -> {
          if (page.maxTimestampMillis < start.timeMillis()
              || page.minTimestampMillis > maxTimeMillis) {
            return;
          }
          int firstSlot = 0;
          for (int slot = 0; slot <= PAGE_SIZE; slot++) {
            if (slot == PAGE_SIZE
                || page.segments[slot] == null
                || page.timestamps[slot] > maxTimeMillis
                || !StoredEntry.isSelected(
                    start, page.timestamps[slot], page.offsets[slot], page.getDelayMillis(slot))) {
              selected.addRange(key.writerId(), key.getSequence(firstSlot), key.getSequence(slot));
              firstSlot = slot + 1;
            }
          }
        });
    return selected;
  }

  /**
   * Returns up to about {@code limitCount} entries before {@code timeMillis} that pass {@code
   * filter}.
   */
  List<StoredEntry> listEntriesBefore(
      long timeMillis, Predicate<StoreSegment> filter, int limitCount) {
    List<StoredEntry> entries = new ArrayList<>();
    for (Map.Entry<PageKey, Page> keyedPage : pages.entrySet()) {
      Page page = keyedPage.getValue();
      for (int slot = 0; slot < PAGE_SIZE && page.minTimestampMillis < timeMillis; slot++) {
        StoreSegment segment = page.segments[slot];
        if (segment != null && page.timestamps[slot] < timeMillis && filter.test(segment)) {
          entries.add(Objects.requireNonNull(readSlot(keyedPage.getKey(), page, slot)));
        }
      }
      if (entries.size() >= limitCount) {
        break;
      }
    }
    return entries;
  }

  /**
   * Passes some entries before {@code timeMillis} to {@code remover}, and returns whether none
   * remains.
   */
  boolean trimEntries(long timeMillis, Consumer<StoredEntry> remover) {
    if (timeMillis > floorMillis) {
      List<StoredEntry> entries = listEntriesBefore(timeMillis, _ -> true, TRIM_BATCH_SIZE);
      entries.forEach(remover);
      floorMillis = entries.size() < TRIM_BATCH_SIZE ? timeMillis : floorMillis;
    }
    return timeMillis <= floorMillis;
  }

  private @Nullable StoredEntry readSlot(PageKey key, Page page, int slot) {
    StoreSegment segment = page.segments[slot];
    if (segment == null) {
      return null;
    }
    long location = page.locations[slot] >>> DELAY_BITS;
    int byteCount = (int) location & ((1 << SIZE_BITS) - 1);
    EntryHeader header =
        new EntryHeader(
            partition,
            key.writerId(),
            key.getSequence(slot),
            page.offsets[slot],
            page.timestamps[slot],
            byteCount);
    return new StoredEntry(
        header, segment, (int) (location >>> SIZE_BITS), page.getDelayMillis(slot));
  }

  private static int getSlot(long sequence) {
    return Math.floorMod(sequence, PAGE_SIZE);
  }
}
