package dev.ridethrough.core.node;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /**
     * Returns a buffer with {@code byteCount} remaining bytes to receive a message into, or null
     * for {@link #handleMessage}. A direct buffer is filled without a copy. It is passed back once,
     * with the same position and limit, to {@link #handleBuffer} or {@link #releaseMessage}. A
     * transport need not call this method.
     */
    default @Nullable ByteBuffer allocateMessage(int byteCount) {
      return null;
    }

    /** Receives a message in a buffer of {@link #allocateMessage}. */
    default void handleBuffer(String senderAddress, ByteBuffer message) {
      throw new UnsupportedOperationException("allocateMessage requires handleBuffer");
    }

    /** Takes back a buffer of {@link #allocateMessage} whose message was dropped. */
    default void releaseMessage(ByteBuffer message) {}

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

  /** Sends the concatenation of {@code parts}, which are not consumed, and never change. */
  default void sendParts(String address, Channel channel, List<ByteBuffer> parts) {
    sendParts(address, channel, parts, () -> {});
  }

  /**
   * Sends the concatenation of {@code parts}, of which large direct ones are not copied.
   *
   * @param releaseListener runs once on the agent's thread, possibly within this call, when the
   *     parts' memory may be reused. It must not call the transport.
   */
  default void sendParts(
      String address, Channel channel, List<ByteBuffer> parts, Runnable releaseListener) {
    ByteBuffer message = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(part -> message.put(part.duplicate()));
    releaseListener.run();
    sendMessage(address, channel, message.array());
  }
}
