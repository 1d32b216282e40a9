package dev.ridethrough.runtime.broker;

import dev.ridethrough.core.node.Transport;
import dev.ridethrough.runtime.node.EventLoop;
import dev.ridethrough.runtime.transport.NettyTransport;
import java.nio.ByteBuffer;
import java.util.List;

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
  public void sendParts(String address, Transport.Channel channel, List<ByteBuffer> parts) {
    transport.sendParts(eventLoop.getIoLoop(), address, channel, parts);
  }
}
