package dev.ridethrough.runtime.transport;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of a connection, with its bounded queue. Confined to the thread of its {@link
 * IoLoop}.
 */
final class OutboundConnection extends ChannelInboundHandlerAdapter
    implements IoLoop.TimedConnection {
  /** Larger chunks take fewer system calls and wake-ups, but more direct memory. */
  static final int CHUNK_BYTES =
      Math.clamp(Long.highestOneBit(Runtime.getRuntime().maxMemory() >> 11), 128 << 10, 256 << 10);

  /** Keeps a large message to a fast receiver from delaying the thread's other work. */
  private static final int MAX_FLUSH_BYTES = 16 * CHUNK_BYTES;

  private static final long ADDRESS_CHECK_INTERVAL_NANOS = 3_000_000_000L;

  /** Learns once that the connection takes no more messages. */
  @FunctionalInterface
  interface CloseListener {
    void handleClose(boolean closedByPeer);
  }

  private final IoLoop ioLoop;
  private final TransportLimits limits;
  private final AtomicLong totalQueuedBytes;
  private final CloseListener closeListener;

  private final SendQueue queue;

  private @Nullable ChannelHandlerContext activeContext;

  private boolean hasSentSinceCheck;
  private long sendNanos;

  /** Whether data has been sent since the latest keepalive, and if so from about when. */
  private boolean isKeepaliveAwaited;

  private long awaitedSinceNanos;
  private boolean isFlushScheduled;
  private boolean closed;
  private volatile @Nullable BooleanSupplier addressCheck;
  private volatile boolean isAddressStale;
  private long addressCheckNanos = System.nanoTime();

  OutboundConnection(
      IoLoop ioLoop,
      byte[] handshake,
      TransportLimits limits,
      AtomicLong totalQueuedBytes,
      CloseListener closeListener) {
    this.ioLoop = ioLoop;
    this.limits = limits;
    this.totalQueuedBytes = totalQueuedBytes;
    this.closeListener = closeListener;
    queue = new SendQueue(totalQueuedBytes);
    queue.addHeader(WireFormat.MAGIC);
    queue.addMessage(List.of(ByteBuffer.wrap(handshake)), handshake.length, () -> {});
  }

  /**
   * Queues a message of {@code byteCount} bytes for the next flush, or drops it if the queue is
   * full. A short queue accepts a message of any size.
   */
  void addMessage(List<ByteBuffer> messageParts, int byteCount, Runnable releaseListener) {
    long queuedBytes = queue.getQueuedBytes();
    boolean full =
        queuedBytes >= limits.connectionQueueBytes()
            || (queuedBytes >= CHUNK_BYTES && totalQueuedBytes.get() >= limits.totalQueueBytes());
    if (full) {
      releaseListener.run();
    } else {
      queue.addMessage(messageParts, byteCount, releaseListener);
      scheduleFlush();
    }
  }

  /**
   * Closes the connection once {@code isStale}, which may block, returns true. Another node may
   * have taken over the peer's IP address, and would keep the connection alive.
   */
  void setAddressCheck(BooleanSupplier isStale) {
    addressCheck = isStale;
  }

  private void checkAddress(long nowNanos) {
    BooleanSupplier isStale = addressCheck;
    if (isStale != null && nowNanos - addressCheckNanos >= ADDRESS_CHECK_INTERVAL_NANOS) {
      addressCheckNanos = nowNanos;
      addressCheck = null;
      Thread.startVirtualThread(
          () -> {
            isAddressStale = isStale.getAsBoolean();
            addressCheck = isStale;
          });
    }
  }

  /** Called by the {@link IoLoop}, once for each time that a flush was scheduled. */
  void flushMessages() {
    isFlushScheduled = false;
    writeChunks();
  }

  /** Writes what the socket accepts at once. */
  void writeChunks() {
    ChannelHandlerContext context = activeContext;
    long writtenBytes = 0;
    while (context != null && !queue.isEmpty() && context.channel().isWritable()) {
      if (writtenBytes >= MAX_FLUSH_BYTES) {
        scheduleFlush();
        return;
      }
      hasSentSinceCheck = true;
      awaitKeepalive();
      writtenBytes += queue.writeChunk(context);
    }
  }

  /** Discards the queue, and reports the close. */
  void markClosed(boolean closedByPeer) {
    if (!closed) {
      closed = true;
      queue.discardMessages();
      ioLoop.timedConnections.remove(this);
      closeListener.handleClose(closedByPeer);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    activeContext = context;
    ioLoop.timedConnections.add(this);
    scheduleFlush();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (!queue.isEmpty() && context.channel().isWritable()) {
      scheduleFlush();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object keepalive) {
    ReferenceCountUtil.release(keepalive);
    isKeepaliveAwaited = false;
  }

  /** Announces the close if it can, as the receiver would otherwise take it for a crash. */
  @Override
  public void checkTimers(long nowNanos) {
    sendNanos = hasSentSinceCheck || !queue.isEmpty() ? nowNanos : sendNanos;
    hasSentSinceCheck = false;
    if (!queue.isEmpty()) {
      awaitKeepalive();
    }
    checkAddress(nowNanos);
    boolean isStalled =
        isAddressStale
            || (isKeepaliveAwaited
                && nowNanos - awaitedSinceNanos >= limits.stallTimeout().toNanos());
    ChannelHandlerContext context = activeContext;
    if (context == null || (!isStalled && nowNanos - sendNanos < limits.idleTimeout().toNanos())) {
      return;
    }
    boolean isBetweenMessages = queue.isEmpty();
    markClosed(false);
    if (isBetweenMessages) {
      context
          .writeAndFlush(context.alloc().buffer(Integer.BYTES).writeInt(WireFormat.END_OF_STREAM))
          .addListener(ChannelFutureListener.CLOSE);
    }
    if (isStalled) {
      context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    markClosed(true);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    NettyTransport.closeAfterFailure(context, cause);
  }

  private void awaitKeepalive() {
    if (!isKeepaliveAwaited) {
      isKeepaliveAwaited = true;
      awaitedSinceNanos = System.nanoTime();
    }
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      ioLoop.scheduleFlush(this);
    }
  }
}
