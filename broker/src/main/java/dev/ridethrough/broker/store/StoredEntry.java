package dev.ridethrough.broker.store;

import dev.ridethrough.core.log.InputPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The location of an entry in this store.
 *
 * @param position the position of its header in the segment file
 * @param delayMillis how long after its offset it arrived from its writer, or 0 if that is unknown
 *     or negligible
 */
record StoredEntry(EntryHeader header, StoreSegment segment, int position, int delayMillis) {
  /** Stands for any longer delay as well. */
  static final int MAX_DELAY_MILLIS = 0xFFFF;

  /** Covers negligible delays, and the reordering by a reader's change of source. */
  private static final long OFFSET_MARGIN_MILLIS = 250;

  private static final long NEGLIGIBLE_DELAY_MILLIS = 100;

  static int computeDelayMillis(EntryHeader header, long arrivalOffset) {
    long delayMillis = (arrivalOffset - header.offset()) / 1_000;
    return delayMillis < NEGLIGIBLE_DELAY_MILLIS
        ? 0
        : (int) Math.min(delayMillis, MAX_DELAY_MILLIS);
  }

  static int sumBytes(List<StoredEntry> locations) {
    return locations.stream().mapToInt(location -> location.header.byteCount()).sum();
  }

  /** Returns whether a cursor from {@code start} reads an entry with these properties. */
  static boolean isSelected(
      InputPosition start, long timestampMillis, long offset, int delayMillis) {
    return timestampMillis >= start.timeMillis()
        && (delayMillis == MAX_DELAY_MILLIS
            || offset + (delayMillis + OFFSET_MARGIN_MILLIS) * 1_000 >= start.offset());
  }

  boolean isSelected(InputPosition start) {
    return isSelected(start, header.timestampMillis(), header.offset(), delayMillis);
  }

  /** Compares the locations. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StoredEntry entry
        && segment == entry.segment
        && position == entry.position;
  }

  @Override
  public int hashCode() {
    return position + Long.hashCode(segment.file.marker());
  }

  @Nullable Entry findInMemory() {
    return segment.unsyncedEntries.get(position);
  }
}
