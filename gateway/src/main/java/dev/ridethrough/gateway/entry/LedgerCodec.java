package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.follower.SnapshotFragment;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.batch.BatchRejections;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.gateway.batch.SourceRejections;
import dev.ridethrough.gateway.entry.LedgerCommand.AdvanceWatermark;
import dev.ridethrough.gateway.entry.LedgerCommand.AnnounceSequence;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.entry.LedgerCommand.CountRejections;
import dev.ridethrough.gateway.entry.LedgerCommand.DeleteProducer;
import dev.ridethrough.gateway.entry.LedgerCommand.FollowClock;
import dev.ridethrough.gateway.entry.LedgerCommand.ForceClose;
import dev.ridethrough.gateway.entry.LedgerCommand.RemoveWriter;
import dev.ridethrough.gateway.entry.LedgerCommand.RenewProducer;
import dev.ridethrough.gateway.entry.LedgerCommand.ReportRefusal;
import dev.ridethrough.gateway.entry.LedgerCommand.SetEndpointError;
import dev.ridethrough.gateway.entry.LedgerRecord.Entry;
import dev.ridethrough.gateway.entry.LedgerRecord.Snapshot;
import java.util.List;
import java.util.UUID;

/** The stored form of a ledger record: a version, a tag, then the fields in declaration order. */
public final class LedgerCodec {
  public static final int VERSION = 7;

  /** The first version whose entries carry their watermarks. */
  private static final int FIRST_DECISION_VERSION = 6;

  private static final int ENTRY_TAG = 1;
  private static final int SNAPSHOT_TAG = 2;

  // CommitCodec has the command tags 1, 32 and 41.
  private static final int RENEW_PRODUCER_TAG = 2;
  private static final int DELETE_PRODUCER_TAG = 3;
  private static final int REGISTER_LOAD_TAG = 33;
  private static final int FORCE_CLOSE_TAG = 4;
  private static final int REMOVE_WRITER_TAG = 6;
  private static final int SET_ENDPOINT_ERROR_TAG = 7;
  private static final int ANNOUNCE_SEQUENCE_TAG = 8;
  private static final int LEGACY_COUNT_REJECTIONS_TAG = 9;
  private static final int REPORT_REFUSAL_TAG = 10;
  private static final int RENEW_ALL_PRODUCERS_TAG = 11;
  private static final int EXPIRE_PRODUCERS_TAG = 12;
  private static final int ADVANCE_WATERMARK_TAG = 13;
  private static final int FOLLOW_CLOCK_TAG = 14;
  private static final int DEFER_EXPIRY_TAG = 15;
  private static final int RELEASE_PANES_TAG = 16;
  private static final int ADOPT_BLOCKS_TAG = 17;
  private static final int REPORT_OFFSETS_TAG = 18;
  private static final int HOLD_WINDOWS_TAG = 19;
  private static final int COUNT_REJECTIONS_TAG = 20;
  private static final int OPEN_SOURCE_TAG = 24;
  private static final int COMMIT_SOURCE_TAG = 25;
  private static final int REPORT_SOURCE_TAG = 26;
  private static final int RESET_SOURCE_TAG = 27;

  private static final int UPDATE_PLAN_TAG = 40;
  private static final int COMMIT_TABLE_TAG = 48;
  private static final int CONFIRM_TABLES_TAG = 49;
  private static final int SET_TABLE_ERROR_TAG = 50;

  private LedgerCodec() {}

  public static byte[] encodeRecord(LedgerRecord record) {
    ByteWriter writer = new ByteWriter().writeByte(VERSION);
    switch (record) {
      case Entry entry -> {
        writer.writeByte(ENTRY_TAG).writeLong(entry.writerId()).writeVarLong(entry.sequence());
        writer.writeSignedVarLong(entry.writerClockMillis()).writeBoolean(entry.isAdmitting());
        entry.drainedPosition().writeTo(writer);
        writer.writeList(entry.commands(), command -> writeCommand(writer, command));
      }
      case Snapshot(SnapshotFragment fragment) -> {
        writer.writeByte(SNAPSHOT_TAG).writeVarLong(fragment.baseOffset());
        writer.writeLong(fragment.snapshotId()).writeVarLong(fragment.index());
        writer.writeVarLong(fragment.count()).writeBytes(fragment.bytes());
      }
    }
    return writer.toByteArray();
  }

