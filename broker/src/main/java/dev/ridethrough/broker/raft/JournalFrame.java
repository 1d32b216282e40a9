package dev.ridethrough.broker.raft;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.persistence.RestoredRaftState;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One write to the journal: the member's term and vote, and the entries from {@code firstIndex} on,
 * which replace any earlier ones from that index. The first frame of a file holds the whole state.
 *
 * @param diskId changes whenever a process starts without proof that its disk is current
 * @param sequence is one more than that of the preceding frame
 */
record JournalFrame(
    long diskId,
    long sequence,
    int term,
    @Nullable String votedAddress,
    long commitIndex,
    Members initialMembers,
    @Nullable SnapshotChunk snapshot,
    long firstIndex,
    List<LogEntry> entries,
    ClusterIdentity identity) {
  private static final int MAGIC = 0xF7_52_41_46;

  /**
   * Version 1 has no identity, and its snapshots and entries have no term IDs. The identity of
   * version 2 has no peer terms.
   */
  private static final int VERSION = 3;

  /** The magic number, the length of the body, and the body's CRC32C. */
  private static final int HEADER_BYTES = 12;

  static JournalFrame createWithoutLog(int term, Members members, ClusterIdentity identity) {
    return new JournalFrame(0, 0, term, null, 0, members, null, 1, List.of(), identity);
  }

  byte[] encodeFrame() {
    ByteWriter writer = new ByteWriter(1024).writeRawBytes(new byte[HEADER_BYTES], 0, HEADER_BYTES);
    writer.writeByte(VERSION).writeLong(diskId).writeVarLong(sequence).writeVarLong(term);
    writer.writeOptional(votedAddress, writer::writeString).writeVarLong(commitIndex);
    RaftCodec.MEMBERS.writeValue(writer, initialMembers);
    writer.writeOptional(snapshot, chunk -> RaftCodec.writeSnapshot(writer, chunk));
    writer
        .writeVarLong(firstIndex)
        .writeList(entries, entry -> RaftCodec.writeEntry(writer, entry));
    ClusterIdentity.CODEC.writeValue(writer, identity);
    byte[] bytes = writer.toByteArray();
    int bodyBytes = bytes.length - HEADER_BYTES;
    ByteBuffer.wrap(bytes)
        .putInt(MAGIC)
        .putInt(bodyBytes)
        .putInt(computeChecksum(bytes, HEADER_BYTES, bodyBytes));
    return bytes;
  }

  /** Returns the length of the intact frame at {@code position}, or 0 if there is none. */
  static int measureFrame(ByteBuffer file, int position) {
    int maxBodyBytes = file.limit() - position - HEADER_BYTES;
    if (maxBodyBytes <= 0 || file.getInt(position) != MAGIC) {
      return 0;
    }
    int bodyBytes = file.getInt(position + 4);
    boolean isIntact =
        bodyBytes > 0
            && bodyBytes <= maxBodyBytes
            && file.getInt(position + 8)
                == computeChecksum(file.array(), position + HEADER_BYTES, bodyBytes);
    return isIntact ? HEADER_BYTES + bodyBytes : 0;
  }

  static JournalFrame decodeFrame(ByteBuffer file, int position, int frameBytes) {
    ByteReader reader =
        new ByteReader(file.array(), position + HEADER_BYTES, frameBytes - HEADER_BYTES);
    int version = reader.readVersion("Raft journal", VERSION);
    return new JournalFrame(
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readOptional(reader::readString),
        reader.readVarLong(),
        RaftCodec.MEMBERS.readValue(reader),
        reader.readOptional(() -> RaftCodec.readSnapshot(reader)),
        reader.readVarLong(),
        reader.readList(() -> RaftCodec.readEntry(reader)),
        version == 1 ? ClusterIdentity.NONE : ClusterIdentity.CODEC.readValue(reader));
  }

  private static int computeChecksum(byte[] bytes, int startIndex, int byteCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, startIndex, byteCount);
    return (int) checksum.getValue();
  }

  boolean hasEmptyLog() {
    return snapshot == null && entries.isEmpty();
  }

  /** Returns the end of the log of a frame that holds the whole state. */
  LogPosition getLastPosition() {
    if (!entries.isEmpty()) {
      return new LogPosition(entries.getLast().getTerm(), entries.getLast().getIndex());
    }
    return snapshot == null
        ? LogPosition.EMPTY
        : new LogPosition(snapshot.getTerm(), snapshot.getIndex());
  }

  /** Returns the whole state after {@code next}. It takes over this frame's list of entries. */
  JournalFrame mergeFrame(JournalFrame next) {
    entries.subList((int) (next.firstIndex - firstIndex), entries.size()).clear();
    entries.addAll(next.entries);
    return new JournalFrame(
        diskId,
        next.sequence,
        next.term,
        next.votedAddress,
        next.commitIndex,
        initialMembers,
        snapshot,
        firstIndex,
        entries,
        next.identity);
  }

  /** Converts a frame that holds the whole state. */
  RestoredRaftState toRestoredState(String address) {
    RaftModelFactory models = RaftCodec.MODELS;
    // MicroRaft fails to restore a snapshot that promotes or demotes this member.
    Members members =
        (snapshot == null ? initialMembers : Members.fromView(snapshot.getGroupMembersView()))
            .withIndex(0);
    return new RestoredRaftState(
        models
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new MemberEndpoint(address))
            .setVoting(members.voters().contains(address))
            .build(),
        members.toView(),
        models
            .createRaftTermPersistentStateBuilder()
            .setTerm(term)
            .setVotedFor(votedAddress == null ? null : new MemberEndpoint(votedAddress))
            .build(),
        snapshot == null
            ? null
            : models
                .createSnapshotEntryBuilder()
                .setIndex(snapshot.getIndex())
                .setTerm(snapshot.getTerm())
                .setGroupMembersView(snapshot.getGroupMembersView())
                .setSnapshotChunks(List.of(snapshot))
                .build(),
        entries);
  }
}
