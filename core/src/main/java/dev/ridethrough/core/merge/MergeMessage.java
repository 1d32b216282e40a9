package dev.ridethrough.core.merge;

import dev.ridethrough.core.block.PaneDigest;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.control.MergerId;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A message on the merge channel. */
public sealed interface MergeMessage {
  int VERSION = 2;

  /** Returns the ID of the job's layout, except in the messages about appends. */
  UUID jobId();

  /**
   * Carries a batch to a merger.
   *
   * @param epoch the merger's assignment epoch as the sender knows it
   * @param planVersion the version of the sender's plan, which the receiver waits for
   */
  record Delivery(
      UUID jobId, long sequence, long epoch, int planVersion, MergerId target, PartialBatch batch)
      implements MergeMessage {}

  /**
   * Carries a batch of one window, which the root verifies with a digest. It has no response.
   *
   * @param digestSum the sum of the {@code PaneDigest} terms of the partitions in {@code batch}
   * @param blockCounts for each input, the sum of its partitions' block counts in the last pane
   */
  record EarlyDelivery(
      UUID jobId,
      int planVersion,
      MergerId target,
      long digestSum,
      List<Long> blockCounts,
      PartialBatch batch)
      implements MergeMessage {}

  /**
   * Reports that the early merge of one window may stay incomplete.
   *
   * @param isForPartitions whether it is for the partitions below {@code merger}, and not for that
   */
  record EarlyCancellation(
      UUID jobId, MergerId merger, boolean isForPartitions, int operatorIndex, long endMillis)
      implements MergeMessage {}

  /** Carries the digest of a close, which needs {@code planVersion}, from a gateway to the root. */
  record Digest(UUID jobId, int planVersion, PaneDigest digest) implements MergeMessage {}

  /**
   * Tells an alternate of the root that the sender publishes a window's early merge.
   *
   * @param isDurable false in the first message, and true once the log has the results
   */
  record EarlyPublication(
      UUID jobId, int operatorIndex, long endMillis, boolean exact, boolean isDurable)
      implements MergeMessage {}

  /**
   * Answers a delivery. It holds only while the merger's assignment has that epoch.
   *
   * @param accepted false if the merger had no memory for the batch, which must be sent again
   * @param incarnation changes when the worker has dropped its mergers by suspending the job
   */
  record Acknowledgement(UUID jobId, long sequence, long epoch, boolean accepted, long incarnation)
      implements MergeMessage {}

  /**
   * Carries the root's scale hints down the tree.
   *
   * @param target the merger that forwards them, or null at a partition's worker
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Hints(UUID jobId, @Nullable MergerId target, int operatorIndex, byte[] hints)
      implements MergeMessage {}

  /** Carries {@code content} through a third node. */
  record Relayed(UUID jobId, String originAddress, String targetAddress, MergeMessage content)
      implements MergeMessage {}

  /** Asks the receiver to append {@code record} to the job's results topic. */
  @SuppressWarnings("ArrayRecordComponent")
  record AppendRequest(UUID jobId, long sequence, byte[] record) implements MergeMessage {}

  /** Confirms that the record of a request is durable. A failed append has no response. */
  record AppendResponse(UUID jobId, long sequence) implements MergeMessage {}

  /** Opens a connection or keeps it open. Its reply does the same for acknowledgements. */
  record KeepAlive(UUID jobId, boolean isReply) implements MergeMessage {}

