package dev.ridethrough.runtime.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.ridethrough.runtime.config.ConfigurationException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 server with blocking handlers. See {@code journal/http-on-netty.md}. */
public final class NettyHttpServer implements AutoCloseable {
  /** Holds a connection of each producer. A client whose SYN is dropped waits for up to 32 s. */
  private static final int ACCEPT_QUEUE_LENGTH = 4_096;

  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(500);
  private static final Duration CLOSE_POLL_INTERVAL = Duration.ofMillis(10);

  /**
   * What a server may use.
   *
   * @param maxConnectionCount further connections wait in the kernel's accept queue
   */
  public record Limits(int threadCount, int maxConnectionCount) {
    /** Leaves a quarter of the file descriptors to the node's peers and files. */
    public static int getSystemConnectionLimit() {
      return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? Math.clamp(unix.getMaxFileDescriptorCount() / 4 * 3, 1, Integer.MAX_VALUE)
          : Integer.MAX_VALUE;
    }
  }

  private final EventLoopGroup eventLoops;
  private final Set<HttpConnection> connections = ConcurrentHashMap.newKeySet();
  private final Semaphore bufferPermits = new Semaphore(ResponseStream.MAX_RETAINED_BUFFER_COUNT);
  private final Channel listener;

  /** Returns once the server is listening, with TLS if {@code tls} is not null. */
  public NettyHttpServer(
      InetSocketAddress address, @Nullable SSLContext tls, Limits limits, Handler handler) {
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            limits.threadCount, new DefaultThreadFactory("http"), NioIoHandler.newFactory());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_QUEUE_LENGTH)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(1))
            .handler(new ConnectionLimiter(limits.maxConnectionCount))
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.SO_SNDBUF, ResponseStream.MIN_SEND_BUFFER_BYTES)
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                ResponseStream.createWaterMark(ResponseStream.MIN_SEND_BUFFER_BYTES))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel socket) {
                    addConnection(socket, tls, handler);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listener = binding.channel();
    if (!binding.isSuccess()) {
      eventLoops.shutdownGracefully(0, 0, MILLISECONDS);
      throw new ConfigurationException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause().getMessage()));
    }
    listener
        .eventLoop()
        .scheduleWithFixedDelay(
            () -> connections.forEach(HttpConnection::checkIdleness), 1, 1, MINUTES);
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Gives the running requests a moment to finish. */
  @Override
  public void close() {
    if (eventLoops.isShuttingDown()) {
      return;
    }
    listener.close().awaitUninterruptibly();
    long deadlineNanos = System.nanoTime() + CLOSE_TIMEOUT.toNanos();
    while (connections.stream().anyMatch(connection -> connection.getQueue().isServed())
        && deadlineNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(CLOSE_POLL_INTERVAL.toNanos());
    }
    eventLoops.shutdownGracefully(0, CLOSE_TIMEOUT.toMillis(), MILLISECONDS).awaitUninterruptibly();
  }

  private void addConnection(SocketChannel socket, @Nullable SSLContext tls, Handler handler) {
    if (tls != null) {
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(false);
      socket.pipeline().addLast(new SslHandler(engine));
    }
    HttpDecoderConfig decoding =
        new HttpDecoderConfig()
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(HttpConnection.MAX_READ_BYTES);
    HttpConnection connection = new HttpConnection(socket, handler, bufferPermits);
    socket
        .pipeline()
        .addLast(new HttpRequestDecoder(decoding), new HttpResponseEncoder(), connection);
    connections.add(connection);
    socket.closeFuture().addListener(_ -> connections.remove(connection));
  }

  /** Stops accepting at the limit. Confined to the listener's thread. */
  private static final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    private final int maxCount;
    private int count;

    ConnectionLimiter(int maxCount) {
      this.maxCount = maxCount;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object socket) {
      addConnections(context, 1);
      context.fireChannelRead(socket);
      ((Channel) socket)
          .closeFuture()
          .addListener(
              _ -> {
                if (context.channel().isOpen()) {
                  context.executor().execute(() -> addConnections(context, -1));
                }
              });
    }

    private void addConnections(ChannelHandlerContext context, int addedCount) {
      count += addedCount;
      context.channel().config().setAutoRead(count < maxCount);
    }
  }
}
