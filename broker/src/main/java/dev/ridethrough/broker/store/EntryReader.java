package dev.ridethrough.broker.store;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.DiskQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads and verifies entries on one disk queue. Damaged entries leave the index. */
final class EntryReader {
  private record Outcome(Map<StoredEntry, Entry> entries, List<StoreSegment> unreadableSegments) {}

  private final DiskQueue queue;
  private final EntryIndex index;
  private final BufferPool pool;
  private int pendingCount;

  EntryReader(DiskQueue queue, EntryIndex index, BufferPool pool) {
    this.pool = pool;
    this.queue = queue;
    this.index = index;
  }

  int getPendingCount() {
    return pendingCount;
  }

  /**
   * Passes the intact entries to {@code handler}, in the order of {@code locations}. Their buffers
   * are released when it returns.
   */
  void readEntries(List<StoredEntry> locations, Consumer<Map<StoredEntry, Entry>> handler) {
    Outcome outcome = new Outcome(new HashMap<>(), new ArrayList<>());
    List<SharedBuffer> buffers = new ArrayList<>();
    List<StoredEntry> diskLocations = new ArrayList<>();
    for (StoredEntry location : locations) {
      Entry entry = location.findInMemory();
      if (entry == null) {
        diskLocations.add(location);
      } else {
        outcome.entries().put(location, entry);
        entry.buffer().retainBuffer();
        buffers.add(entry.buffer());
      }
    }
    SharedBuffer target = pool.allocateBuffer(StoredEntry.sumBytes(diskLocations));
    buffers.add(target);
    pendingCount++;
    queue.submitOperation(
        disk -> readSegments(disk, diskLocations, target, outcome),
        Callback.of(
            _ -> {
              handler.accept(finishRead(locations, outcome));
              buffers.forEach(SharedBuffer::releaseBuffer);
            },
            cause -> {
              throw new IllegalStateException("a read of the block store failed", cause);
            }));
  }

  private static Outcome readSegments(
      Disk disk, List<StoredEntry> locations, SharedBuffer target, Outcome outcome) {
    Map<StoreSegment, List<StoredEntry>> locationsBySegment = new LinkedHashMap<>();
    for (StoredEntry location : locations) {
      locationsBySegment.computeIfAbsent(location.segment(), _ -> new ArrayList<>()).add(location);
    }
    int startIndex = 0;
    for (Map.Entry<StoreSegment, List<StoredEntry>> group : locationsBySegment.entrySet()) {
      try {
        outcome
            .entries()
            .putAll(group.getKey().file.readEntries(disk, group.getValue(), target, startIndex));
      } catch (IOException _) {
        outcome.unreadableSegments().add(group.getKey());
      }
      startIndex += StoredEntry.sumBytes(group.getValue());
    }
    return outcome;
  }

  private Map<StoredEntry, Entry> finishRead(List<StoredEntry> locations, Outcome outcome) {
    pendingCount--;
    Map<StoredEntry, Entry> entries = new LinkedHashMap<>();
    List<StoredEntry> damagedEntries = new ArrayList<>();
    for (StoredEntry location : locations) {
      Entry entry = outcome.entries().get(location);
      if (entry == null) {
        damagedEntries.add(location);
      } else {
        entries.put(location, entry);
      }
    }
    // The error may be transient, and this copy the only one.
    outcome.unreadableSegments().forEach(Scrubber::requestScan);
    index.removeCorruptEntries(damagedEntries);
    return entries;
  }
}
