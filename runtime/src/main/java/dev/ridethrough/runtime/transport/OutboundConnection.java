package dev.ridethrough.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of a connection, with its bounded queue. Messages are copied to the socket in
 * chunks, so small ones share a write, and a large one needs no buffer of its size. Confined to the
 * thread of its {@link IoLoop}.
 */
final class OutboundConnection extends ChannelInboundHandlerAdapter
    implements IoLoop.TimedConnection {
  /** Larger chunks take fewer system calls and wake-ups, but more direct memory. */
  static final int CHUNK_BYTES =
      Math.clamp(Long.highestOneBit(Runtime.getRuntime().maxMemory() >> 11), 128 << 10, 256 << 10);

  /** Keeps a large message to a fast receiver from delaying the thread's other work. */
  private static final int MAX_CHUNKS_PER_FLUSH = 16;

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

  /** The unwritten lengths and parts of the messages. */
  private final Queue<ByteBuffer> parts = new ArrayDeque<>();

  private @Nullable ChannelHandlerContext activeContext;
  private long unwrittenBytes;

  /** The heap size of {@link #parts}. */
  private long queuedBytes;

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
    queueHeader(WireFormat.MAGIC);
    queueHeader(handshake.length);
    queuePart(ByteBuffer.wrap(handshake));
  }

  /**
   * Queues a message of {@code byteCount} bytes for the next flush, or drops it if the queue is
   * full. A short queue accepts a message of any size.
   */
  void addMessage(List<ByteBuffer> messageParts, int byteCount) {
    boolean full =
        queuedBytes >= limits.connectionQueueBytes()
            || (queuedBytes >= CHUNK_BYTES && totalQueuedBytes.get() >= limits.totalQueueBytes());
    if (!full) {
      queueHeader(byteCount);
      for (int index = 0; index < messageParts.size(); index++) {
        queuePart(messageParts.get(index).slice());
      }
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
    int chunkCount = 0;
    while (context != null && !parts.isEmpty() && context.channel().isWritable()) {
      if (chunkCount++ == MAX_CHUNKS_PER_FLUSH) {
        scheduleFlush();
        return;
      }
      hasSentSinceCheck = true;
      awaitKeepalive();
      context.writeAndFlush(takeChunk(context), context.voidPromise());
    }
  }

  /** Discards the queue, and reports the close. */
  void markClosed(boolean closedByPeer) {
    if (!closed) {
      closed = true;
      parts.clear();
      addQueuedBytes(-queuedBytes);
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
    if (!parts.isEmpty() && context.channel().isWritable()) {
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
    sendNanos = hasSentSinceCheck || !parts.isEmpty() ? nowNanos : sendNanos;
    hasSentSinceCheck = false;
    if (!parts.isEmpty()) {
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
    boolean isBetweenMessages = parts.isEmpty();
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

  private void queueHeader(int header) {
    queuePart(ByteBuffer.allocate(Integer.BYTES).putInt(0, header));
  }

  private void queuePart(ByteBuffer part) {
    parts.add(part);
    unwrittenBytes += part.limit();
    addQueuedBytes(WireFormat.measureMessage(part.limit()));
  }

  private void addQueuedBytes(long byteCount) {
    queuedBytes += byteCount;
    totalQueuedBytes.addAndGet(byteCount);
  }

  private ByteBuf takeChunk(ChannelHandlerContext context) {
    int chunkBytes = (int) Math.min(CHUNK_BYTES, unwrittenBytes);
    unwrittenBytes -= chunkBytes;
    ByteBuf chunk = context.alloc().ioBuffer(chunkBytes);
    for (ByteBuffer part = parts.peek(); part != null; part = parts.peek()) {
      int byteCount = Math.min(part.remaining(), chunkBytes - chunk.writerIndex());
      chunk.writeBytes(part.array(), part.arrayOffset() + part.position(), byteCount);
      if (part.position(part.position() + byteCount).hasRemaining()) {
        break;
      }
      addQueuedBytes(-WireFormat.measureMessage(parts.remove().limit()));
    }
    return chunk;
  }
}
