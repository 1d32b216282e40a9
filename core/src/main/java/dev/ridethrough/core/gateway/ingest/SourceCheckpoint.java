package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The position of a job's Kafka source. Every message before a range's start has been answered. The
 * ranges are the one batch that may be in progress: fixing them in the ledger before the batch is
 * stored makes every gateway's attempt at it identical.
 *
 * @param version the ledger accepts a checkpoint only if this is one above the current version
 * @param watermarkMillis no unanswered message is expected to be earlier; holds the job's windows
 * @param topicId of the topic that the ranges refer to; empty while there are none
 * @param lastGap describes the last loss of messages that any reader has met
 * @param ranges by source partition
 */
public record SourceCheckpoint(
    long version,
    long watermarkMillis,
    String topicId,
    @Nullable String lastGap,
    List<OffsetRange> ranges) {
  static final SourceCheckpoint INITIAL = new SourceCheckpoint(0, 0, "", null, List.of());

  /** The offsets {@code [startOffset, endOffset)} of one source partition. */
  public record OffsetRange(long startOffset, long endOffset) {}

  static SourceCheckpoint readFrom(ByteReader reader) {
    long version = reader.readVarLong();
    long watermarkMillis = reader.readVarLong();
    List<OffsetRange> ranges =
        reader.readList(() -> new OffsetRange(reader.readVarLong(), reader.readVarLong()));
    return ranges.isEmpty()
        ? new SourceCheckpoint(version, watermarkMillis, "", null, ranges)
        : new SourceCheckpoint(
            version,
            watermarkMillis,
            reader.readString(),
            reader.readOptional(reader::readString),
            ranges);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(version).writeVarLong(watermarkMillis);
    writer.writeList(
        ranges, range -> writer.writeVarLong(range.startOffset).writeVarLong(range.endOffset));
    if (!ranges.isEmpty()) {
      writer.writeString(topicId).writeOptional(lastGap, writer::writeString);
    }
  }
}
