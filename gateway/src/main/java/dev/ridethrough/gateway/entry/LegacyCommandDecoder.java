package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.SourceRejections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes each {@link LegacyCommand}. Frozen: stored entries use these encodings. */
public final class LegacyCommandDecoder {
  private static final int UPDATE_SOURCE_TAG = 5;
  private static final int RESET_OFFSETS_TAG = 19;
  private static final int CONFIRM_CLOCK_TAG = 22;
  private static final int VERIFY_HISTORY_TAG = 23;
  private static final int OPEN_TOPIC_TAG = 24;
  private static final int COMMIT_OFFSETS_TAG = 25;
  private static final int REPORT_PARTITIONS_TAG = 26;
  private static final int HAS_GAP_FLAG = 1;
  private static final int HAS_CLUSTER_FLAG = 2;
  private static final int HAS_CYCLE_FLAG = 0x40;

  private LegacyCommandDecoder() {}

  /** Returns null, and reads nothing, if the current version has the command with {@code tag}. */
  static @Nullable LegacyCommand readCommand(ByteReader reader, int tag, int version) {
    return switch (tag) {
      case UPDATE_SOURCE_TAG ->
          new LegacyCommand.UpdateSource(Format1SourceOffset.readFrom(reader));
      case RESET_OFFSETS_TAG ->
          new LegacyCommand.ResetOffsets(reader.readVarInt(), reader.readVarLong());
      case CONFIRM_CLOCK_TAG -> new LegacyCommand.ConfirmClock();
      case VERIFY_HISTORY_TAG ->
          new LegacyCommand.VerifyHistory(reader.readVarLong(), BlockRanges.readFrom(reader));
      case OPEN_TOPIC_TAG ->
          new LegacyCommand.OpenTopic(reader.readString(), reader.readList(reader::readVarLong));
      case COMMIT_OFFSETS_TAG ->
          new LegacyCommand.CommitOffsets(
              readAdvance(reader),
              CommitCodec.readCommit(reader, reader.readByte(), version),
              version == 5 ? reader.readOptional(() -> SourceRejections.readFrom(reader)) : null);
      case REPORT_PARTITIONS_TAG ->
          new LegacyCommand.ReportPartitions(
              reader.readString(), reader.readList(() -> readReport(reader)));
      default -> null;
    };
  }

  public static LegacyCommand.Report readReport(ByteReader reader) {
    int partitionIndex = reader.readVarInt();
    long nextOffset = reader.readVarLong();
    long endOffset = reader.readVarLong();
    long reachedMillis = reader.readVarLong();
    long leadingMillis = reader.readVarLong();
    long delayedMillis = reader.readVarLong();
    long uncommittedMillis = reader.readVarLong();
    long silentMillis = reader.readVarLong();
    int patternByte = reader.readByte();
    LegacyCommand.IdleTime idleTime =
        reader.readOptional(
            () -> new LegacyCommand.IdleTime(reader.readVarLong(), reader.readBoolean()));
    LegacyCommand.HoldReason holdReason = LegacyCommand.HoldReason.values()[reader.readByte()];
    long holdSinceMillis = reader.readVarLong();
    if ((patternByte & HAS_CYCLE_FLAG) != 0) {
      // The message cycle had no effect on the ledger.
      reader.readVarLong();
      reader.readList(reader::readVarLong);
    }
    return new LegacyCommand.Report(
        partitionIndex,
        nextOffset,
        endOffset,
        reachedMillis,
        leadingMillis,
        delayedMillis,
        uncommittedMillis,
        silentMillis,
        LegacyCommand.WritePattern.values()[patternByte & ~HAS_CYCLE_FLAG],
        idleTime,
        holdReason,
        holdSinceMillis);
  }

  private static LegacyCommand.Advance readAdvance(ByteReader reader) {
    String topicId = reader.readString();
    int flags = reader.readByte();
    String gap = (flags & HAS_GAP_FLAG) == 0 ? null : reader.readString();
    String clusterId = null;
    long rowsEndMillis = 0;
    if ((flags & HAS_CLUSTER_FLAG) != 0) {
      clusterId = reader.readString();
      rowsEndMillis = reader.readVarLong();
      // The end of the batch's Kafka timestamps.
      reader.readVarLong();
    }
    List<LegacyCommand.Step> steps =
        reader.readList(
            () ->
                new LegacyCommand.Step(
                    reader.readVarInt(),
                    reader.readLong(),
                    CommittedSourceOffset.readFrom(reader)));
    return new LegacyCommand.Advance(topicId, gap, clusterId, rowsEndMillis, steps);
  }
}
