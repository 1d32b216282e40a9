package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.entry.SourceStatus.HoldReason;
import org.jspecify.annotations.Nullable;

/**
 * What a reader has observed in one partition of a Kafka source. It includes messages that are not
 * committed yet, so that a close need not wait for the commit of later messages. A report stays
 * valid if its reader fails.
 *
 * @param nextOffset the reader's position
 * @param endOffset the partition's end, including open transactions
 * @param silentMillis the time for which readers have seen no new valid message
 * @param idleTime null unless the partition is idle
 * @param holdSinceMillis the clock time at which {@code holdReason} began to apply
 */
public record SourceReport(
    int partitionIndex,
    long nextOffset,
    long endOffset,
    EventTimes times,
    long silentMillis,
    WritePattern pattern,
    @Nullable IdleTime idleTime,
    HoldReason holdReason,
    long holdSinceMillis) {
  /** How a partition was written up to its last message. The ledger stores the ordinal. */
  public enum WritePattern {
    NEVER,
    /** Rarely, and the last message arrived at about its event time. */
    RARE,
    /** Rarely, and the last message arrived well after its event time. */
    RARE_DELAYED,
    BUSY
  }

  /**
   * The event times of the messages before {@code nextOffset}.
   *
   * @param reachedMillis a time on which two messages agree
   * @param maxInlierTimeMillis the latest read's leading time, which may come from a wrong clock
   * @param delayedMillis the largest time of a message that was read well after it
   * @param uncommittedMillis the highest watermark that the uncommitted rows allow, or
   *     Long.MAX_VALUE
   */
  public record EventTimes(
      long reachedMillis, long maxInlierTimeMillis, long delayedMillis, long uncommittedMillis) {}

  /** The time that an idle partition follows: the clock's, or else the topic's event time. */
  public record IdleTime(long timeMillis, boolean isClock) {}

  /** Returns the watermark that this report implies if it may follow its idle time. */
  public long computeWatermark(long delayMillis) {
    long timeMillis = Math.max(times.reachedMillis, idleTime == null ? 0 : idleTime.timeMillis);
    return Math.min(timeMillis - delayMillis, times.uncommittedMillis);
  }

  /** Returns the first report of a partition that takes over this one's producers. */
  public SourceReport createSuccessor(int index, CommittedSourceOffset committedOffset) {
    return new SourceReport(
        index,
        committedOffset.offset(),
        committedOffset.offset(),
        new EventTimes(committedOffset.reachedMillis(), 0, 0, Long.MAX_VALUE),
        0,
        pattern,
        null,
        HoldReason.SILENT,
        holdSinceMillis);
  }

  public static SourceReport readFrom(ByteReader reader) {
    int partitionIndex = reader.readVarInt();
    long nextOffset = reader.readVarLong();
    long endOffset = reader.readVarLong();
    EventTimes times =
        new EventTimes(
            reader.readVarLong(), reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    long silentMillis = reader.readVarLong();

    return new SourceReport(
        partitionIndex,
        nextOffset,
        endOffset,
        times,
        silentMillis,
        WritePattern.values()[reader.readByte()],
        reader.readOptional(() -> new IdleTime(reader.readVarLong(), reader.readBoolean())),
        HoldReason.values()[reader.readByte()],
        reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(partitionIndex).writeVarLong(nextOffset).writeVarLong(endOffset);
    writer.writeVarLong(times.reachedMillis).writeVarLong(times.maxInlierTimeMillis);
    writer.writeVarLong(times.delayedMillis).writeVarLong(times.uncommittedMillis);
    writer.writeVarLong(silentMillis).writeByte(pattern.ordinal());
    writer.writeOptional(
        idleTime, time -> writer.writeVarLong(time.timeMillis).writeBoolean(time.isClock));
    writer.writeByte(holdReason.ordinal()).writeVarLong(holdSinceMillis);
  }
}
