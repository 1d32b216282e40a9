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
  private int pendingCount;

  EntryReader(DiskQueue queue, EntryIndex index) {
    this.queue = queue;
    this.index = index;
  }

  int getPendingCount() {
    return pendingCount;
  }

  /** Passes the intact entries to {@code handler}, in the order of {@code locations}. */
  void readEntries(List<StoredEntry> locations, Consumer<Map<StoredEntry, Entry>> handler) {
    Outcome outcome = new Outcome(new HashMap<>(), new ArrayList<>());
    Map<StoreSegment, List<StoredEntry>> locationsBySegment = new LinkedHashMap<>();
    for (StoredEntry location : locations) {
      Entry entry = location.findInMemory();
      if (entry == null) {
        locationsBySegment
            .computeIfAbsent(location.segment(), _ -> new ArrayList<>())
            .add(location);
      } else {
        outcome.entries().put(location, entry);
      }
    }
    pendingCount++;
    queue.submitOperation(
        disk -> readSegments(disk, locationsBySegment, outcome),
        Callback.of(
            _ -> handler.accept(finishRead(locations, outcome)),
            cause -> {
              throw new IllegalStateException("a read of the block store failed", cause);
            }));
  }

  private static Outcome readSegments(
      Disk disk, Map<StoreSegment, List<StoredEntry>> locationsBySegment, Outcome outcome) {
    locationsBySegment.forEach(
        (segment, locations) -> {
          try {
            outcome.entries().putAll(segment.file.readEntries(disk, locations));
          } catch (IOException _) {
            outcome.unreadableSegments().add(segment);
          }
        });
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
