package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** A topic as a gateway has found it, and the offsets to read, by partition index. */
public record TopicRanges(TopicIdentity identity, List<Range> ranges) {
  /** The stop offset of a source without {@code source.kafka.end}. */
  public static final long UNBOUNDED_OFFSET = Long.MAX_VALUE;

  public static final TopicRanges MISSING = new TopicRanges(TopicIdentity.MISSING, List.of());

  /** The offsets {@code [startOffset, stopOffset)}. */
  public record Range(long startOffset, long stopOffset) {}

  public static TopicRanges fromOffsets(
      TopicIdentity identity, List<Long> startOffsets, List<Long> stopOffsets) {
    return new TopicRanges(
        identity,
        IntStream.range(0, startOffsets.size())
            .mapToObj(index -> new Range(startOffsets.get(index), stopOffsets.get(index)))
            .toList());
  }

  public static TopicRanges createUnbounded(TopicIdentity identity, List<Long> startOffsets) {
    return fromOffsets(
        identity, startOffsets, Collections.nCopies(startOffsets.size(), UNBOUNDED_OFFSET));
  }

  public boolean isBounded() {
    return ranges.stream().anyMatch(range -> range.stopOffset != UNBOUNDED_OFFSET);
  }

  public static TopicRanges readFrom(ByteReader reader) {
    return new TopicRanges(
        TopicIdentity.readFrom(reader),
        reader.readList(() -> new Range(reader.readVarLong(), reader.readVarLong())));
  }

  public void writeTo(ByteWriter writer) {
    identity.writeTo(writer);
    writer.writeList(
        ranges, range -> writer.writeVarLong(range.startOffset).writeVarLong(range.stopOffset));
  }
}