  public static LedgerRecord decodeRecord(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int version = readVersion(reader, "ledger record");
    int tag = reader.readByte();
    return switch (tag) {
      case ENTRY_TAG ->
          new Entry(
              version,
              reader.readLong(),
              reader.readVarLong(),
              reader.readSignedVarLong(),
              reader.readBoolean(),
              LatePosition.readFrom(reader),
              reader.readList(() -> readCommand(reader, version)));
      case SNAPSHOT_TAG -> new Snapshot(readFragment(reader, version));
      default -> throw new FormatException("ledger record has unknown tag=" + tag);
    };
  }

  /** Reads the version of a record or snapshot, and refuses one that no release has written. */
  public static int readVersion(ByteReader reader, String formatName) {
    int version = reader.readVersion(formatName, VERSION);
    if (version == 3 || version == 4) {
      throw new FormatException(
          "%s has version=%d, which only unreleased commits wrote; submit the job again"
              .formatted(formatName, version));
    }
    return version;
  }

  /** Returns whether entries of {@code version} need the frozen rules of their release. */
  public static boolean isLegacyVersion(int version) {
    return version < FIRST_DECISION_VERSION;
  }

  public static int measureCommandBytes(LedgerCommand command) {
    ByteWriter writer = new ByteWriter();
    writeCommand(writer, command);
    return writer.getLength();
  }

  private static SnapshotFragment readFragment(ByteReader reader, int version) {
    long baseOffset = reader.readVarLong();
    if (version > 1) {
      return new SnapshotFragment(
          baseOffset,
          reader.readLong(),
          reader.readVarInt(),
          reader.readVarInt(),
          reader.readBytes());
    }
    // Version 1 stores the active time, and then the whole state without a version of its own.
    reader.readVarLong();
    byte[] state = reader.readBytes();
    byte[] bytes =
        new ByteWriter().writeByte(version).writeRawBytes(state, 0, state.length).toByteArray();
    return new SnapshotFragment(baseOffset, 0, 0, 1, bytes);
  }

