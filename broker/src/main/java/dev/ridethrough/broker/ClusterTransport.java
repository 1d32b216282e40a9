package dev.ridethrough.broker;

import dev.ridethrough.core.node.Transport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Confines the messages of block stores to one cluster, since topic IDs are unique only there. The
 * cluster's ID is a trailer, which the messages' decoder ignores.
 *
 * @param clusterIdSupplier returns 0 while the ID is unknown
 * @param requiresClusterId whether to drop every message until then
 */
record ClusterTransport(
    Transport transport, LongSupplier clusterIdSupplier, boolean requiresClusterId)
    implements Transport {

  @Override
  public void setHandler(Channel channel, Handler handler) {
    transport.setHandler(
        channel,
        new Handler() {
          @Override
          public void handleMessage(String senderAddress, byte[] message) {
            if (admitsMessage(ByteBuffer.wrap(message))) {
              handler.handleMessage(senderAddress, message);
            }
          }

          @Override
          public @Nullable ByteBuffer allocateMessage(int byteCount) {
            return handler.allocateMessage(byteCount);
          }

          @Override
          public void handleBuffer(String senderAddress, ByteBuffer message) {
            if (admitsMessage(message)) {
              handler.handleBuffer(senderAddress, message);
            } else {
              handler.releaseMessage(message);
            }
          }

          @Override
          public void releaseMessage(ByteBuffer message) {
            handler.releaseMessage(message);
          }

          @Override
          public void handleDisconnect(String address) {
            handler.handleDisconnect(address);
          }

          @Override
          public boolean requiresStep() {
            return handler.requiresStep();
          }
        });
  }

  private boolean admitsMessage(ByteBuffer message) {
    long clusterId = clusterIdSupplier.getAsLong();
    if (clusterId == 0) {
      return !requiresClusterId;
    }
    if (message.remaining() < Long.BYTES) {
      return false;
    }
    long senderClusterId = message.getLong(message.limit() - Long.BYTES);
    return senderClusterId == 0 || senderClusterId == clusterId;
  }

  @Override
  public void sendMessage(String address, Channel channel, byte[] message) {
    sendParts(address, channel, List.of(ByteBuffer.wrap(message)));
  }

  @Override
  public void sendParts(
      String address, Channel channel, List<ByteBuffer> parts, Runnable releaseListener) {
    List<ByteBuffer> extendedParts = new ArrayList<>(parts.size() + 1);
    extendedParts.addAll(parts);
    extendedParts.add(
        ByteBuffer.allocate(Long.BYTES).putLong(clusterIdSupplier.getAsLong()).flip());
    transport.sendParts(address, channel, extendedParts, releaseListener);
  }
}
