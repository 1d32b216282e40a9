package dev.ridethrough.runtime.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ridethrough.core.node.Transport;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.security.Credentials;
import io.helidon.webserver.http.Handler;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Transport} on TCP: one connection per peer and channel, opened at first use. */
public final class NettyTransport implements Transport, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransport.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 1500;

  private record ConnectionKey(String address, Channel channel) {}

  private final String ownAddress;
  private final @Nullable Credentials credentials;
  private final TransportLimits limits;
  private final MessageDispatcher dispatcher;
  private final Map<ConnectionKey, OutboundConnection> connections = new ConcurrentHashMap<>();
  private final AtomicLong totalQueuedBytes = new AtomicLong();
  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(
          2, new DefaultThreadFactory("transport", true), NioIoHandler.newFactory());

  /** Sends heartbeats and receives. Netty bounds each read, so no peer can occupy it for long. */
  private final EventLoop heartbeatThread = threads.next();

  /** Sends on the other channels, where one message may take a second. */
  private final EventLoop bulkThread = threads.next();

  /** Runs the cryptography of TLS handshakes, dozens of which arrive at once at a new merger. */
  private final ExecutorService handshakeExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("handshake").daemon().factory());

  /**
   * Binds {@code listen}, whose port may be 0.
   *
   * @param advertise how other nodes reach it; the port 0 means the bound one
   * @param credentials enables mutual TLS
   * @param agentExecutor runs the handlers on the agent's thread
   */
  public NettyTransport(
      Endpoint listen,
      Endpoint advertise,
      @Nullable Credentials credentials,
      Executor agentExecutor) {
    this(listen, advertise, credentials, agentExecutor, TransportLimits.fromHeapSize());
  }

  NettyTransport(
      Endpoint listen,
      Endpoint advertise,
      @Nullable Credentials credentials,
      Executor agentExecutor,
      TransportLimits limits) {
    this.credentials = credentials;
    this.limits = limits;
    dispatcher = new MessageDispatcher(agentExecutor);
    int boundPort = bindServer(listen);
    ownAddress = (advertise.port() == 0 ? advertise.withPort(boundPort) : advertise).toString();
  }

  /** Returns the address by which other nodes send to this one. */
  public String getAddress() {
    return ownAddress;
  }

  @Override
  public void setHandler(Channel channel, Handler handler) {
    dispatcher.setHandler(channel, handler);
  }

  /** Sets a handler that runs on {@code executor}, for a process with several agents. */
  public void setHandler(Channel channel, Handler handler, Executor executor) {
    dispatcher.setHandler(channel, handler, executor);
  }

  @Override
  public void sendMessage(String address, Channel channel, byte[] message) {
    if (message.length > WireFormat.MAX_MESSAGE_BYTES) {
      LOGGER.error("Dropped a {} message of {} bytes; the limit is 1 GiB", channel, message.length);
    } else if (address.equals(ownAddress)) {
      dispatcher.dispatchMessage(channel, ownAddress, message, () -> {});
    } else {
      ConnectionKey key = new ConnectionKey(address, channel);
      getThread(channel)
          .execute(
              () -> connections.computeIfAbsent(key, this::openConnection).sendMessage(message));
    }
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1000, MILLISECONDS).awaitUninterruptibly();
    handshakeExecutor.shutdownNow();
  }

  static void closeAfterFailure(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOGGER.warn(
          "Closing the connection with {}: {}",
          context.channel().remoteAddress(),
          cause.toString());
    }
    context.close();
  }

  private EventLoop getThread(Channel channel) {
    return switch (channel) {
      case HEARTBEAT, RAFT, ORDERED, ORDERED_REPLY, STORE_REQUEST, STORE_REPLY -> heartbeatThread;
      default -> bulkThread;
    };
  }

  /** Returns the bound port. */
  private int bindServer(Endpoint listen) {
    // The sender closes an idle connection first, unless it has vanished.
    long abandonedMillis = 2 * limits.idleTimeout().toMillis();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(heartbeatThread)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                createInitializer(
                    false,
                    abandonedMillis,
                    WireFormat.KEEPALIVE_INTERVAL.toMillis(),
                    () -> new InboundConnection(dispatcher)))
            .bind(listen.resolveAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new ConfigurationException(
          "cannot listen on %s: %s".formatted(listen, binding.cause().getMessage()));
    }
    return ((NioServerSocketChannel) binding.channel()).localAddress().getPort();
  }

  private OutboundConnection openConnection(ConnectionKey key) {
    OutboundConnection connection =
        new OutboundConnection(
            new WireFormat.Handshake(ownAddress, key.channel()).encodeHandshake(),
            limits,
            totalQueuedBytes,
            closedByPeer -> {
              connections.remove(key);
              if (closedByPeer) {
                dispatcher.dispatchDisconnect(key.channel(), key.address());
              }
            });
    // A name lookup may block, which no Netty thread may.
    Thread.startVirtualThread(() -> connectSocket(key, connection));
    return connection;
  }

  private void connectSocket(ConnectionKey key, OutboundConnection connection) {
    Endpoint endpoint = Endpoint.parseEndpoint(key.address());
    InetSocketAddress address = new InetSocketAddress(endpoint.host(), endpoint.port());
    EventLoop thread = getThread(key.channel());
    new Bootstrap()
        .group(thread)
        .channel(NioSocketChannel.class)
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            createInitializer(
                true,
                limits.stallTimeout().toMillis(),
                limits.idleTimeout().toMillis(),
                () -> connection))
        .connect(address)
        .addListener(
            outcome -> {
              if (!outcome.isSuccess()) {
                thread.execute(() -> connection.markClosed(isRefusal(outcome.cause())));
              }
            });
  }

  private static boolean isRefusal(Throwable failure) {
    return failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException);
  }

  private ChannelHandler createInitializer(
      boolean outbound,
      long readerIdleMillis,
      long writerIdleMillis,
      Supplier<ChannelHandler> connectionSupplier) {
    return new ChannelInitializer<SocketChannel>() {
      @Override
      protected void initChannel(SocketChannel socket) {
        if (credentials != null) {
          SSLEngine engine = credentials.getSslContext().createSSLEngine();
          engine.setUseClientMode(outbound);
          engine.setNeedClientAuth(true);
          socket.pipeline().addLast(new SslHandler(engine, handshakeExecutor));
        }
        socket
            .pipeline()
            .addLast(new IdleStateHandler(readerIdleMillis, writerIdleMillis, 0, MILLISECONDS))
            .addLast(connectionSupplier.get());
      }
    };
  }
}
