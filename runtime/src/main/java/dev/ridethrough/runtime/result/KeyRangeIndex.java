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
 * few, but any order is correct. A block ends where the number of unread groups is a multiple of
 * 128.
 *
 * @param nextPosition the start of the first block after those of the index; null if there is none
 */
public record KeyRangeIndex(
    List<Block> blocks, PayloadReader.@Nullable Position nextPosition, long retainedBytes)
    implements CachedPart {
  private static final int GROUPS_PER_BLOCK = 128;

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

    private long estimateBytes() {
      return RANGE_BYTES
          + Stream.of(minimum, maximum)
              .mapToLong(bound -> bound instanceof String text ? 2L * text.length() : 0)
              .sum();
    }
  }

  /** Returns whether {@code reader} has read whole blocks only. */
  static boolean isAtBlockEnd(PayloadReader reader) {
    return !reader.hasNextRow() && isBlockEnd(reader.getUnreadGroupCount());
  }

  static boolean isAtBlockEnd(PayloadReader.Position position) {
    return position.group() == null && isBlockEnd(position.unreadGroupCount());
  }

  /**
   * Returns the start of the first block that may match, or null. {@code unreadGroupCount} is that
   * at the start of the first block to test, or that of {@code nextPosition}.
   */
  PayloadReader.@Nullable Position findMatchingBlock(int unreadGroupCount, KeyFilter filter) {
    int firstIndex =
        countBlocks(blocks.getFirst().position().unreadGroupCount())
            - countBlocks(unreadGroupCount);
    for (Block block : blocks.subList(firstIndex, blocks.size())) {
      if (filter.overlapsRanges(block.ranges())) {
        return block.position();
      }
    }
    return null;
  }

  private static boolean isBlockEnd(int unreadGroupCount) {
    return unreadGroupCount % GROUPS_PER_BLOCK == 0;
  }

  private static int countBlocks(int groupCount) {
    return Math.ceilDiv(groupCount, GROUPS_PER_BLOCK);
  }

  /**
   * Reads {@code reader}, which must be at the start of a block, to the end, or until it has read
   * {@code maxBlockCount} blocks or the block that leaves fragment {@code lastFragmentIndex}.
   */
  static KeyRangeIndex buildIndex(
      PayloadReader reader, int keyCount, int maxBlockCount, int lastFragmentIndex) {
    List<Block> blocks = new ArrayList<>();
    long retainedBytes = BLOCK_BYTES;
    while (reader.hasNextGroup()
        && blocks.size() < maxBlockCount
        && reader.getPosition().fragmentIndex() <= lastFragmentIndex) {
      List<Range> ranges = Stream.generate(Range::new).limit(keyCount).toList();
      blocks.add(new Block(reader.getPosition(), ranges));
      do {
        EncodedValues key = reader.advanceGroup().getKey();
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
          ranges.get(keyIndex).addValue(key.decodeValue(keyIndex));
        }
        reader.skipRows();
      } while (!isAtBlockEnd(reader));
      retainedBytes += BLOCK_BYTES + ranges.stream().mapToLong(Range::estimateBytes).sum();
    }
    return new KeyRangeIndex(
        blocks, reader.hasNextGroup() ? reader.getPosition() : null, retainedBytes);
  }
}
