package dev.ridethrough.runtime.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ridethrough.runtime.transport.CappedReadAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a connection's requests in order on a virtual thread, which exists only while it has any.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  /** A read and its copy should stay in the cache. */
  static final int MAX_READ_BYTES = 256 << 10;

  private static final long WRITE_CHECK_INTERVAL_MILLIS = 250;
  private static final long WRITE_TIMEOUT_MILLIS = 50_000;
  private static final long LOW_MEMORY_WRITE_TIMEOUT_MILLIS = 500;

  /** A close with unread input resets the connection, which may destroy the last response. */
  private static final long LINGER_MILLIS = 5_000;

  private static final int MAX_IDLE_CHECK_COUNT = 5;

  private final SocketChannel channel;
  private final Handler handler;
  private final RequestQueue queue;
  private final Semaphore bufferPermits;
  private boolean hasBufferPermit;
  private volatile int idleCheckCount;

  /** {@code bufferPermits} limit how many connections keep a large send buffer over a pause. */
  HttpConnection(SocketChannel channel, Handler handler, Semaphore bufferPermits) {
    this.bufferPermits = bufferPermits;
    this.channel = channel;
    this.handler = handler;
    queue = new RequestQueue(channel);
    channel
        .config()
        .setRecvByteBufAllocator(
            new CappedReadAllocator(MAX_READ_BYTES, queue::getReadCapBytes, queue::findReadTarget)
                .maxMessagesPerRead(16));
  }

  Channel getChannel() {
    return channel;
  }

  RequestQueue getQueue() {
    return queue;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (queue.addMessage((HttpObject) message)) {
      Thread.startVirtualThread(this::serveRequests);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent) {
      queue.closeInput();
      if (!queue.isServed()) {
        // The last response may still be among this thread's tasks.
        channel.eventLoop().execute(this::closeAfterWrites);
      }
    }
  }

  @Override
  public synchronized void channelWritabilityChanged(ChannelHandlerContext context) {
    notifyAll();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    queue.closeInput();
    queue.discardInput();
    releaseBuffer();
    channelWritabilityChanged(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the connection of {}: {}", channel.remoteAddress(), cause.toString());
    context.close();
  }

  /** Closes the connection once several consecutive checks have found no request. */
  void checkIdleness() {
    int checkCount = queue.isServed() ? 0 : idleCheckCount + 1;
    idleCheckCount = checkCount;
    if (checkCount > MAX_IDLE_CHECK_COUNT) {
      channel.close();
    }
  }

  void sendContinue() {
    channel.writeAndFlush(
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE),
        channel.voidPromise());
  }

  boolean hasClientClosed() {
    // The socket's thread polls before it runs a delayed task.
    channel.eventLoop().schedule(() -> {}, 1, MILLISECONDS).awaitUninterruptibly();
    return queue.isInputClosed();
  }

  /** Resets a stalled connection, whose unsent data the kernel would keep for minutes. */
  synchronized void awaitWritable(BooleanSupplier isMemoryExhausted) throws IOException {
    long startNanos = System.nanoTime();
    while (!channel.isWritable()) {
      if (!channel.isActive()) {
        throw new ClosedChannelException();
      }
      long blockedMillis = (System.nanoTime() - startNanos) / 1_000_000;
      if (blockedMillis >= WRITE_TIMEOUT_MILLIS
          || (blockedMillis >= LOW_MEMORY_WRITE_TIMEOUT_MILLIS
              && isMemoryExhausted.getAsBoolean())) {
        resetConnection();
        throw new IOException("the client has read nothing for %d ms".formatted(blockedMillis));
      }
      try {
        wait(WRITE_CHECK_INTERVAL_MILLIS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
  }

  /** Returns whether the current response may keep its send buffer over a pause. */
  synchronized boolean tryRetainBuffer() {
    hasBufferPermit = hasBufferPermit || (channel.isActive() && bufferPermits.tryAcquire());
    return hasBufferPermit;
  }

  synchronized void releaseBuffer() {
    if (hasBufferPermit) {
      hasBufferPermit = false;
      bufferPermits.release();
    }
  }

  void setSocketOption(ChannelOption<Integer> option, int value) {
    try {
      channel.config().setOption(option, value);
    } catch (ChannelException _) {
      // The socket has closed, which the next write reports.
    }
  }

  /**
   * While {@code isAbortive}, every close is a reset, also the kernel's when this process ends. An
   * orderly close would mark an incomplete body without a length as complete.
   */
  void setAbortiveClose(boolean isAbortive) {
    setSocketOption(ChannelOption.SO_LINGER, isAbortive ? 0 : -1);
  }

  private void resetConnection() {
    setAbortiveClose(true);
    // This bypasses TLS, which would wait to send its close message.
    if (channel.pipeline().firstContext() instanceof ChannelHandlerContext first) {
      first.close();
    }
  }

  private void serveRequests() {
    boolean staysOpen = false;
    try {
      HttpRequest head = queue.takeRequest();
      while (head != null && serveRequest(new ServerRequest(head, this))) {
        head = queue.takeRequest();
      }
      staysOpen = head == null && (queue.isServed() || !queue.isInputClosed());
    } catch (IOException | UncheckedIOException | ProblemException e) {
      LOGGER.debug("Closing the connection of {}: {}", channel.remoteAddress(), e.toString());
    } finally {
      if (!staysOpen) {
        closeAfterWrites();
      }
    }
  }

  /** Returns whether another request may follow. */
  private boolean serveRequest(ServerRequest request) throws IOException {
    idleCheckCount = 0;
    ServerResponse response = new ServerResponse(request, this);
    try {
      request.checkHead();
      handler.handle(request, response);
    } catch (ProblemException problem) {
      if (response.findStatus() == null) {
        response.closeConnection();
        JsonResponses.sendProblem(
            response, problem.getStatus(), String.valueOf(problem.getMessage()));
      }
    } finally {
      // An orderly close would mark the end of a complete body.
      if (!response.usesChunks() && !response.isComplete()) {
        resetConnection();
      }
    }
    if (!response.isComplete() || response.isLastOfConnection()) {
      return false;
    }
    queue.discardBody();
    awaitWritable(() -> false);
    return true;
  }

  private void closeAfterWrites() {
    boolean expectsInput = !queue.isDrained();
    queue.discardInput();
    if (!channel.isActive()) {
      return;
    }
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(
            _ -> {
              if (!expectsInput || queue.isInputClosed()) {
                channel.close();
                return;
              }
              if (channel.pipeline().get(SslHandler.class) instanceof SslHandler tls) {
                tls.closeOutbound();
              } else {
                channel.shutdownOutput();
              }
              channel.eventLoop().schedule(() -> channel.close(), LINGER_MILLIS, MILLISECONDS);
            });
  }
}