  static MergeMessage decodeMessage(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.checkVersion("merge message", VERSION);
    UUID jobId = reader.readUuid();
    int kind = reader.readByte();
    return switch (kind) {
      case 0 ->
          new Delivery(
              jobId,
              reader.readLong(),
              reader.readSignedVarLong(),
              reader.readVarInt(),
              readMergerId(reader),
              PartialBatch.readFrom(reader));
      case 1 ->
          new Acknowledgement(
              jobId,
              reader.readLong(),
              reader.readSignedVarLong(),
              reader.readBoolean(),
              reader.getRemainingBytes() > 0 ? reader.readLong() : 0);
      case 2 ->
          new Hints(
              jobId,
              reader.readBoolean() ? readMergerId(reader) : null,
              reader.readVarInt(),
              reader.readBytes());
      case 3 ->
          new Relayed(
              jobId, reader.readString(), reader.readString(), decodeMessage(reader.readBytes()));
      case 4 -> new AppendRequest(jobId, reader.readLong(), reader.readBytes());
      case 5 -> new AppendResponse(jobId, reader.readLong());
      case 6 -> new KeepAlive(jobId, reader.readBoolean());
      case 7 ->
          new EarlyDelivery(
              jobId,
              reader.readVarInt(),
              readMergerId(reader),
              reader.readLong(),
              reader.readList(reader::readVarLong),
              PartialBatch.readFrom(reader));
      case 8 ->
          new EarlyCancellation(
              jobId,
              readMergerId(reader),
              reader.readBoolean(),
              reader.readVarInt(),
              reader.readVarLong());
      case 9 ->
          new EarlyPublication(
              jobId,
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readBoolean(),
              reader.readBoolean());
      case 10 ->
          new Digest(
              jobId,
              reader.readVarInt(),
              new PaneDigest(reader.readVarLong(), reader.readSignedVarLong(), reader.readLong()));
      default -> throw new FormatException("merge message has unknown kind=" + kind);
    };
  }

  default byte[] encodeMessage() {
    int capacity =
        switch (this) {
          case Delivery delivery -> delivery.batch().countBytes() + 256;
          case EarlyDelivery early -> early.batch().countBytes() + 256;
          default -> 64;
        };
    ByteWriter writer = new ByteWriter(capacity).writeByte(VERSION).writeUuid(jobId());
    switch (this) {
      case Delivery delivery -> {
        writer.writeByte(0).writeLong(delivery.sequence()).writeSignedVarLong(delivery.epoch());
        writeMergerId(writer.writeVarLong(delivery.planVersion()), delivery.target());
        delivery.batch().writeTo(writer);
      }
      case Acknowledgement acknowledgement ->
          writer
              .writeByte(1)
              .writeLong(acknowledgement.sequence())
              .writeSignedVarLong(acknowledgement.epoch())
              .writeBoolean(acknowledgement.accepted())
              .writeLong(acknowledgement.incarnation());
      case Hints hints -> {
        writer.writeByte(2).writeBoolean(hints.target() != null);
        if (hints.target() != null) {
          writeMergerId(writer, hints.target());
        }
        writer.writeVarLong(hints.operatorIndex()).writeBytes(hints.hints());
      }
      case Relayed relayed ->
          writer
              .writeByte(3)
              .writeString(relayed.originAddress())
              .writeString(relayed.targetAddress())
              .writeBytes(relayed.content().encodeMessage());
      case AppendRequest request ->
          writer.writeByte(4).writeLong(request.sequence()).writeBytes(request.record());
      case AppendResponse response -> writer.writeByte(5).writeLong(response.sequence());
      case EarlyDelivery early -> {
        writeMergerId(writer.writeByte(7).writeVarLong(early.planVersion()), early.target());
        writer.writeLong(early.digestSum()).writeList(early.blockCounts(), writer::writeVarLong);
        early.batch().writeTo(writer);
      }
      case EarlyCancellation cancellation -> {
        writeMergerId(writer.writeByte(8), cancellation.merger());
        writer
            .writeBoolean(cancellation.isForPartitions())
            .writeVarLong(cancellation.operatorIndex())
            .writeVarLong(cancellation.endMillis());
      }
      case EarlyPublication publication ->
          writer
              .writeByte(9)
              .writeVarLong(publication.operatorIndex())
              .writeVarLong(publication.endMillis())
              .writeBoolean(publication.exact())
              .writeBoolean(publication.isDurable());
      case Digest(_, int planVersion, PaneDigest digest) ->
          writer
              .writeByte(10)
              .writeVarLong(planVersion)
              .writeVarLong(digest.endMillis())
              .writeSignedVarLong(digest.closedAtMillis())
              .writeLong(digest.sum());
      case KeepAlive keepAlive -> writer.writeByte(6).writeBoolean(keepAlive.isReply());
    }
    return writer.toByteArray();
  }

  private static MergerId readMergerId(ByteReader reader) {
    return new MergerId(reader.readVarInt(), reader.readVarInt());
  }

  private static void writeMergerId(ByteWriter writer, MergerId merger) {
    writer.writeVarLong(merger.level()).writeVarLong(merger.index());
  }
}
