package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.QueryLifetime;
import dev.ridethrough.core.plan.WindowSpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The number of late records in each pane. Only the newest panes that have any are retained. */
public final class LatePanes {
  /** With 10-second panes, this covers the default retention of results. */
  static final int MAX_PANE_COUNT = 8_640;

  /** A window whose result omits {@code lateRecordCount} records, because they were late. */
  public record Window(Instant windowStart, Instant windowEnd, long lateRecordCount) {}

  private final NavigableMap<Long, Long> countsByPaneStart = new TreeMap<>();

  /** Every evicted pane starts before this time. */
  private long retainedFromMillis;

  public static LatePanes readFrom(ByteReader reader) {
    LatePanes panes = new LatePanes();
    panes.retainedFromMillis = reader.readVarLong();
    long startMillis = 0;
    for (int paneCount = reader.readVarInt(); paneCount > 0; paneCount--) {
      startMillis += reader.readVarLong();
      panes.countsByPaneStart.put(startMillis, reader.readVarLong());
    }
    return panes;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(retainedFromMillis).writeVarLong(countsByPaneStart.size());
    long previousStartMillis = 0;
    for (Map.Entry<Long, Long> pane : countsByPaneStart.entrySet()) {
      writer.writeVarLong(pane.getKey() - previousStartMillis).writeVarLong(pane.getValue());
      previousStartMillis = pane.getKey();
    }
  }

  void addRecords(long paneStartMillis, long recordCount) {
    countsByPaneStart.merge(paneStartMillis, recordCount, Long::sum);
    if (countsByPaneStart.size() > MAX_PANE_COUNT) {
      long evictedStartMillis = countsByPaneStart.pollFirstEntry().getKey();
      retainedFromMillis = Math.max(retainedFromMillis, evictedStartMillis + 1);
    }
  }

  public void addPanes(LatePanes other) {
    retainedFromMillis = Math.max(retainedFromMillis, other.retainedFromMillis);
    other.countsByPaneStart.forEach(this::addRecords);
  }

  int getPaneCount() {
    return countsByPaneStart.size();
  }

  /** Returns the earliest window start whose count is known, or null if no pane was evicted. */
  public @Nullable Instant findRetentionStart() {
    return retainedFromMillis == 0 ? null : Instant.ofEpochMilli(retainedFromMillis);
  }

  /**
   * Returns the first {@code limit} windows that have late records and end in {@code
   * [fromEndMillis, toEndMillis)}. A window that may contain an evicted pane is omitted, so every
   * count is complete.
   */
  public List<Window> listWindows(
      WindowSpec window, long fromEndMillis, long toEndMillis, int limit) {
    List<Window> windows = new ArrayList<>();
    long minEndMillis =
        Math.max(
            Math.min(fromEndMillis, QueryLifetime.UNBOUNDED_MILLIS),
            window.getFirstEndStartingFrom(getMinWindowStart(window)));
    long endMillis = window.getFirstEnd(minEndMillis - 1);
    long previousStartMillis = Long.MIN_VALUE;
    long previousEndMillis = Long.MIN_VALUE;
    long recordCount = 0;
    while (windows.size() < limit) {
      Long paneStartMillis = countsByPaneStart.ceilingKey(window.getStart(endMillis));
      if (paneStartMillis == null) {
        break;
      }
      endMillis = Math.max(endMillis, window.getFirstEnd(paneStartMillis));
      if (endMillis >= toEndMillis) {
        break;
      }
      long startMillis = window.getStart(endMillis);
      // A running sum visits each pane twice, however many windows contain it.
      recordCount +=
          sumRecords(previousEndMillis, endMillis) - sumRecords(previousStartMillis, startMillis);
      if (recordCount > 0) {
        windows.add(createWindow(startMillis, endMillis, recordCount));
      }
      previousStartMillis = startMillis;
      previousEndMillis = endMillis;
      endMillis = window.getFirstEnd(endMillis);
    }
    return windows;
  }

  /** Returns the first window that contains the newest late record, if its count is known. */
  public @Nullable Window findNewestWindow(WindowSpec window) {
    if (countsByPaneStart.isEmpty()) {
      return null;
    }
    long endMillis = window.getFirstEnd(countsByPaneStart.lastKey());
    long startMillis = window.getStart(endMillis);
    return startMillis < getMinWindowStart(window)
        ? null
        : createWindow(startMillis, endMillis, sumRecords(startMillis, endMillis));
  }

  /** A window that contains time 0 may start before it. */
  private long getMinWindowStart(WindowSpec window) {
    return retainedFromMillis == 0 ? window.getStart(window.getFirstEnd(0)) : retainedFromMillis;
  }

  private long sumRecords(long fromMillis, long toMillis) {
    return countsByPaneStart.subMap(fromMillis, toMillis).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  private static Window createWindow(long startMillis, long endMillis, long recordCount) {
    return new Window(
        Instant.ofEpochMilli(startMillis), Instant.ofEpochMilli(endMillis), recordCount);
  }
}
