package dev.ridethrough.runtime.broker;

import dev.ridethrough.core.node.Transport;
import dev.ridethrough.runtime.transport.NettyTransport;
import java.util.concurrent.Executor;

/**
 * One event loop's view of a broker's transport. It drops messages unless {@code senderFilter}
 * accepts their address.
 */
record LoopTransport(NettyTransport transport, Executor eventLoop, SenderFilter senderFilter)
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
    transport.setHandler(channel, filteringHandler, eventLoop);
  }

  @Override
  public void sendMessage(String address, Transport.Channel channel, byte[] message) {
    transport.sendMessage(address, channel, message);
  }
}
