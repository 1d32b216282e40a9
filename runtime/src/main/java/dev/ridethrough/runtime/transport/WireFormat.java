package dev.ridethrough.runtime.transport;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.node.Transport.Channel;
import java.time.Duration;

/**
 * The transport's protocol. A connection carries one channel's messages in one direction.
 *
 * <p>The sender writes {@link #MAGIC}, then frames: a big-endian 32-bit length and that many bytes.
 * The first frame is a {@link Handshake}. The length {@link #END_OF_STREAM} announces an orderly
 * close. The receiver writes one byte within {@link #KEEPALIVE_INTERVAL} of any data, so that the
 * sender detects a frozen or unreachable peer without waiting for TCP's retransmission backoff.
 */
final class WireFormat {
  /** The ASCII letters "RTT" and the protocol's version. */
  static final int MAGIC = 0x52_54_54_04;

  static final int END_OF_STREAM = Integer.MIN_VALUE;
  static final int MAX_HANDSHAKE_BYTES = 1024;
  static final int MAX_MESSAGE_BYTES = 1 << 30;
  static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(2);

  /** The approximate heap size of a queued message apart from its bytes. */
  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  record Handshake(String senderAddress, Channel channel) {
    private static final int VERSION = 1;

    byte[] encodeHandshake() {
      return JsonCodec.encodeValue(VERSION, this);
    }

    static Handshake decodeHandshake(byte[] bytes) {
      return JsonCodec.decodeValue(VERSION, bytes, Handshake.class);
    }
  }

  private WireFormat() {}

  static long measureMessage(int byteCount) {
    return (long) byteCount + MESSAGE_OVERHEAD_BYTES;
  }
}
