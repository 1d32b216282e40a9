package dev.ridethrough.runtime.transport;

import dev.ridethrough.core.node.Transport;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.security.Credentials;
import dev.ridethrough.runtime.transport.IoLoop.ConnectionKey;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Transport} on TCP: one connection per peer and channel, opened at first use. Sockets
 * are read and written on the agent's own thread, and other threads may send too.
 */
public final class NettyTransport implements Transport, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransport.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 1500;

  private final String ownAddress;
  private final @Nullable Credentials credentials;
  private final TransportLimits limits;
  private final HostResolver resolver;
  private final MessageDispatcher dispatcher;
  private final IoLoop ioLoop;
  private final AtomicLong totalQueuedBytes = new AtomicLong();

  /** Runs the cryptography of TLS handshakes, dozens of which arrive at once at a new merger. */
  private final ExecutorService handshakeExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("handshake").daemon().factory());

  /**
   * Binds {@code listen}, whose port may be 0.
   *
   * @param advertise how other nodes reach it; the port 0 means the bound one
   * @param credentials enables mutual TLS
   * @param agentExecutor runs the handlers on the agent's thread
   * @param ioLoop the sockets of that thread, which must be polling them
   */
  public NettyTransport(
      Endpoint listen,
      Endpoint advertise,
      @Nullable Credentials credentials,
      Executor agentExecutor,
      IoLoop ioLoop) {
    this(listen, advertise, credentials, agentExecutor, ioLoop, Runtime.getRuntime().maxMemory());
  }

  /** The queues are sized for {@code heapBytes}, which is less than the heap if nodes share it. */
  public NettyTransport(
      Endpoint listen,
      Endpoint advertise,
      @Nullable Credentials credentials,
      Executor agentExecutor,
      IoLoop ioLoop,
      long heapBytes) {
    this(
        listen,
        advertise,
        credentials,
        agentExecutor,
        ioLoop,
        TransportLimits.fromHeapSize(heapBytes),
        InetAddress::getAllByName);
  }

  NettyTransport(
      Endpoint listen,
      Endpoint advertise,
      @Nullable Credentials credentials,
      Executor agentExecutor,
      IoLoop ioLoop,
      TransportLimits limits,
      HostResolver resolver) {
    this.resolver = resolver;
    this.ioLoop = ioLoop;
    this.credentials = credentials;
    this.limits = limits;
    dispatcher = new MessageDispatcher(agentExecutor, ioLoop);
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

  /** Sets a handler that runs on {@code executor}. */
  public void setHandler(Channel channel, Handler handler, Executor executor) {
    setHandler(channel, handler, executor, ioLoop);
  }

  /** Also has the channel read by {@code agentLoop}, for a process with several agents. */
  public void setHandler(Channel channel, Handler handler, Executor executor, IoLoop agentLoop) {
    dispatcher.setHandler(channel, handler, executor, agentLoop);
  }

  @Override
  public void sendMessage(String address, Channel channel, byte[] message) {
    if (address.equals(ownAddress)) {
      dispatcher.dispatchMessage(channel, ownAddress, message, () -> {});
    } else {
      sendParts(address, channel, List.of(ByteBuffer.wrap(message)));
    }
  }

  @Override
  public void sendParts(
      String address, Channel channel, List<ByteBuffer> parts, Runnable releaseListener) {
    sendParts(ioLoop, address, channel, parts, releaseListener);
  }

  /** Sends through the connections of {@code agentLoop}. */
  public void sendParts(
      IoLoop agentLoop,
      String address,
      Channel channel,
      List<ByteBuffer> parts,
      Runnable releaseListener) {
    if (address.equals(ownAddress)) {
      Transport.super.sendParts(address, channel, parts, releaseListener);
    } else if (agentLoop.executor.inEventLoop()) {
      queueMessage(agentLoop, new ConnectionKey(address, channel), parts, releaseListener);
    } else {
      agentLoop.submitTask(() -> sendParts(agentLoop, address, channel, parts, releaseListener));
    }
  }

  /** Closes the constructor's {@link IoLoop}. */
  @Override
  public void close() {
    ioLoop.close();
    handshakeExecutor.shutdownNow();
  }

  static void closeAfterFailure(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOGGER.warn(
          "Closing the connection with {}: {}",
          context.channel().remoteAddress(),
          describeFailure(cause));
    }
    context.close();
  }

  /** The JDK reports a peer that aborts its TLS handshake only in the innermost cause. */
  static String describeFailure(Throwable failure) {
    return failure.getCause() == null ? failure.toString() : describeFailure(failure.getCause());
  }

  private void queueMessage(
      IoLoop agentLoop, ConnectionKey key, List<ByteBuffer> parts, Runnable releaseListener) {
    long byteCount = 0;
    for (int index = 0; index < parts.size(); index++) {
      byteCount += parts.get(index).remaining();
    }
    if (byteCount > WireFormat.MAX_MESSAGE_BYTES) {
      LOGGER.error(
          "Dropped a {} message of {} bytes; the limit is 1 GiB", key.channel(), byteCount);
      releaseListener.run();
      return;
    }
    OutboundConnection connection =
        agentLoop.outboundConnections.computeIfAbsent(key, _ -> openConnection(agentLoop, key));
    connection.addMessage(parts, (int) byteCount, releaseListener);
    // The rest of the agent's step would otherwise count as the peer's silence.
    if (key.channel() == Channel.HEARTBEAT) {
      connection.writeChunks();
    }
  }

  /** Returns the bound port. */
  private int bindServer(Endpoint listen) {
    ReceiveBudget budget = new ReceiveBudget(limits.getTotalReceivedBytes());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(ioLoop.executor)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                createInitializer(
                    () -> createEngine(false),
                    socket -> new InboundConnection(socket, dispatcher, ioLoop, limits, budget)))
            .bind(listen.resolveAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new ConfigurationException(
          "cannot listen on %s: %s".formatted(listen, binding.cause().getMessage()));
    }
    return ((NioServerSocketChannel) binding.channel()).localAddress().getPort();
  }

  private OutboundConnection openConnection(IoLoop agentLoop, ConnectionKey key) {
    OutboundConnection connection =
        new OutboundConnection(
            agentLoop,
            new WireFormat.Handshake(ownAddress, key.channel()).encodeHandshake(),
            limits,
            totalQueuedBytes,
            closedByPeer -> {
              agentLoop.outboundConnections.remove(key);
              if (closedByPeer) {
                dispatcher.dispatchDisconnect(key.channel(), key.address());
              }
            });
    // A name lookup may block, and a TLS client's first message takes a key generation.
    Thread.startVirtualThread(() -> connectSocket(agentLoop, key, connection));
    return connection;
  }

  private void connectSocket(IoLoop agentLoop, ConnectionKey key, OutboundConnection connection) {
    Endpoint endpoint = Endpoint.parseEndpoint(key.address());
    InetSocketAddress address;
    try {
      address = new InetSocketAddress(resolver.resolveHost(endpoint.host())[0], endpoint.port());
    } catch (UnknownHostException _) {
      agentLoop.submitTask(() -> connection.markClosed(false));
      return;
    }
    if (!endpoint.host().equals(address.getAddress().getHostAddress())) {
      connection.setAddressCheck(
          () -> resolver.hasLeftAddress(endpoint.host(), address.getAddress()));
    }
    SSLEngine engine = createEngine(true);
    try {
      if (engine != null) {
        engine.beginHandshake();
      }
    } catch (SSLException cause) {
      LOGGER.warn("Cannot start a TLS handshake with {}: {}", key.address(), cause.toString());
      agentLoop.submitTask(() -> connection.markClosed(false));
      return;
    }
    new Bootstrap()
        .group(agentLoop.executor)
        .channel(NioSocketChannel.class)
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(createInitializer(() -> engine, _ -> connection))
        .connect(address)
        .addListener(
            outcome -> {
              if (!outcome.isSuccess()) {
                agentLoop.submitTask(() -> connection.markClosed(isRefusal(outcome.cause())));
              }
            });
  }

  private static boolean isRefusal(Throwable failure) {
    return failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException);
  }

  /** Returns null without TLS. */
  private @Nullable SSLEngine createEngine(boolean isClient) {
    if (credentials == null) {
      return null;
    }
    SSLEngine engine = credentials.getSslContext().createSSLEngine();
    engine.setUseClientMode(isClient);
    engine.setNeedClientAuth(true);
    return engine;
  }

  private ChannelHandler createInitializer(
      Supplier<@Nullable SSLEngine> engineSupplier,
      Function<SocketChannel, ChannelHandler> connectionFactory) {
    return new ChannelInitializer<SocketChannel>() {
      @Override
      protected void initChannel(SocketChannel socket) {
        SSLEngine engine = engineSupplier.get();
        if (engine != null) {
          socket.pipeline().addLast(new SslHandler(engine, handshakeExecutor));
        }
        socket.pipeline().addLast(connectionFactory.apply(socket));
      }
    };
  }
}
