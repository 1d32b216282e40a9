package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A mutable set of block sequences, which is small while they are mostly consecutive. */
public final class SequenceRanges {
  /** The inclusive start and the exclusive end of each range, in strictly ascending order. */
  private final LongArrayList bounds = new LongArrayList(2);

  public static SequenceRanges readFrom(ByteReader reader) {
    SequenceRanges ranges = new SequenceRanges();
    long end = 0;
    for (int count = reader.readVarInt(); count > 0; count--) {
      long start = end + reader.readVarLong();
      end = start + reader.readVarLong();
      ranges.addRange(start, end);
    }
    return ranges;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(bounds.size() / 2);
    for (int index = 0; index < bounds.size(); index++) {
      writer.writeVarLong(bounds.getLong(index) - (index == 0 ? 0 : bounds.getLong(index - 1)));
    }
  }

  /** Adds the non-empty range {@code [start, end)}. */
  public void addRange(long start, long end) {
    replaceBounds(start, end, 0);
  }

  /** Removes the non-empty range {@code [start, end)}. */
  public void removeRange(long start, long end) {
    replaceBounds(start, end, 1);
  }

  /** An end of the range becomes a bound if the count of bounds before it has {@code parity}. */
  private void replaceBounds(long start, long end, int parity) {
    int firstIndex = countBoundsUpTo(start - 1);
    int endIndex = countBoundsUpTo(end);
    bounds.removeElements(firstIndex, endIndex);
    if (endIndex % 2 == parity) {
      bounds.add(firstIndex, end);
    }
    if (firstIndex % 2 == parity) {
      bounds.add(firstIndex, start);
    }
  }

  public void addAll(SequenceRanges other) {
    for (int index = 0; index < other.bounds.size(); index += 2) {
      addRange(other.bounds.getLong(index), other.bounds.getLong(index + 1));
    }
  }

  public void removeAll(SequenceRanges other) {
    for (int index = other.bounds.size() - 2; index >= 0; index -= 2) {
      removeRange(other.bounds.getLong(index), other.bounds.getLong(index + 1));
    }
  }

  public boolean isEmpty() {
    return bounds.isEmpty();
  }

  /** Returns the lowest sequence of a non-empty set. */
  public long getFirstSequence() {
    return bounds.getLong(0);
  }

  /** Returns the highest sequence of a non-empty set. */
  public long getLastSequence() {
    return bounds.getLong(bounds.size() - 1) - 1;
  }

  public int getRangeCount() {
    return bounds.size() / 2;
  }

  public long countSequences() {
    long count = 0;
    for (int index = 0; index < bounds.size(); index += 2) {
      count += bounds.getLong(index + 1) - bounds.getLong(index);
    }
    return count;
  }

  public boolean containsRange(long start, long end) {
    int index = countBoundsUpTo(start);
    return index % 2 == 1 && end <= bounds.getLong(index);
  }

  public boolean containsAll(SequenceRanges other) {
    for (int index = 0; index < other.bounds.size(); index += 2) {
      if (!containsRange(other.bounds.getLong(index), other.bounds.getLong(index + 1))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SequenceRanges ranges && bounds.equals(ranges.bounds);
  }

  @Override
  public int hashCode() {
    return bounds.hashCode();
  }

  @Override
  public String toString() {
    return bounds.toString();
  }

  private int countBoundsUpTo(long sequence) {
    int index = Arrays.binarySearch(bounds.elements(), 0, bounds.size(), sequence);
    return index >= 0 ? index + 1 : -index - 1;
  }
}