  private static void writeCommand(ByteWriter writer, LedgerCommand command) {
    switch (command) {
      case LedgerCommand.UpdatePlan(UUID jobId, JobUpdate update, BoundaryLimit limit) ->
          limit.writeTo(
              writer.writeByte(UPDATE_PLAN_TAG).writeUuid(jobId).writeBytes(update.encodeUpdate()));
      case Commit commit -> CommitCodec.writeCommit(writer, commit);
      case LedgerCommand.CommitTable table ->
          table.commit().writeTo(writer.writeByte(COMMIT_TABLE_TAG));
      case LedgerCommand.SetTableError error ->
          writer
              .writeByte(SET_TABLE_ERROR_TAG)
              .writeVarLong(error.tableIndex())
              .writeOptional(error.message(), writer::writeString);
      case LedgerCommand.ConfirmTables(long version) ->
          writer.writeByte(CONFIRM_TABLES_TAG).writeVarLong(version);
      case AdvanceWatermark(long timeMillis, boolean isLive) ->
          writer.writeByte(ADVANCE_WATERMARK_TAG).writeVarLong(timeMillis).writeBoolean(isLive);
      case FollowClock(long limitMillis, long entryCount) ->
          writer.writeByte(FOLLOW_CLOCK_TAG).writeVarLong(limitMillis).writeVarLong(entryCount);
      case LedgerCommand.ReportOffsets report ->
          writer
              .writeByte(REPORT_OFFSETS_TAG)
              .writeVarLong(report.startMillis())
              .writeVarLong(report.endMillis())
              .writeList(report.offsets(), writer::writeVarLong);
      case LedgerCommand.ReleasePanes(long timeMillis) ->
          writer.writeByte(RELEASE_PANES_TAG).writeVarLong(timeMillis);
      case LedgerCommand.AdoptBlocks(BlockRanges blocks) ->
          blocks.writeTo(writer.writeByte(ADOPT_BLOCKS_TAG));
      case LedgerCommand.DeferExpiry() -> writer.writeByte(DEFER_EXPIRY_TAG);
      case LedgerCommand.RenewAllProducers() -> writer.writeByte(RENEW_ALL_PRODUCERS_TAG);
      case LedgerCommand.ExpireProducers(long activeMillis) ->
          writer.writeByte(EXPIRE_PRODUCERS_TAG).writeVarLong(activeMillis);
      case RenewProducer(ProducerKey key) -> key.writeTo(writer.writeByte(RENEW_PRODUCER_TAG));
      case AnnounceSequence(ProducerKey key, long sequence) ->
          key.writeTo(writer.writeByte(ANNOUNCE_SEQUENCE_TAG)).writeVarLong(sequence);
      case LedgerCommand.HoldWindows(ProducerKey key, long timeMillis) ->
          key.writeTo(writer.writeByte(HOLD_WINDOWS_TAG)).writeVarLong(timeMillis);
      case CountRejections count -> {
        writer.writeByte(COUNT_REJECTIONS_TAG).writeOptional(count.batchId(), writer::writeLong);
        writer.writeOptional(count.newestBatchId(), writer::writeLong);
        count.rejections().writeTo(writer);
      }
      case ReportRefusal(String message) ->
          writer.writeByte(REPORT_REFUSAL_TAG).writeString(message);
      case DeleteProducer(ProducerKey key) -> key.writeTo(writer.writeByte(DELETE_PRODUCER_TAG));
      case LedgerCommand.RegisterLoad load ->
          load.summary()
              .writeTo(
                  writer
                      .writeByte(REGISTER_LOAD_TAG)
                      .writeVarLong(load.expectedRegistrationCount()));
      case ForceClose(long timeMillis) ->
          writer.writeByte(FORCE_CLOSE_TAG).writeSignedVarLong(timeMillis);
      case RemoveWriter(long writerId) -> writer.writeByte(REMOVE_WRITER_TAG).writeLong(writerId);
      case SetEndpointError error ->
          writer
              .writeByte(SET_ENDPOINT_ERROR_TAG)
              .writeByte(error.role().ordinal())
              .writeOptional(error.message(), writer::writeString);
      case LedgerCommand.Legacy _ ->
          throw new IllegalArgumentException(
              "version=%d has no command=%s".formatted(VERSION, command));
      case LedgerCommand.OpenSource open -> open.topic().writeTo(writer.writeByte(OPEN_SOURCE_TAG));
      case LedgerCommand.ResetSource(SourceReset reset) ->
          reset.writeTo(writer.writeByte(RESET_SOURCE_TAG));
      case LedgerCommand.CommitSource source -> {
        source.advance().writeTo(writer.writeByte(COMMIT_SOURCE_TAG));
        writeCommand(writer, source.commit());
        writer.writeOptional(source.rejections(), rejections -> rejections.writeTo(writer));
      }
      case LedgerCommand.ReportSource(String topicId, List<SourceReport> reports) ->
          writer
              .writeByte(REPORT_SOURCE_TAG)
              .writeString(topicId)
              .writeList(reports, report -> report.writeTo(writer));
    }
  }

