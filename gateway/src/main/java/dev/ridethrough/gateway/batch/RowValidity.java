package dev.ridethrough.gateway.batch;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/**
 * Identifies which records of a batch one parse found invalid. Two parses of one body can differ,
 * by its content type, the job's version or the release.
 *
 * @param invalidRowsHash a hash of the invalid rows' indexes; 0 if there is none
 */
public record RowValidity(int rowCount, long invalidRowsHash) {
  public static RowValidity fromReply(IngestReply reply) {
    long hash = 0;
    for (RejectionRuns.Run run : reply.listRuns()) {
      if (run.reason() == Rejection.Reason.INVALID) {
        for (int row = run.fromRow(); row < run.toRow(); row++) {
          hash = Hashing.xxh3_64().hashLongLongToLong(hash, row);
        }
      }
    }
    return new RowValidity(reply.acceptedCount() + reply.rejections().size(), hash);
  }

  public static RowValidity fromRejections(int rowCount, Iterable<Rejection> rejections) {
    RejectionRuns runs = new RejectionRuns();
    rejections.forEach(runs::addRejection);
    return fromReply(new IngestReply(rowCount - runs.size(), runs, false));
  }

  public static RowValidity readFrom(ByteReader reader) {
    return new RowValidity(reader.readVarInt(), reader.readBoolean() ? reader.readLong() : 0);
  }

  public void writeTo(ByteWriter writer) {
    writer
        .writeVarLong(rowCount)
        .writeOptional(invalidRowsHash == 0 ? null : invalidRowsHash, writer::writeLong);
  }
}
