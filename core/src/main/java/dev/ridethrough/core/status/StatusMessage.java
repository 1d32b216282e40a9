package dev.ridethrough.core.status;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.control.MergerId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A message on the status channel.
 *
 * @param requestId pairs a response with its request; 0 in a report
 * @param target the merger whose worker collects a report
 * @param statuses encoded values by input of {@code target}: a {@link PartitionStatus} for a
 *     partition, and a {@link JobStatusReport} for a merger. The response to a summary request has
 *     one report.
 * @param suspensionReason why some worker has suspended the job, or null
 */
record StatusMessage(
    Kind kind,
    UUID jobId,
    long requestId,
    MergerId target,
    Map<Integer, byte[]> statuses,
    @Nullable String suspensionReason) {
  static final int VERSION = 2;

  enum Kind {
    REPORT,
    PARTITIONS_REQUEST,
    RESPONSE,
    SUMMARY_REQUEST,
    /** Concerns no job. The response has the size of the node's heap. */
    HEAP_REQUEST
  }

  /** During an upgrade, nodes of other releases send other versions, which are ignored. */
  static boolean hasCurrentVersion(byte[] bytes) {
    return new ByteReader(bytes).readByte() == VERSION;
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

  StatusMessage createResponse(Map<Integer, byte[]> responseStatuses) {
    return new StatusMessage(Kind.RESPONSE, jobId, requestId, target, responseStatuses, null);
  }

  StatusMessage createHeapResponse(long heapBytes) {
    return createResponse(Map.of(0, JsonCodec.encodeValue(VERSION, heapBytes)));
  }

  <T> List<T> decodeStatuses(Class<T> type) {
    return statuses.values().stream()
        .map(json -> JsonCodec.decodeValue(VERSION, json, type))
        .toList();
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
