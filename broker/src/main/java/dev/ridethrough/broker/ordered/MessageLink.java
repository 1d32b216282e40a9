package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.raft.RecordCodec;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.node.Transport;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes messages, and sends large ones on channels of their own. */
final class MessageLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageLink.class);
  private static final int VERSION = 1;
  static final int MIN_BULK_BYTES = 128 << 10;

  /**
   * The cluster of a message's sender, and the latest commit that it has seen.
   *
   * @param clusterId is 0 while the sender does not know it
   */
  record Origin(long clusterId, HistoryPosition position) {}

  interface Receiver {
    void handleMessage(String address, Message message, Origin origin);
  }

  private record Envelope(int version, Message message, Origin origin) {}

  private static final RecordCodec<Envelope> ENVELOPES = new RecordCodec<>(Envelope.class);

  private final Transport transport;
  private final Function<Message, Optional<Origin>> originFactory;

  /** A message for which {@code originFactory} returns no origin is dropped. */
  MessageLink(Transport transport, Function<Message, Optional<Origin>> originFactory) {
    this.transport = transport;
    this.originFactory = originFactory;
  }

  void sendMessage(String address, Message message) {
    sendMessage(List.of(address), message);
  }

  void sendMessage(Collection<String> addresses, Message message) {
    originFactory.apply(message).ifPresent(origin -> sendMessage(addresses, message, origin));
  }

  void sendMessage(Collection<String> addresses, Message message, Origin origin) {
    if (addresses.isEmpty()) {
      return;
    }
    int expectedBytes =
        message instanceof Message.Records reply ? StoredRecord.sumInlineBytes(reply.records()) : 0;
    byte[] bytes = ENVELOPES.encodeValue(new Envelope(VERSION, message, origin), expectedBytes);
    Transport.Channel channel =
        switch (message) {
          case Message.Response _ ->
              bytes.length >= MIN_BULK_BYTES
                  ? Transport.Channel.ORDERED_BULK_REPLY
                  : Transport.Channel.ORDERED_REPLY;
          case Message.StorePayload _, Message.BlobCopy _ -> Transport.Channel.ORDERED_BULK;
          default -> Transport.Channel.ORDERED;
        };
    addresses.forEach(address -> transport.sendMessage(address, channel, bytes));
  }

  void setHandler(
      Transport.Channel channel, Receiver receiver, Consumer<String> disconnectHandler) {
    transport.setHandler(
        channel,
        new Transport.Handler() {
          @Override
          public void handleMessage(String senderAddress, byte[] bytes) {
            decodeMessage(senderAddress, bytes)
                .ifPresent(
                    envelope ->
                        receiver.handleMessage(
                            senderAddress, envelope.message(), envelope.origin()));
          }

          @Override
          public void handleDisconnect(String address) {
            disconnectHandler.accept(address);
          }
        });
  }

  private static Optional<Envelope> decodeMessage(String senderAddress, byte[] bytes) {
    try {
      long version = new ByteReader(bytes).readSignedVarLong();
      if (version != VERSION) {
        throw new FormatException("version=%d, expected %d".formatted(version, VERSION));
      }
      return Optional.of(ENVELOPES.decodeValue(bytes));
    } catch (FormatException cause) {
      LOGGER.warn("Ignoring a message from {}: {}", senderAddress, cause.getMessage());
      return Optional.empty();
    }
  }
}
