package dev.ridethrough.core.node;

import java.nio.ByteBuffer;
import java.util.List;

/** Messages between nodes. A message may be lost, repeated or delayed, but is never altered. */
public interface Transport {
  /** A class of messages. A large message on one channel does not delay another channel. */
  enum Channel {
    HEARTBEAT,
    BACKUP,
    MERGE,
    STATUS,
    /** Input records, to a block store. */
    STORE_APPEND,
    /** Small requests to a block store. */
    STORE_REQUEST,
    /** Inventories and copies between block stores. */
    STORE_REPAIR,
    /** Acknowledgements and other small messages from a block store. */
    STORE_REPLY,
    /** Input records, to live readers. */
    STORE_LIVE,
    /** Input records, to replay readers. */
    STORE_REPLAY,
    /** Raft and other small messages between the voters of the log. */
    RAFT,
    /** Raft snapshots, to a voter that has fallen behind. */
    RAFT_SNAPSHOT,
    /** Small requests about ordered topics, to a voter. */
    ORDERED,
    /** Large records of ordered topics, to a voter. */
    ORDERED_BULK,
    /** Small replies and records from a voter. */
    ORDERED_REPLY,
    /** Large records from a voter. */
    ORDERED_BULK_REPLY
  }

  /** Receives one channel's events on the agent's thread. */
  interface Handler {
    void handleMessage(String senderAddress, byte[] message);

    /** Reports that a connection with {@code address} was closed by the peer or refused. */
    default void handleDisconnect(String address) {}

    /** Returns false if the agent's next step may wait for its idle interval after a message. */
    default boolean requiresStep() {
      return true;
    }
  }

  void setHandler(Channel channel, Handler handler);

  /**
   * Queues {@code message} for {@code address}, which may be this node's own. Drops it if the peer
   * is unreachable or its queue is full. The caller must not modify the array afterwards.
   */
  void sendMessage(String address, Channel channel, byte[] message);

  /** Sends the concatenation of {@code parts}, which are on the heap, and are not consumed. */
  default void sendParts(String address, Channel channel, List<ByteBuffer> parts) {
    ByteBuffer message = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(part -> message.put(part.duplicate()));
    sendMessage(address, channel, message.array());
  }
}
