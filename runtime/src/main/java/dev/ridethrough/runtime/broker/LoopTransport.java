package dev.ridethrough.runtime.broker;

import dev.ridethrough.core.node.Transport;
import dev.ridethrough.runtime.node.EventLoop;
import dev.ridethrough.runtime.transport.NettyTransport;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's view of a broker's transport. It drops messages unless {@code senderFilter}
 * accepts their address.
 */
record LoopTransport(NettyTransport transport, EventLoop eventLoop, SenderFilter senderFilter)
    implements Transport {
  @Override
  public void setHandler(Transport.Channel channel, Transport.Handler handler) {
    Transport.Handler filteringHandler =
        new Transport.Handler() {
          @Override
          public void handleMessage(String senderAddress, byte[] message) {
            if (senderFilter.admitsSender(senderAddress)) {
              handler.handleMessage(senderAddress, message);
            }
          }

          @Override
          public @Nullable ByteBuffer allocateMessage(int byteCount) {
            return handler.allocateMessage(byteCount);
          }

          @Override
          public void handleBuffer(String senderAddress, ByteBuffer message) {
            if (senderFilter.admitsSender(senderAddress)) {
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
        };
    transport.setHandler(channel, filteringHandler, eventLoop, eventLoop.getIoLoop());
  }

  @Override
  public void sendMessage(String address, Transport.Channel channel, byte[] message) {
    sendParts(address, channel, List.of(ByteBuffer.wrap(message)));
  }

  @Override
  public void sendParts(
      String address, Transport.Channel channel, List<ByteBuffer> parts, Runnable releaseListener) {
    transport.sendParts(eventLoop.getIoLoop(), address, channel, parts, releaseListener);
  }
}
