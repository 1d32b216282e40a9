package dev.ridethrough.worker.backup;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * A message on the backup channel: entries from a primary, or a standby's load. A standby's message
 * without entries asks to start again, because it lacks a message of the session.
 *
 * @param planVersion the version of the job's plan that a standby needs to apply the entries
 */
public record BackupMessage(
    UUID jobId,
    int partition,
    BackupSession session,
    boolean fromStandby,
    long sequence,
    List<BackupEntry> entries,
    int planVersion) {
  private static final int VERSION = 2;

  /** Creates a standby's message. */
  static BackupMessage createReply(BackupMessage request, List<BackupEntry> entries) {
    return new BackupMessage(
        request.jobId, request.partition, request.session, true, 0, entries, 0);
  }

  public static BackupMessage decodeMessage(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.checkVersion("backup message", VERSION);
    UUID jobId = reader.readUuid();
    int partition = reader.readVarInt();
    BackupSession session = new BackupSession(reader.readSignedVarLong(), reader.readVarInt());
    boolean fromStandby = reader.readBoolean();
    long sequence = reader.readVarLong();
    List<BackupEntry> entries =
        new ArrayList<>(reader.readList(() -> BackupEntry.readFrom(reader)));
    int planVersion = reader.readVarInt();
    if (reader.getRemainingBytes() > 0) {
      entries.addAll(reader.readList(() -> BackupEntry.readFrom(reader)));
    }
    return new BackupMessage(
        jobId, partition, session, fromStandby, sequence, entries, planVersion);
  }

  byte[] encodeMessage() {
    ByteWriter writer =
        new ByteWriter(entries.stream().mapToInt(BackupEntry::estimateBytes).sum())
            .writeByte(VERSION)
            .writeUuid(jobId)
            .writeVarLong(partition);
    writer.writeSignedVarLong(session.epoch()).writeVarLong(session.number());
    writer.writeBoolean(fromStandby).writeVarLong(sequence);
    // Slices with late rows come last, where a standby of the previous release ignores them.
    Map<Boolean, List<BackupEntry>> entriesByLateRows =
        entries.stream().collect(Collectors.partitioningBy(BackupEntry::isSliceWithLateRows));
    return writer
        .writeList(entriesByLateRows.getOrDefault(false, List.of()), entry -> entry.writeTo(writer))
        .writeVarLong(planVersion)
        .writeList(entriesByLateRows.getOrDefault(true, List.of()), entry -> entry.writeTo(writer))
        .toByteArray();
  }
}
