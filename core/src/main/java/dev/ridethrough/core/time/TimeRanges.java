package dev.ridethrough.core.time;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** An immutable set of event times, as sorted ranges that neither overlap nor touch. */
public record TimeRanges(List<TimeRange> ranges) {
  public static final TimeRanges EMPTY = new TimeRanges(List.of());

  /** Returns {@code [startMillis, endMillis)}, which is empty unless the start is smaller. */
  public static TimeRanges of(long startMillis, long endMillis) {
    return startMillis < endMillis
        ? new TimeRanges(List.of(new TimeRange(startMillis, endMillis)))
        : EMPTY;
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
    for (TimeRange range : ranges) {
      if (range.startMillis() <= fromMillis && fromMillis < range.endMillis()) {
        return range.endMillis();
      }
    }
    return fromMillis;
  }

  public long sumLengths() {
    return ranges.stream().mapToLong(range -> range.endMillis() - range.startMillis()).sum();
  }

  public TimeRanges addRanges(TimeRanges other) {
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
    List<TimeRange> difference = new ArrayList<>();
    for (TimeRange range : ranges) {
      long startMillis = range.startMillis();
      for (TimeRange removed : other.ranges) {
        if (removed.endMillis() > startMillis && removed.startMillis() < range.endMillis()) {
          if (removed.startMillis() > startMillis) {
            difference.add(new TimeRange(startMillis, removed.startMillis()));
          }
          startMillis = removed.endMillis();
        }
      }
      if (startMillis < range.endMillis()) {
        difference.add(new TimeRange(startMillis, range.endMillis()));
      }
    }
    return new TimeRanges(difference);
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
    return subtractRanges(subtractRanges(other));
  }
}
