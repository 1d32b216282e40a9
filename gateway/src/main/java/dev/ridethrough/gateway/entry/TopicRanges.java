package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A topic as a gateway has found it, and the offsets to read, by partition index. */
public record TopicRanges(TopicIdentity identity, List<Range> ranges) {
  /** The stop offset of a source without {@code source.kafka.end}. */
  public static final long UNBOUNDED_OFFSET = Long.MAX_VALUE;

  public static final TopicRanges MISSING = new TopicRanges(TopicIdentity.MISSING, List.of());

  private static final int FIRST_VERSION_WITH_EPOCHS = 7;

  /**
   * The offsets {@code [startOffset, stopOffset)}.
   *
   * @param lookupEpoch that of the leader which has listed {@code startOffset}, if known
   */
  public record Range(long startOffset, long stopOffset, @Nullable Integer lookupEpoch) {
    public Range(long startOffset, long stopOffset) {
      this(startOffset, stopOffset, null);
    }
  }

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

  /** {@code lookupEpochs} lacks the partitions whose leader epoch is unknown. */
  public TopicRanges withLookupEpochs(Map<Integer, Integer> lookupEpochs) {
    List<Range> newRanges = new ArrayList<>();
    for (Range range : ranges) {
      newRanges.add(
          new Range(range.startOffset, range.stopOffset, lookupEpochs.get(newRanges.size())));
    }
    return new TopicRanges(identity, newRanges);
  }

  public boolean isBounded() {
    return ranges.stream().anyMatch(range -> range.stopOffset != UNBOUNDED_OFFSET);
  }

  public static TopicRanges readFrom(ByteReader reader, int version) {
    return new TopicRanges(
        TopicIdentity.readFrom(reader),
        reader.readList(
            () ->
                new Range(
                    reader.readVarLong(),
                    reader.readVarLong(),
                    version < FIRST_VERSION_WITH_EPOCHS
                        ? null
                        : reader.readOptional(reader::readVarInt))));
  }

  public void writeTo(ByteWriter writer) {
    identity.writeTo(writer);
    writer.writeList(
        ranges,
        range ->
            writer
                .writeVarLong(range.startOffset)
                .writeVarLong(range.stopOffset)
                .writeOptional(range.lookupEpoch, epoch -> writer.writeVarLong(epoch)));
  }
}
