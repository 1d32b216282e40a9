package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.gateway.ingest.SourceStatus.HoldReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link SourceWatermark} that a checkpoint stores, for the next reader and for the
 * job's status.
 *
 * @param eventTimeMillis the event time of the whole source; 0 until it has one
 * @param unreadOffsetCount the sum over all partitions
 * @param hold the partition that keeps {@code eventTimeMillis} behind the clock, if any does
 */
public record SourceSnapshot(
    long eventTimeMillis, long unreadOffsetCount, @Nullable Hold hold, List<Partition> partitions) {
  /** How a partition was written up to its last message. The ledger stores the ordinal. */
  public enum WritePattern {
    NEVER,
    /** Rarely, and the last message arrived at about its event time. */
    RARE,
    /** Rarely, and the last message arrived well after its event time. */
    RARE_DELAYED,
    BUSY
  }

  /** {@code sinceMillis} is the clock time at which {@code reason} began to apply. */
  public record Hold(int partitionIndex, HoldReason reason, long sinceMillis) {}

  /** {@code silentMillis} is the time for which readers have seen no new valid message. */
  public record Partition(long reachedMillis, long silentMillis, WritePattern pattern) {}

  static SourceSnapshot readFrom(ByteReader reader) {
    return new SourceSnapshot(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readOptional(
            () ->
                new Hold(
                    reader.readVarInt(),
                    HoldReason.values()[reader.readByte()],
                    reader.readVarLong())),
        reader.readList(
            () ->
                new Partition(
                    reader.readVarLong(),
                    reader.readVarLong(),
                    WritePattern.values()[reader.readByte()])));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(eventTimeMillis).writeVarLong(unreadOffsetCount);
    writer.writeOptional(
        hold,
        value ->
            writer
                .writeVarLong(value.partitionIndex)
                .writeByte(value.reason.ordinal())
                .writeVarLong(value.sinceMillis));
    writer.writeList(
        partitions,
        partition ->
            writer
                .writeVarLong(partition.reachedMillis)
                .writeVarLong(partition.silentMillis)
                .writeByte(partition.pattern.ordinal()));
  }
}
