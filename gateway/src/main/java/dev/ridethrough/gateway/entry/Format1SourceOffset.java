package dev.ridethrough.gateway.entry;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka source's position in format version 1. The ranges are one batch that may have been
 * stored, so the first reader repeats it under the same batch ID.
 *
 * @param version the ledger accepts a committed offset only if this is one above the current
 *     version
 * @param ranges by source partition
 */
public record Format1SourceOffset(
    long version,
    long watermarkMillis,
    String topicId,
    @Nullable String lastGap,
    List<OffsetRange> ranges) {
  /** The offsets {@code [startOffset, endOffset)} of one source partition. */
  public record OffsetRange(long startOffset, long endOffset) {}

  public long computeBatchId(UUID jobId) {
    return Hashing.xxh3_64().hashLongLongToLong(jobId.hashCode(), version);
  }

  public static Format1SourceOffset readFrom(ByteReader reader) {
    long version = reader.readVarLong();
    long watermarkMillis = reader.readVarLong();
    List<OffsetRange> ranges =
        reader.readList(() -> new OffsetRange(reader.readVarLong(), reader.readVarLong()));
    return ranges.isEmpty()
        ? new Format1SourceOffset(version, watermarkMillis, "", null, ranges)
        : new Format1SourceOffset(
            version,
            watermarkMillis,
            reader.readString(),
            reader.readOptional(reader::readString),
            ranges);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(version).writeVarLong(watermarkMillis);
    writer.writeList(
        ranges, range -> writer.writeVarLong(range.startOffset).writeVarLong(range.endOffset));
    if (!ranges.isEmpty()) {
      writer.writeString(topicId).writeOptional(lastGap, writer::writeString);
    }
  }
}
