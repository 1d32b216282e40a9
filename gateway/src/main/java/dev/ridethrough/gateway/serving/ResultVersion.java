package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.ResultPayloadCodec;
import java.util.List;

/**
 * The index entry of one version of one window. Its groups stay in the log.
 *
 * @param version the offset of the record that made this the current version
 * @param publishedAtMillis the largest append time up to that record
 * @param fragmentOffsets the offset of each fragment, in payload order; none if there are no groups
 * @param byteCount the size of the payload
 */
public record ResultVersion(
    long windowEndMillis,
    long version,
    ResultStatus status,
    long closedAtMillis,
    long publishedAtMillis,
    List<Long> fragmentOffsets,
    long byteCount,
    Revision revision) {
  /** The {@code closedAtMillis} of an unavailable version whose window had not closed. */
  public static final long OPEN = 0;

  /** Creates a version of a job without allowed lateness. */
  public ResultVersion(
      long windowEndMillis,
      long version,
      ResultStatus status,
      long closedAtMillis,
      long publishedAtMillis,
      List<Long> fragmentOffsets,
      long byteCount) {
    this(
        windowEndMillis,
        version,
        status,
        closedAtMillis,
        publishedAtMillis,
        fragmentOffsets,
        byteCount,
        Revision.getFirst(status == ResultStatus.EXACT));
  }

  public boolean isOpen() {
    return status == ResultStatus.UNAVAILABLE && closedAtMillis == OPEN;
  }

  static ResultVersion readFrom(ByteReader reader) {
    long windowEndMillis = reader.readVarLong();
    long version = reader.readVarLong();
    return new ResultVersion(
        windowEndMillis,
        version,
        ResultPayloadCodec.readStatus(reader),
        windowEndMillis + reader.readSignedVarLong(),
        windowEndMillis + reader.readSignedVarLong(),
        List.copyOf(reader.readList(() -> version - reader.readVarLong())),
        reader.readVarLong());
  }

  ResultVersion withRevision(Revision newRevision) {
    return new ResultVersion(
        windowEndMillis,
        version,
        status,
        closedAtMillis,
        publishedAtMillis,
        fragmentOffsets,
        byteCount,
        newRevision);
  }

  /** Returns the same content as a final version that the record at {@code offset} publishes. */
  ResultVersion createFinalVersion(long offset, long timeMillis) {
    return new ResultVersion(
        windowEndMillis,
        offset,
        status,
        closedAtMillis,
        timeMillis,
        fragmentOffsets,
        byteCount,
        new Revision(revision.round(), revision.number(), true));
  }

  /** Returns the offsets of at most {@code maxCount} fragments, from {@code fromIndex} on. */
  List<Long> selectOffsets(int fromIndex, int maxCount) {
    return fragmentOffsets.subList(
        fromIndex, Math.min(fromIndex + maxCount, fragmentOffsets.size()));
  }

  /** Omits the revision, which only a job with allowed lateness stores. */
  void writeTo(ByteWriter writer) {
    writer
        .writeVarLong(windowEndMillis)
        .writeVarLong(version)
        .writeByte(ResultPayloadCodec.encodeStatus(status))
        .writeSignedVarLong(closedAtMillis - windowEndMillis)
        .writeSignedVarLong(publishedAtMillis - windowEndMillis)
        .writeList(fragmentOffsets, offset -> writer.writeVarLong(version - offset))
        .writeVarLong(byteCount);
  }
}
