package dev.ridethrough.broker.raft;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.node.Transport;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries reports and Raft messages between brokers. Every message names the process that it is
 * for, so what a process accepts was sent after its start, and by its own cluster.
 */
final class PeerLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
  private static final RecordCodec<PeerReport> REPORTS = new RecordCodec<>(PeerReport.class);
  private static final RecordCodec<HistoryComparison.Sample> SAMPLES =
      new RecordCodec<>(HistoryComparison.Sample.class);
  private static final int VERSION = 1;

  private static final RecordCodec<LogPosition> POSITIONS = new RecordCodec<>(LogPosition.class);
  private static final RecordCodec<Envelope> ENVELOPES = new RecordCodec<>(Envelope.class);
  private static final int RAFT_MESSAGE = 0;
  private static final int REPORT = 1;
  private static final int LEADER_SYNC = 2;
  private static final int HEARTBEAT = 3;
  private static final int RELAY_REQUEST = 4;
  private static final int RELAYED_REPORT = 5;

  /** {@code address} is the receiver's on the way to the relay, and the sender's from there. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Envelope(String address, boolean requestsRelay, byte[] message) {}

  interface Receiver {
    /** Reports a process that has not heard of this one, or that this one has not heard of. */
    void handleNewPeer(String address);

    void handleReport(
        String address,
        long clusterId,
        long incarnation,
        PeerReport report,
        HistoryComparison.Sample sample,
        boolean isRelayed);

    /** Reports that the broker at {@code address} hears no report that is not relayed. */
    void handleRelayRequest(String address);

    void handleForeignReport(PeerReport report);

    void handleRaftMessage(RaftMessage message);

    void handleHeartbeat(String address, int term);

    /** See {@link FollowerCommit}. */
    void handleLeaderSync(String address, LogPosition position);
  }

  private final Transport transport;
  private final IdentityTracker identity;
  private final long incarnation;
  private final Map<String, Long> peerIncarnations = new HashMap<>();
  private final Set<String> foreignAddresses = new HashSet<>();

  PeerLink(Transport transport, IdentityTracker identity, long incarnation) {
    this.transport = transport;
    this.identity = identity;
    this.incarnation = incarnation;
  }

  /**
   * Sends a report directly, and through each of {@code relayAddresses}.
   *
   * @param requestsRelay asks the receiver to have its own reports relayed
   */
  void sendReport(
      String address,
      PeerReport report,
      HistoryComparison.Sample sample,
      List<String> relayAddresses,
      boolean requestsRelay) {
    ByteWriter writer = startMessage(address).writeByte(REPORT);
    REPORTS.writeValue(writer, report);
    SAMPLES.writeValue(writer, sample);
    byte[] message = writer.toByteArray();
    transport.sendMessage(address, Transport.Channel.RAFT, message);
    relayAddresses.forEach(
        relay -> sendEnvelope(relay, RELAY_REQUEST, new Envelope(address, requestsRelay, message)));
  }

  private void sendEnvelope(String address, int type, Envelope envelope) {
    ByteWriter writer = startMessage(address).writeByte(type);
    ENVELOPES.writeValue(writer, envelope);
    transport.sendMessage(address, Transport.Channel.RAFT, writer.toByteArray());
  }

  /** Tells a follower that this process leads in {@code term}. It gets no response. */
  void sendHeartbeat(String address, int term) {
    ByteWriter writer = startMessage(address).writeByte(HEARTBEAT).writeVarLong(term);
    transport.sendMessage(address, Transport.Channel.RAFT, writer.toByteArray());
  }

  void sendLeaderSync(String address, LogPosition position) {
    ByteWriter writer = startMessage(address).writeByte(LEADER_SYNC);
    POSITIONS.writeValue(writer, position);
    transport.sendMessage(address, Transport.Channel.RAFT, writer.toByteArray());
  }

  /** Addresses {@code message} to the present process at {@code address}, and returns its send. */
  Runnable prepareSend(String address, RaftMessage message, long commitIndex) {
    ByteWriter writer = startMessage(address).writeByte(RAFT_MESSAGE);
    RaftCodec.writeMessage(writer, message, commitIndex);
    Transport.Channel channel =
        message instanceof InstallSnapshotRequest request && request.getSnapshotChunk() != null
            ? Transport.Channel.RAFT_SNAPSHOT
            : Transport.Channel.RAFT;
    return () -> transport.sendMessage(address, channel, writer.toByteArray());
  }

  private ByteWriter startMessage(String address) {
    return new ByteWriter(512)
        .writeByte(VERSION)
        .writeLong(identity.getClusterId())
        .writeLong(incarnation)
        .writeLong(peerIncarnations.getOrDefault(address, 0L));
  }

  void receiveMessage(String address, byte[] message, Receiver receiver) {
    receiveMessage(address, message, receiver, false);
  }

  private void receiveMessage(
      String address, byte[] message, Receiver receiver, boolean isRelayed) {
    ByteReader reader = new ByteReader(message);
    try {
      reader.checkVersion("Raft message", VERSION);
      long clusterId = reader.readLong();
      long peerIncarnation = reader.readLong();
      long targetIncarnation = reader.readLong();
      int type = reader.readByte();
      if (isForeign(address, clusterId)) {
        if (type == REPORT) {
          receiver.handleForeignReport(REPORTS.readValue(reader));
        }
        return;
      }

      if (!Objects.equals(peerIncarnations.put(address, peerIncarnation), peerIncarnation)) {
        receiver.handleNewPeer(address);
      }
      if (targetIncarnation != incarnation) {
        receiver.handleNewPeer(address);
      } else if (type == RELAY_REQUEST) {
        Envelope envelope = ENVELOPES.readValue(reader);
        sendEnvelope(
            envelope.address,
            RELAYED_REPORT,
            new Envelope(address, envelope.requestsRelay, envelope.message));
      } else if (type == RELAYED_REPORT) {
        Envelope envelope = ENVELOPES.readValue(reader);
        if (envelope.requestsRelay) {
          receiver.handleRelayRequest(envelope.address);
        }
        receiveMessage(envelope.address, envelope.message, receiver, true);
      } else if (type == HEARTBEAT) {
        receiver.handleHeartbeat(address, reader.readVarInt());
      } else if (type == LEADER_SYNC) {
        receiver.handleLeaderSync(address, POSITIONS.readValue(reader));
      } else if (type == REPORT) {
        receiver.handleReport(
            address,
            clusterId,
            peerIncarnation,
            REPORTS.readValue(reader),
            SAMPLES.readValue(reader),
            isRelayed);
      } else {
        receiver.handleRaftMessage(RaftCodec.readMessage(reader, new MemberEndpoint(address)));
      }
    } catch (FormatException cause) {
      LOGGER.warn("Ignoring a message from {}: {}", address, cause.getMessage());
    }
  }

  private boolean isForeign(String address, long clusterId) {
    boolean isForeign =
        clusterId != 0 && identity.getClusterId() != 0 && clusterId != identity.getClusterId();
    if (isForeign && foreignAddresses.add(address)) {
      LOGGER.error(
          "Ignoring the broker at {}: its data directory has clusterId={}, expected {}",
          address,
          clusterId,
          identity.getClusterId());
    }
    return isForeign;
  }
}
