package dev.ridethrough.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of a connection, with its bounded queue. Messages are copied to the socket in
 * chunks, so a large one needs no buffer of its size. Confined to its Netty thread.
 */
final class OutboundConnection extends SimpleChannelInboundHandler<ByteBuf> {
  /** Larger chunks take fewer system calls and wake-ups, but more direct memory. */
  static final int CHUNK_BYTES =
      Math.clamp(Long.highestOneBit(Runtime.getRuntime().maxMemory() >> 11), 128 << 10, 512 << 10);

  /** Learns once that the connection takes no more messages. */
  @FunctionalInterface
  interface CloseListener {
    void handleClose(boolean closedByPeer);
  }

  private final TransportLimits limits;
  private final AtomicLong totalQueuedBytes;
  private final CloseListener closeListener;
  private final Queue<byte[]> messages = new ArrayDeque<>();
  private @Nullable ChannelHandlerContext activeContext;
  private long queuedBytes;

  /** The bytes of the first queued message that have been written. */
  private int writtenBytes;

  private boolean writing;
  private boolean closed;

  OutboundConnection(
      byte[] handshake,
      TransportLimits limits,
      AtomicLong totalQueuedBytes,
      CloseListener closeListener) {
    this.limits = limits;
    this.totalQueuedBytes = totalQueuedBytes;
    this.closeListener = closeListener;
    queueMessage(handshake);
  }

  /** Drops the message if the queue is full. A short queue accepts a message of any size. */
  void sendMessage(byte[] message) {
    boolean full =
        queuedBytes >= limits.connectionQueueBytes()
            || (queuedBytes >= CHUNK_BYTES && totalQueuedBytes.get() >= limits.totalQueueBytes());
    if (!full) {
      queueMessage(message);
      writeMessages();
    }
  }

  /** Discards the queue, and reports the close. */
  void markClosed(boolean closedByPeer) {
    if (!closed) {
      closed = true;
      messages.clear();
      addQueuedBytes(-queuedBytes);
      closeListener.handleClose(closedByPeer);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    activeContext = context;
    context.write(context.alloc().buffer(Integer.BYTES).writeInt(WireFormat.MAGIC));
    writeMessages();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    writeMessages();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf keepalive) {
    // The read has already reset the stall timer.
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof IdleStateEvent idleEvent)) {
      return;
    }
    if (idleEvent.state() == IdleState.READER_IDLE) {
      markClosed(false);
      context.close();
    } else if (messages.isEmpty() && !closed) {
      markClosed(false);
      context
          .writeAndFlush(context.alloc().buffer(Integer.BYTES).writeInt(WireFormat.END_OF_STREAM))
          .addListener(ChannelFutureListener.CLOSE);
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

  private void queueMessage(byte[] message) {
    messages.add(message);
    addQueuedBytes(WireFormat.measureMessage(message));
  }

  private void addQueuedBytes(long byteCount) {
    queuedBytes += byteCount;
    totalQueuedBytes.addAndGet(byteCount);
  }

  /** A flush reports writability synchronously, which {@link #writing} keeps from recursing. */
  private void writeMessages() {
    ChannelHandlerContext context = activeContext;
    if (context == null || writing) {
      return;
    }
    writing = true;
    while (!messages.isEmpty() && context.channel().isWritable()) {
      context.writeAndFlush(takeChunk(context), context.voidPromise());
    }
    writing = false;
  }

  private ByteBuf takeChunk(ChannelHandlerContext context) {
    byte[] message = messages.element();
    int chunkBytes = Math.min(CHUNK_BYTES - Integer.BYTES, message.length - writtenBytes);
    ByteBuf chunk = context.alloc().ioBuffer(Integer.BYTES + chunkBytes);
    if (writtenBytes == 0) {
      chunk.writeInt(message.length);
    }
    chunk.writeBytes(message, writtenBytes, chunkBytes);
    writtenBytes += chunkBytes;
    if (writtenBytes == message.length) {
      writtenBytes = 0;
      addQueuedBytes(-WireFormat.measureMessage(messages.remove()));
    }
    return chunk;
  }
}
