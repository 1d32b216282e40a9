package dev.ridethrough.broker.store;

import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.node.Transport.Channel;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Joins the messages of one event-loop step into one transport message for each destination. */
final class Outbox {
  private static final int FLUSH_BYTES = 256 << 10;

  private record Destination(String address, Channel channel) {}

  private final Transport transport;
  private final Map<Destination, MessageCodec> batches = new LinkedHashMap<>();

  private final Map<Destination, Long> queuedBytes = new HashMap<>();

  Outbox(Transport transport) {
    this.transport = transport;
  }

  void addMessage(String address, Channel channel, StoreMessage message) {
    Destination destination = new Destination(address, channel);
    MessageCodec batch = batches.computeIfAbsent(destination, _ -> new MessageCodec());
    batch.addMessage(message);
    if (batch.getByteCount() >= FLUSH_BYTES) {
      batches.remove(destination);
      sendBatch(destination, batch);
    }
  }

  void flushMessages() {
    if (!batches.isEmpty()) {
      batches.forEach(this::sendBatch);
      batches.clear();
    }
  }

  /** Returns the bytes that the transport has neither written to the socket nor dropped. */
  long getQueuedBytes(String address, Channel channel) {
    return queuedBytes.getOrDefault(new Destination(address, channel), 0L);
  }

  private void addQueuedBytes(Destination destination, long byteCount) {
    if (queuedBytes.merge(destination, byteCount, Long::sum) == 0) {
      queuedBytes.remove(destination);
    }
  }

  private void sendBatch(Destination destination, MessageCodec batch) {
    MessageParts message = batch.encodeMessages();
    long byteCount = message.getByteCount();
    addQueuedBytes(destination, byteCount);
    message.sendMessage(
        transport,
        destination.address(),
        destination.channel(),
        () -> addQueuedBytes(destination, -byteCount));
    message.releaseBuffers();
  }
}
