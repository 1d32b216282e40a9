package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.batch.ResponseClaim;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;

/** The stored form of a {@link Commit}. Its tag selects the optional groups of fields. */
final class CommitCodec {
  static final int COMMIT_TAG = 1;

  /** Precedes the plan version and the end of the rows, and then the fields of COMMIT_TAG. */
  static final int VERSIONED_COMMIT_TAG = 41;

  /** Has the fields of VERSIONED_COMMIT_TAG, and a {@link LateArrival} after the blocks. */
  static final int LATE_COMMIT_TAG = 32;

  private CommitCodec() {}

  /** Writes the tag and the fields. */
  static void writeCommit(ByteWriter writer, Commit commit) {
    LateArrival lateArrival = commit.lateArrival();
    if (lateArrival == null && commit.planVersion() == 0 && commit.rowsEndMillis() == 0) {
      writer.writeByte(COMMIT_TAG);
    } else {
      writer.writeByte(lateArrival == null ? VERSIONED_COMMIT_TAG : LATE_COMMIT_TAG);
      writer.writeVarLong(commit.planVersion()).writeVarLong(commit.rowsEndMillis());
    }
    writer.writeOptional(commit.batchId(), writer::writeLong);
    commit.range().writeTo(writer);
    commit.storedPanes().writeTo(writer);
    writer.writeOptional(commit.summary(), summary -> summary.writeTo(writer));
    writer.writeOptional(
        commit.producer(),
        producer -> {
          producer.writeTo(writer);
          writer.writeOptional(producer.instanceHash(), writer::writeLong);
        });
    commit.blocks().writeTo(writer.writeBoolean(commit.reusesSequence()));
    if (lateArrival != null) {
      lateArrival.writeTo(writer);
    }
    writer.writeOptional(commit.claim(), claim -> claim.writeTo(writer));
  }

  /** Reads the fields that follow {@code tag}. */
  static Commit readCommit(ByteReader reader, int tag, int version) {
    int planVersion = tag == COMMIT_TAG ? 0 : reader.readVarInt();
    long rowsEndMillis = tag == COMMIT_TAG ? 0 : reader.readVarLong();
    return new Commit(
        reader.readOptional(reader::readLong),
        AcceptedRange.readFrom(reader),
        TimeRanges.readFrom(reader),
        reader.readOptional(() -> EventTimeSummary.readFrom(reader)),
        reader.readOptional(
            () ->
                ProducerHeaders.readFrom(reader)
                    .withInstanceHash(ProducerKey.readInstanceHash(reader, version))),
        reader.readBoolean(),
        version == 1 ? new BlockRanges() : BlockRanges.readFrom(reader),
        planVersion,
        rowsEndMillis,
        tag == LATE_COMMIT_TAG ? LateArrival.readFrom(reader) : null,
        version >= 5 ? reader.readOptional(() -> ResponseClaim.readFrom(reader, version)) : null);
  }
}
