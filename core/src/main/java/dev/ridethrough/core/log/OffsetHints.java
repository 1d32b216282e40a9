package dev.ridethrough.core.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** For some event times, the offset in each log partition from which to read the later panes. */
public final class OffsetHints {
  private static final int MAX_HINT_COUNT = 256;

  /** Takeovers start at recent times, so their hints are never dropped. */
  private static final int RECENT_HINT_COUNT = 16;

  /**
   * The offsets, by log partition, for the panes from {@code timeMillis} on. The last element also
   * applies to all further log partitions.
   */
  public record Hint(long timeMillis, List<Long> offsets) {
    long getOffset(int logPartition) {
      return offsets.get(Math.min(logPartition, offsets.size() - 1));
    }
  }

  private final NavigableMap<Long, Hint> hints = new TreeMap<>();

  /**
   * Returns the shortest equivalent offsets for a {@link Hint}. The block store's offsets are all
   * equal, so its hints have a constant size.
   */
  public static List<Long> compactOffsets(List<Long> offsets) {
    int size = offsets.size();
    while (size > 1 && offsets.get(size - 2).equals(offsets.getLast())) {
      size--;
    }
    return List.copyOf(offsets.subList(0, size));
  }

  /** Adds or replaces a hint. Beyond the limit, the hint with the closest neighbors is dropped. */
  public void addHint(Hint hint) {
    hints.put(hint.timeMillis(), hint);
    if (hints.size() > MAX_HINT_COUNT) {
      List<Long> times = List.copyOf(hints.keySet());
      IntStream.range(1, times.size() - RECENT_HINT_COUNT)
          .boxed()
          .min(Comparator.comparingLong(index -> times.get(index + 1) - times.get(index - 1)))
          .ifPresent(index -> hints.remove(times.get(index)));
    }
  }

  /** Returns the offset of the latest hint at or before {@code timeMillis}, or 0. */
  public long findOffset(int logPartition, long timeMillis) {
    Map.Entry<Long, Hint> entry = hints.floorEntry(timeMillis);
    return entry == null ? 0 : entry.getValue().getOffset(logPartition);
  }

  /** Returns the time of the hint that {@link #findOffset} uses, or 0. */
  public long findHintTimeMillis(long timeMillis) {
    return Objects.requireNonNullElse(hints.floorKey(timeMillis), 0L);
  }

  /** Removes the hints that no time from {@code timeMillis} on uses. */
  public void removeBefore(long timeMillis) {
    hints.headMap(findHintTimeMillis(timeMillis)).clear();
  }

  public void removeAfter(long timeMillis) {
    hints.tailMap(timeMillis, false).clear();
  }

  /** Makes every hint for {@code logPartition} 0. */
  public void resetPartition(int logPartition) {
    hints.replaceAll(
        (timeMillis, hint) -> {
          List<Long> offsets = new ArrayList<>(hint.offsets());
          offsets.set(logPartition, 0L);
          return new Hint(timeMillis, offsets);
        });
  }

  public List<Hint> listHints() {
    return List.copyOf(hints.values());
  }
}