  private static LedgerCommand readCommand(ByteReader reader, int version) {
    int tag = reader.readByte();
    if (isLegacyVersion(version)
        && LegacyCommandDecoder.readCommand(reader, tag, version) instanceof LegacyCommand legacy) {
      return legacy;
    }
    return switch (tag) {
      case CommitCodec.COMMIT_TAG, CommitCodec.VERSIONED_COMMIT_TAG, CommitCodec.LATE_COMMIT_TAG ->
          CommitCodec.readCommit(reader, tag, version);
      case ADVANCE_WATERMARK_TAG ->
          new AdvanceWatermark(reader.readVarLong(), reader.readBoolean());
      case FOLLOW_CLOCK_TAG -> new FollowClock(reader.readVarLong(), reader.readVarLong());
      case UPDATE_PLAN_TAG ->
          new LedgerCommand.UpdatePlan(
              reader.readUuid(),
              JobUpdate.decodeUpdate(reader.readBytes()),
              isLegacyVersion(version) ? BoundaryLimit.NONE : BoundaryLimit.readFrom(reader));

      case REPORT_OFFSETS_TAG ->
          new LedgerCommand.ReportOffsets(
              reader.readVarLong(), reader.readVarLong(), reader.readList(reader::readVarLong));
      case RELEASE_PANES_TAG -> new LedgerCommand.ReleasePanes(reader.readVarLong());
      case ADOPT_BLOCKS_TAG -> new LedgerCommand.AdoptBlocks(BlockRanges.readFrom(reader));
      case COMMIT_TABLE_TAG -> new LedgerCommand.CommitTable(TableCommit.readFrom(reader, version));
      case SET_TABLE_ERROR_TAG ->
          new LedgerCommand.SetTableError(
              reader.readVarInt(), reader.readOptional(reader::readString));
      case CONFIRM_TABLES_TAG -> new LedgerCommand.ConfirmTables(reader.readVarLong());
      case DEFER_EXPIRY_TAG -> new LedgerCommand.DeferExpiry();
      case RENEW_ALL_PRODUCERS_TAG -> new LedgerCommand.RenewAllProducers();
      case EXPIRE_PRODUCERS_TAG -> new LedgerCommand.ExpireProducers(reader.readVarLong());
      case RENEW_PRODUCER_TAG -> new RenewProducer(ProducerKey.readFrom(reader, version));
      case ANNOUNCE_SEQUENCE_TAG ->
          new AnnounceSequence(ProducerKey.readFrom(reader, version), reader.readVarLong());
      case HOLD_WINDOWS_TAG ->
          new LedgerCommand.HoldWindows(
              ProducerKey.readFrom(reader, version), reader.readVarLong());
      case COUNT_REJECTIONS_TAG, LEGACY_COUNT_REJECTIONS_TAG ->
          new CountRejections(
              reader.readOptional(reader::readLong),
              tag == COUNT_REJECTIONS_TAG ? reader.readOptional(reader::readLong) : null,
              BatchRejections.readFrom(reader));
      case REPORT_REFUSAL_TAG -> new ReportRefusal(reader.readString());
      case DELETE_PRODUCER_TAG -> new DeleteProducer(ProducerKey.readFrom(reader, version));
      case REGISTER_LOAD_TAG ->
          new LedgerCommand.RegisterLoad(reader.readVarLong(), LoadSummary.readFrom(reader));
      case FORCE_CLOSE_TAG -> new ForceClose(reader.readSignedVarLong());
      case REMOVE_WRITER_TAG -> new RemoveWriter(reader.readLong());
      case SET_ENDPOINT_ERROR_TAG ->
          new SetEndpointError(
              EndpointRole.values()[reader.readByte()], reader.readOptional(reader::readString));
      case OPEN_SOURCE_TAG -> new LedgerCommand.OpenSource(TopicRanges.readFrom(reader, version));
      case RESET_SOURCE_TAG -> new LedgerCommand.ResetSource(SourceReset.readFrom(reader, version));
      case COMMIT_SOURCE_TAG ->
          new LedgerCommand.CommitSource(
              SourceAdvance.readFrom(reader),
              (Commit) readCommand(reader, version),
              reader.readOptional(() -> SourceRejections.readFrom(reader)));
      case REPORT_SOURCE_TAG ->
          new LedgerCommand.ReportSource(
              reader.readString(), reader.readList(() -> SourceReport.readFrom(reader)));
      default -> throw new FormatException("ledger command has unknown tag=" + tag);
    };
  }
}
