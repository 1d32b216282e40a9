package dev.ridethrough.core.worker.backup;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;
import java.util.UUID;

/**
 * A message on the backup channel: entries from a primary, or a standby's load. A standby's message
 * without entries asks to start again, because it lacks a message of the session.
 */
public record BackupMessage(
    UUID jobId,
    int partition,
    BackupSession session,
    boolean fromStandby,
    long sequence,
    List<BackupEntry> entries) {
  private static final int VERSION = 2;

  public static BackupMessage decodeMessage(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.checkVersion("backup message", VERSION);
    return new BackupMessage(
        reader.readUuid(),
        reader.readVarInt(),
        new BackupSession(reader.readSignedVarLong(), reader.readVarInt()),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readList(() -> BackupEntry.readFrom(reader)));
  }

  /** Returns whether it concerns an aggregation or an operator that a later update has added. */
  public boolean exceedsPlan(int aggregationCount, int operatorCount) {
    return entries.stream()
        .anyMatch(
            entry ->
                switch (entry) {
                  case BackupEntry.Keys keys -> keys.aggregationIndex() >= aggregationCount;
                  case BackupEntry.Window window -> window.operatorIndex() >= operatorCount;
                  case BackupEntry.Checkpoint checkpoint ->
                      checkpoint.panes().stream()
                          .anyMatch(pane -> pane.segments().size() > aggregationCount);
                  default -> false;
                });
  }

  byte[] encodeMessage() {
    ByteWriter writer =
        new ByteWriter(entries.stream().mapToInt(BackupEntry::estimateBytes).sum())
            .writeByte(VERSION)
            .writeUuid(jobId)
            .writeVarLong(partition);
    writer.writeSignedVarLong(session.epoch()).writeVarLong(session.number());
    writer.writeBoolean(fromStandby).writeVarLong(sequence);
    return writer.writeList(entries, entry -> entry.writeTo(writer)).toByteArray();
  }
}
