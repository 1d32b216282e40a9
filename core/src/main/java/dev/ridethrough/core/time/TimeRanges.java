package dev.ridethrough.core.time;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An immutable set of event times, as sorted ranges that neither overlap nor touch. */
public record TimeRanges(List<TimeRange> ranges) {
  public static final TimeRanges EMPTY = new TimeRanges(List.of());

  /** Returns {@code [startMillis, endMillis)}, which is empty unless the start is smaller. */
  public static TimeRanges of(long startMillis, long endMillis) {
    return startMillis < endMillis
        ? new TimeRanges(List.of(new TimeRange(startMillis, endMillis)))
        : EMPTY;
  }

  /** Returns the union of {@code sets} with one sort, however many they are. */
  public static TimeRanges computeUnion(Stream<TimeRanges> sets) {
    List<TimeRange> ranges = new ArrayList<>();
    sets.forEach(set -> ranges.addAll(set.ranges));
    return EMPTY.addRanges(new TimeRanges(ranges));
  }

  public static TimeRanges readFrom(ByteReader reader) {
    return new TimeRanges(
        reader.readList(() -> new TimeRange(reader.readVarLong(), reader.readVarLong())));
  }

  public void writeTo(ByteWriter writer) {
    writer.writeList(
        ranges, range -> writer.writeVarLong(range.startMillis()).writeVarLong(range.endMillis()));
  }

  public boolean hasAny() {
    return !ranges.isEmpty();
  }

  public boolean containsTime(long timeMillis) {
    return findFirstAbsent(timeMillis) != timeMillis;
  }

  public boolean containsAll(TimeRanges other) {
    return !other.subtractRanges(this).hasAny();
  }

  /** Returns the smallest time at or after {@code fromMillis} that is not in this set. */
  public long findFirstAbsent(long fromMillis) {
    int index = findFirstIndexEndingAfter(fromMillis, 0);
    return index < ranges.size() && ranges.get(index).startMillis() <= fromMillis
        ? ranges.get(index).endMillis()
        : fromMillis;
  }

  public boolean containsAny(TimeRanges other) {
    int index = 0;
    for (TimeRange range : other.ranges) {
      index = findFirstIndexEndingAfter(range.startMillis(), index);
      if (index < ranges.size() && ranges.get(index).startMillis() < range.endMillis()) {
        return true;
      }
    }
    return false;
  }

  public long sumLengths() {
    return ranges.stream().mapToLong(range -> range.endMillis() - range.startMillis()).sum();
  }

  public TimeRanges addRanges(TimeRanges other) {
    if (!other.hasAny()) {
      return this;
    }
    if (!hasAny() && other.ranges.size() == 1) {
      return other;
    }
    List<TimeRange> sorted = new ArrayList<>(ranges);
    sorted.addAll(other.ranges);
    sorted.sort(Comparator.comparingLong(TimeRange::startMillis));
    List<TimeRange> union = new ArrayList<>();
    for (TimeRange range : sorted) {
      if (union.isEmpty() || union.getLast().endMillis() < range.startMillis()) {
        union.add(range);
      } else if (union.getLast().endMillis() < range.endMillis()) {
        union.add(new TimeRange(union.removeLast().startMillis(), range.endMillis()));
      }
    }
    return new TimeRanges(union);
  }

  public TimeRanges subtractRanges(TimeRanges other) {
    if (!hasAny() || !other.hasAny()) {
      return this;
    }
    List<TimeRange> difference = new ArrayList<>();
    int firstIndex = 0;
    for (TimeRange range : ranges) {
      long startMillis = range.startMillis();
      firstIndex = other.findFirstIndexEndingAfter(startMillis, firstIndex);
      for (int index = firstIndex;
          index < other.ranges.size() && other.ranges.get(index).startMillis() < range.endMillis();
          index++) {
        TimeRange removed = other.ranges.get(index);
        if (removed.startMillis() > startMillis) {
          difference.add(new TimeRange(startMillis, removed.startMillis()));
        }
        startMillis = removed.endMillis();
      }
      if (startMillis < range.endMillis()) {
        difference.add(
            startMillis == range.startMillis()
                ? range
                : new TimeRange(startMillis, range.endMillis()));
      }
    }
    return new TimeRanges(difference);
  }

  /** Returns the subset that consists of the first {@code maxCount} ranges. */
  public TimeRanges selectFirstRanges(int maxCount) {
    return ranges.size() <= maxCount
        ? this
        : new TimeRanges(List.copyOf(ranges.subList(0, maxCount)));
  }

  /** Returns a superset with at most {@code maxCount} ranges, by filling the smallest gaps. */
  public TimeRanges limitRangeCount(int maxCount) {
    if (ranges.size() <= maxCount) {
      return this;
    }
    return addRanges(
        new TimeRanges(
            IntStream.range(1, ranges.size())
                .mapToObj(
                    index ->
                        new TimeRange(
                            ranges.get(index - 1).endMillis(), ranges.get(index).startMillis()))
                .sorted(Comparator.comparingLong(gap -> gap.endMillis() - gap.startMillis()))
                .limit(ranges.size() - maxCount)
                .toList()));
  }

  public TimeRanges intersectRanges(TimeRanges other) {
    return ranges.size() <= other.ranges.size()
        ? subtractRanges(subtractRanges(other))
        : other.intersectRanges(this);
  }

  /** Searches from {@code fromIndex} on, and returns the range count if no range ends later. */
  private int findFirstIndexEndingAfter(long timeMillis, int fromIndex) {
    int low = fromIndex;
    int high = ranges.size();
    // The step doubles, so a search costs the logarithm of its distance from fromIndex.
    while (low < high) {
      int probe = Math.min(low + (low - fromIndex), (low + high) >>> 1);
      if (ranges.get(probe).endMillis() > timeMillis) {
        high = probe;
      } else {
        low = probe + 1;
      }
    }
    return low;
  }
}
