package dev.ridethrough.runtime.result;
import dev.ridethrough.core.result.codec.EncodedValues;

import dev.ridethrough.gateway.serving.PayloadReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The range of each key column in every block of a version's groups. A reader with a {@link
 * KeyFilter} decodes only the blocks that may match. Groups are stored in key order, so those are
 * few, but any order is correct.
 */
public record KeyRangeIndex(List<Block> blocks, long retainedBytes) {
  static final int GROUPS_PER_BLOCK = 128;

  private static final int BLOCK_BYTES = 192;
  private static final int RANGE_BYTES = 160;

  /** The values of one key column have one class, which is comparable. */
  @SuppressWarnings("unchecked")
  static final Comparator<Object> VALUE_ORDER =
      (left, right) -> ((Comparable<Object>) left).compareTo(right);

  record Block(PayloadReader.Position position, List<Range> ranges) {}

  /** The bounds are inclusive, and null if every value is NULL. */
  static final class Range {
    @Nullable Object minimum;
    @Nullable Object maximum;
    boolean hasNull;

    private void addValue(@Nullable Object value) {
      if (value == null) {
        hasNull = true;
        return;
      }
      if (minimum == null || VALUE_ORDER.compare(value, minimum) < 0) {
        minimum = value;
      }
      if (maximum == null || VALUE_ORDER.compare(value, maximum) > 0) {
        maximum = value;
      }
    }

    /** Counts each bound twice, since a block's position also retains a key. */
    private long estimateBytes() {
      return RANGE_BYTES
          + Stream.of(minimum, maximum)
              .mapToLong(bound -> bound instanceof String text ? 4L * text.length() : 0)
              .sum();
    }
  }

  /** Reads {@code reader}, which must be before its first group, to the end. */
  static KeyRangeIndex buildIndex(PayloadReader reader, int keyCount) {
    List<Block> blocks = new ArrayList<>();
    long retainedBytes = BLOCK_BYTES;
    while (reader.hasNextGroup()) {
      List<Range> ranges = Stream.generate(Range::new).limit(keyCount).toList();
      blocks.add(new Block(reader.getPosition(), ranges));
      for (int count = 0; count < GROUPS_PER_BLOCK && reader.hasNextGroup(); count++) {
        EncodedValues key = reader.advanceGroup().getKey();
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
          ranges.get(keyIndex).addValue(key.decodeValue(keyIndex));
        }
        reader.skipRows();
      }
      retainedBytes += BLOCK_BYTES + ranges.stream().mapToLong(Range::estimateBytes).sum();
    }
    return new KeyRangeIndex(blocks, retainedBytes);
  }
}
