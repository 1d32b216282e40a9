package dev.ridethrough.broker.raft;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;

/** Encodes MicroRaft's messages, entries and snapshots. A snapshot has exactly one chunk. */
final class RaftCodec {
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
  static final String GROUP_ID = "ordered";
  static final RecordCodec<Members> MEMBERS = new RecordCodec<>(Members.class);

  private static final int APPEND_REQUEST = 0;
  private static final int APPEND_SUCCESS = 1;
  private static final int APPEND_FAILURE = 2;
  private static final int SNAPSHOT_REQUEST = 3;
  private static final int SNAPSHOT_RESPONSE = 4;
  private static final int PRE_VOTE_REQUEST = 5;
  private static final int PRE_VOTE_RESPONSE = 6;
  private static final int VOTE_REQUEST = 7;
  private static final int VOTE_RESPONSE = 8;

  /** MicroRaft limits a request by its entry count alone. Any prefix is a valid request too. */
  private static final int MAX_APPEND_BYTES = 512 << 10;

  private RaftCodec() {}

  static void writeEntry(ByteWriter writer, LogEntry entry) {
    writer.writeVarLong(entry.getIndex()).writeVarLong(entry.getTerm());
    if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
      writer.writeBoolean(true).writeString(MemberEndpoint.getAddress(change.getEndpoint()));
      MEMBERS.writeValue(
          writer,
          Members.fromEndpoints(entry.getIndex(), change.getMembers(), change.getVotingMembers()));
    } else {
      writer.writeBoolean(false).writeBytes((byte[]) entry.getOperation());
    }
  }

  static LogEntry readEntry(ByteReader reader) {
    return MODELS
        .createLogEntryBuilder()
        .setIndex(reader.readVarLong())
        .setTerm(reader.readVarInt())
        .setOperation(
            reader.readBoolean()
                ? createMemberChange(reader.readString(), MEMBERS.readValue(reader))
                : reader.readBytes())
        .build();
  }

  /**
   * The lists define the change. MicroRaft uses the mode only to terminate a node that applies its
   * own removal, which a member that was added again must survive.
   */
  static UpdateRaftGroupMembersOp createMemberChange(String address, Members members) {
    RaftGroupMembersView view = members.toView();
    return MODELS
        .createUpdateRaftGroupMembersOpBuilder()
        .setEndpoint(new MemberEndpoint(address))
        .setMode(MembershipChangeMode.ADD_LEARNER)
        .setMembers(view.getMembers())
        .setVotingMembers(view.getVotingMembers())
        .build();
  }

  static void writeSnapshot(ByteWriter writer, SnapshotChunk chunk) {
    writer.writeVarLong(chunk.getIndex()).writeVarLong(chunk.getTerm());
    MEMBERS.writeValue(writer, Members.fromView(chunk.getGroupMembersView()));
    writer.writeBytes((byte[]) chunk.getOperation());
  }

  static SnapshotChunk readSnapshot(ByteReader reader) {
    return MODELS
        .createSnapshotChunkBuilder()
        .setIndex(reader.readVarLong())
        .setTerm(reader.readVarInt())
        .setGroupMembersView(MEMBERS.readValue(reader).toView())
        .setOperation(reader.readBytes())
        .setSnapshotChunkCount(1)
        .build();
  }

  /** Returns the rejection of an append, which asks for the entries after {@code commitIndex}. */
  static RaftMessage createRejection(RaftEndpoint sender, int term, long commitIndex) {
    return MODELS
        .createAppendEntriesFailureResponseBuilder()
        .setSender(sender)
        .setTerm(term)
        .setExpectedNextIndex(commitIndex + 1)
        .build();
  }

  /** Writes {@code message} of a member that has committed up to {@code commitIndex}. */
  static void writeMessage(ByteWriter writer, RaftMessage message, long commitIndex) {
    writer.writeVarLong(message.getTerm());
    switch (message) {
      case AppendEntriesRequest request ->
          writer
              .writeByte(APPEND_REQUEST)
              .writeVarLong(request.getPreviousLogTerm())
              .writeVarLong(request.getPreviousLogIndex())
              .writeVarLong(request.getCommitIndex())
              .writeVarLong(request.getFlowControlSequenceNumber())
              .writeList(limitEntries(request.getLogEntries()), entry -> writeEntry(writer, entry));
      case AppendEntriesSuccessResponse response ->
          writer
              .writeByte(APPEND_SUCCESS)
              .writeVarLong(response.getLastLogIndex())
              .writeVarLong(response.getFlowControlSequenceNumber());
      case AppendEntriesFailureResponse _ ->
          writer.writeByte(APPEND_FAILURE).writeVarLong(commitIndex);
      case InstallSnapshotRequest request -> {
        writer
            .writeByte(SNAPSHOT_REQUEST)
            .writeBoolean(request.isSenderLeader())
            .writeVarLong(request.getSnapshotTerm())
            .writeVarLong(request.getSnapshotIndex())
            .writeVarLong(request.getFlowControlSequenceNumber());
        MEMBERS.writeValue(writer, Members.fromView(request.getGroupMembersView()));
        writer.writeOptional(request.getSnapshotChunk(), chunk -> writeSnapshot(writer, chunk));
      }
      // Without its flow control number, the leader also answers a response that comes late.
      case InstallSnapshotResponse response ->
          writer.writeByte(SNAPSHOT_RESPONSE).writeVarLong(response.getSnapshotIndex());
      case PreVoteRequest request ->
          writer
              .writeByte(PRE_VOTE_REQUEST)
              .writeVarLong(request.getLastLogTerm())
              .writeVarLong(request.getLastLogIndex());
      case PreVoteResponse response ->
          writer.writeByte(PRE_VOTE_RESPONSE).writeBoolean(response.isGranted());
      case VoteRequest request ->
          writer
              .writeByte(VOTE_REQUEST)
              .writeVarLong(request.getLastLogTerm())
              .writeVarLong(request.getLastLogIndex());
      case VoteResponse response ->
          writer.writeByte(VOTE_RESPONSE).writeBoolean(response.isGranted());
      default -> throw new IllegalArgumentException("unsupported message=" + message);
    }
  }

  static List<LogEntry> limitEntries(List<LogEntry> entries) {
    int entryCount = 0;
    for (long byteCount = 0;
        entryCount < entries.size() && byteCount < MAX_APPEND_BYTES;
        entryCount++) {
      byteCount +=
          entries.get(entryCount).getOperation() instanceof byte[] bytes ? bytes.length : 0;
    }
    return entries.subList(0, entryCount);
  }

  static RaftMessage readMessage(ByteReader reader, RaftEndpoint sender) {
    int term = reader.readVarInt();
    int type = reader.readByte();
    return switch (type) {
      case APPEND_REQUEST ->
          MODELS
              .createAppendEntriesRequestBuilder()
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm(reader.readVarInt())
              .setPreviousLogIndex(reader.readVarLong())
              .setCommitIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .setLogEntries(reader.readList(() -> readEntry(reader)))
              .build();
      case APPEND_SUCCESS ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .build();
      case APPEND_FAILURE -> createRejection(sender, term, reader.readVarLong());
      case SNAPSHOT_REQUEST ->
          MODELS
              .createInstallSnapshotRequestBuilder()
              .setSender(sender)
              .setTerm(term)
              .setSenderLeader(reader.readBoolean())
              .setSnapshotTerm(reader.readVarInt())
              .setSnapshotIndex(reader.readVarLong())
              .setFlowControlSequenceNumber(reader.readVarLong())
              .setGroupMembersView(MEMBERS.readValue(reader).toView())
              .setSnapshotChunk(reader.readOptional(() -> readSnapshot(reader)))
              .setTotalSnapshotChunkCount(1)
              .setSnapshottedMembers(List.of(sender))
              .build();
      case SNAPSHOT_RESPONSE ->
          MODELS
              .createInstallSnapshotResponseBuilder()
              .setSender(sender)
              .setTerm(term)
              .setSnapshotIndex(reader.readVarLong())
              .build();
      default -> readElectionMessage(reader, type, sender, term);
    };
  }

  private static RaftMessage readElectionMessage(
      ByteReader reader, int type, RaftEndpoint sender, int term) {
    return switch (type) {
      case PRE_VOTE_REQUEST ->
          MODELS
              .createPreVoteRequestBuilder()
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm(reader.readVarInt())
              .setLastLogIndex(reader.readVarLong())
              .build();
      case PRE_VOTE_RESPONSE ->
          MODELS
              .createPreVoteResponseBuilder()
              .setSender(sender)
              .setTerm(term)
              .setGranted(reader.readBoolean())
              .build();
      // The pre-vote has already checked that a majority has no leader.
      case VOTE_REQUEST ->
          MODELS
              .createVoteRequestBuilder()
              .setSender(sender)
              .setTerm(term)
              .setSticky(false)
              .setLastLogTerm(reader.readVarInt())
              .setLastLogIndex(reader.readVarLong())
              .build();
      case VOTE_RESPONSE ->
          MODELS
              .createVoteResponseBuilder()
              .setSender(sender)
              .setTerm(term)
              .setGranted(reader.readBoolean())
              .build();
      default -> throw new FormatException("unknown Raft message type=" + type);
    };
  }
}
