package dev.ridethrough.worker.backup;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.worker.state.approximation.BackupHeader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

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
  private static final int VERSION = 3;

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
    BackupSession session = new BackupSession(reader.readLong(), reader.readVarInt());
    boolean fromStandby = reader.readBoolean();
    long sequence = reader.readVarLong();
    List<BackupEntry> entries = reader.readList(() -> BackupEntry.readFrom(reader));
    int planVersion = reader.readVarInt();
    return new BackupMessage(
        jobId, partition, session, fromStandby, sequence, entries, planVersion);
  }

  public boolean hasSelfContainedBackup() {
    return entries.stream()
        .anyMatch(entry -> entry instanceof BackupEntry.Window window && window.keyPane() != null);
  }

  public boolean omitsValues() {
    return entries.stream()
        .flatMap(
            entry ->
                switch (entry) {
                  case BackupEntry.Window window -> Stream.of(window.segment());
                  case BackupEntry.OpenPanes open ->
                      open.panes().stream().flatMap(pane -> pane.segments().stream());
                  default -> Stream.empty();
                })
        .anyMatch(backup -> BackupHeader.fromBackup(backup).omitsValues());
  }

  /** Sends this message without a copy of its buffer, and returns its size. */
  int sendTo(Transport transport, String address) {
    ByteWriter writer =
        new ByteWriter(entries.stream().mapToInt(BackupEntry::estimateBytes).sum())
            .writeByte(VERSION)
            .writeUuid(jobId)
            .writeVarLong(partition);
    writer.writeLong(session.senderIncarnation()).writeVarLong(session.number());
    writer.writeBoolean(fromStandby).writeVarLong(sequence);
    writer.writeList(entries, entry -> entry.writeTo(writer)).writeVarLong(planVersion);
    transport.sendParts(
        address,
        Transport.Channel.BACKUP,
        List.of(ByteBuffer.wrap(writer.getBuffer(), 0, writer.getLength())));
    return writer.getLength();
  }
}
