package dev.ridethrough.core.status;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.control.MergerId;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A message on the status channel. Statuses stay encoded until they reach a gateway.
 *
 * @param requestId pairs a response with its request; 0 in a report
 * @param target the merger whose worker collects a report
 * @param statuses encoded {@link PartitionStatus} values by partition
 * @param suspensionReason why some worker has suspended the job, or null
 */
record StatusMessage(
    Kind kind,
    UUID jobId,
    long requestId,
    MergerId target,
    Map<Integer, byte[]> statuses,
    @Nullable String suspensionReason) {
  static final int VERSION = 1;

  enum Kind {
    REPORT,
    REQUEST,
    RESPONSE
  }

  static StatusMessage decodeMessage(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.checkVersion("status message", VERSION);
    Kind kind = Kind.values()[reader.readByte()];
    UUID jobId = reader.readUuid();
    long requestId = reader.readLong();
    MergerId target = new MergerId(reader.readVarInt(), reader.readVarInt());
    Map<Integer, byte[]> statuses = new TreeMap<>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      statuses.put(reader.readVarInt(), reader.readBytes());
    }
    String suspensionReason = reader.getRemainingBytes() > 0 ? reader.readString() : null;
    return new StatusMessage(kind, jobId, requestId, target, statuses, suspensionReason);
  }

  byte[] encodeMessage() {
    ByteWriter writer = new ByteWriter().writeByte(VERSION).writeByte(kind.ordinal());
    writer.writeUuid(jobId);
    writer.writeLong(requestId).writeVarLong(target.level()).writeVarLong(target.index());
    writer.writeList(
        statuses.entrySet(),
        entry -> writer.writeVarLong(entry.getKey()).writeBytes(entry.getValue()));
    if (suspensionReason != null) {
      writer.writeString(suspensionReason);
    }
    return writer.toByteArray();
  }
}
