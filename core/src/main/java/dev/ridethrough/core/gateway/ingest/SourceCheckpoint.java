package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The position of a job's Kafka source. Every message before a range's start has been committed.
 * The ranges are the one batch that may be in progress.
 *
 * @param version the ledger accepts a checkpoint only if this is one above the current version
 * @param watermarkMillis no uncommitted message is expected to be earlier; holds the job's windows
 * @param topicId of the topic that the ranges refer to; empty while there are none
 * @param lastGap describes the last loss of messages that any reader has met
 * @param ranges by source partition
 * @param pendingBatchId identifies the messages in {@code ranges} until they are committed
 * @param snapshot includes the messages in {@code ranges}; null without ranges, and in format 1
 */
public record SourceCheckpoint(
    long version,
    long watermarkMillis,
    String topicId,
    @Nullable String lastGap,
    List<OffsetRange> ranges,
    @Nullable Long pendingBatchId,
    @Nullable SourceSnapshot snapshot) {
  public static final SourceCheckpoint INITIAL =
      new SourceCheckpoint(0, 0, "", null, List.of(), null, null);

  /**
   * The offsets {@code [startOffset, endOffset)} of one source partition.
   *
   * @param leaderEpoch of the offset before {@code endOffset}, if known; reveals a truncation
   */
  public record OffsetRange(long startOffset, long endOffset, @Nullable Integer leaderEpoch) {}

  /** Returns whether {@code ranges} may be uncommitted without an ID, which is so in format 1. */
  public boolean hasUnidentifiedBatch() {
    return snapshot == null && !ranges.isEmpty();
  }

  /** Returns the checkpoint that the commit of the pending batch leaves in the ledger. */
  public SourceCheckpoint completeBatch() {
    return pendingBatchId == null
        ? this
        : new SourceCheckpoint(
            version + 1, watermarkMillis, topicId, lastGap, ranges, null, snapshot);
  }

  static SourceCheckpoint readFrom(ByteReader reader, int formatVersion) {
    long version = reader.readVarLong();
    long watermarkMillis = reader.readVarLong();
    boolean isFormat1 = formatVersion == 1;
    List<OffsetRange> ranges =
        reader.readList(
            () ->
                new OffsetRange(
                    reader.readVarLong(),
                    reader.readVarLong(),
                    isFormat1 ? null : reader.readOptional(reader::readVarInt)));
    return ranges.isEmpty()
        ? new SourceCheckpoint(version, watermarkMillis, "", null, ranges, null, null)
        : new SourceCheckpoint(
            version,
            watermarkMillis,
            reader.readString(),
            reader.readOptional(reader::readString),
            ranges,
            isFormat1 ? null : reader.readOptional(reader::readLong),
            isFormat1 ? null : reader.readOptional(() -> SourceSnapshot.readFrom(reader)));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(version).writeVarLong(watermarkMillis);
    writer.writeList(
        ranges,
        range ->
            writer
                .writeVarLong(range.startOffset)
                .writeVarLong(range.endOffset)
                .writeOptional(range.leaderEpoch, epoch -> writer.writeVarLong(epoch)));
    if (!ranges.isEmpty()) {
      writer.writeString(topicId).writeOptional(lastGap, writer::writeString);
      writer.writeOptional(pendingBatchId, writer::writeLong);
      writer.writeOptional(snapshot, value -> value.writeTo(writer));
    }
  }
}
