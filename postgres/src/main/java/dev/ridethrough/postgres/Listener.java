package dev.ridethrough.postgres;

import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.security.Credentials;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** Accepts connections that speak the protocol: a gateway's clients, or its relay. */
final class Listener {
  /** Includes connections that have not logged in, and requests to cancel. */
  private static final int MAX_CONNECTION_COUNT = 5 * SessionRelay.MAX_SESSION_COUNT;

  private Listener() {}

  /** Returns the bound channel, which has an event loop of its own. */
  static Channel startListener(
      Class<? extends ServerChannel> channelClass,
      SocketAddress address,
      @Nullable Credentials credentials,
      SessionHost host) {
    EventLoopGroup eventLoop =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("postgres-io", true), NioIoHandler.newFactory());
    ChannelGroup connections = new DefaultChannelGroup(eventLoop.next());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(channelClass)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (connections.size() >= MAX_CONNECTION_COUNT) {
                      var _ = channel.close();
                      return;
                    }
                    if (channel instanceof SocketChannel socket) {
                      socket.config().setKeepAlive(true);
                    }
                    connections.add(channel);
                    channel.pipeline().addLast(new LoginHandler(host, credentials));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      var _ = eventLoop.shutdownGracefully();
      throw new ConfigurationException(
          "cannot serve the PostgreSQL protocol on %s: %s"
              .formatted(address, binding.cause().getMessage()),
          binding.cause());
    }
    return binding.channel();
  }
}
