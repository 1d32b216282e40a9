package dev.ridethrough.runtime.transport;

import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.runtime.transport.WireFormat.Handshake;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of a connection. It stops reading while the agent is behind, so the sender's
 * queue fills instead of this node's heap. It moves to the thread of its channel's agent, and is
 * confined to its current thread except for the synchronized methods.
 */
final class InboundConnection extends ChannelInboundHandlerAdapter
    implements IoLoop.TimedConnection {
  private static final long MAX_FRAME_BYTES =
      Math.min(WireFormat.MAX_MESSAGE_BYTES, Runtime.getRuntime().maxMemory() / 2);
  private static final long KEEPALIVE_NANOS = WireFormat.KEEPALIVE_INTERVAL.toNanos();

  private final Channel socket;
  private final MessageDispatcher dispatcher;
  private final long abandonedNanos;
  private final int unhandledLimitBytes;
  private IoLoop ioLoop;
  private long unhandledBytes;
  private boolean isMoving;
  private boolean magicVerified;
  private @Nullable Handshake handshake;
  private int header;
  private byte @Nullable [] frame;

  /** The bytes of {@link #frame}, or without one of {@link #header}, that have been received. */
  private int receivedBytes;

  private boolean hasReadSinceCheck;
  private long readNanos = System.nanoTime();
  private long keepaliveNanos;
  private boolean isKeepaliveOwed;
  private boolean closeExpected;

  InboundConnection(
      Channel socket, MessageDispatcher dispatcher, IoLoop ioLoop, TransportLimits limits) {
    this.socket = socket;
    this.dispatcher = dispatcher;
    this.ioLoop = ioLoop;
    // The sender closes an idle connection first, unless it has vanished.
    abandonedNanos = 2 * limits.idleTimeout().toNanos();
    unhandledLimitBytes = limits.getUnhandledBytes();
    int readBytes = OutboundConnection.CHUNK_BYTES;
    socket
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(2_048, 2_048, readBytes)
                .maxMessagesPerRead(unhandledLimitBytes / readBytes));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    ioLoop.timedConnections.add(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    hasReadSinceCheck = true;
    try {
      while (input.isReadable() && !closeExpected) {
        readFrame(input);
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (handshake != null && !dispatcher.getIoLoop(handshake.channel()).equals(ioLoop)) {
      moveToLoop(dispatcher.getIoLoop(handshake.channel()));
    }
  }

  private void readFrame(ByteBuf input) {
    while (frame == null && input.isReadable() && !closeExpected) {
      header = header << Byte.SIZE | input.readUnsignedByte();
      if (++receivedBytes == Integer.BYTES) {
        receivedBytes = 0;
        handleHeader();
      }
    }
    byte[] currentFrame = frame;
    if (currentFrame != null) {
      int chunkBytes = Math.min(input.readableBytes(), currentFrame.length - receivedBytes);
      input.readBytes(currentFrame, receivedBytes, chunkBytes);
      receivedBytes += chunkBytes;
      if (receivedBytes == currentFrame.length) {
        frame = null;
        receivedBytes = 0;
        handleFrame(currentFrame);
      }
    }
  }

  private void handleHeader() {
    if (!magicVerified) {
      if (header != WireFormat.MAGIC) {
        throw new FormatException("magic=%08x, expected %08x".formatted(header, WireFormat.MAGIC));
      }
      magicVerified = true;
    } else if (header == WireFormat.END_OF_STREAM) {
      closeExpected = true;
      socket.close();
    } else {
      long limitBytes = handshake == null ? WireFormat.MAX_HANDSHAKE_BYTES : MAX_FRAME_BYTES;
      if (header < 0 || header > limitBytes) {
        throw new FormatException("length=%d is outside 0..%d".formatted(header, limitBytes));
      }
      frame = new byte[header];
    }
  }

  private void handleFrame(byte[] bytes) {
    if (handshake == null) {
      handshake = Handshake.decodeHandshake(bytes);
      return;
    }
    long messageBytes = WireFormat.measureMessage(bytes.length);
    addUnhandledBytes(messageBytes);
    dispatcher.dispatchMessage(
        handshake.channel(),
        handshake.senderAddress(),
        bytes,
        () -> addUnhandledBytes(-messageBytes));
  }

  private synchronized void addUnhandledBytes(long byteCount) {
    unhandledBytes += byteCount;
    if (!isMoving) {
      socket.config().setAutoRead(unhandledBytes < unhandledLimitBytes);
    }
  }

  private synchronized void moveToLoop(IoLoop target) {
    if (isMoving || !socket.isActive()) {
      return;
    }
    isMoving = true;
    ioLoop.timedConnections.remove(this);
    socket
        .deregister()
        .addListener(_ -> target.executor.register(socket).addListener(_ -> finishMove(target)));
  }

  private synchronized void finishMove(IoLoop target) {
    isMoving = false;
    ioLoop = target;
    if (socket.isActive()) {
      target.timedConnections.add(this);
      addUnhandledBytes(0);
    } else {
      reportClose();
    }
  }

  @Override
  public void checkTimers(long nowNanos) {
    readNanos = hasReadSinceCheck ? nowNanos : readNanos;
    if (!isKeepaliveOwed && (hasReadSinceCheck || !socket.config().isAutoRead())) {
      isKeepaliveOwed = true;
      // All connections from one sender have the same phase, so their keepalives wake it once.
      long phaseNanos = handshake == null ? 0 : handshake.senderAddress().hashCode() * 0x9E3779B1L;
      keepaliveNanos =
          nowNanos + KEEPALIVE_NANOS - Math.floorMod(nowNanos + phaseNanos, KEEPALIVE_NANOS);
    }
    hasReadSinceCheck = false;
    if (nowNanos - readNanos >= abandonedNanos) {
      closeExpected = true;
      socket.close();
    } else if (isKeepaliveOwed && nowNanos - keepaliveNanos >= 0 && socket.isWritable()) {
      isKeepaliveOwed = false;
      socket.writeAndFlush(socket.alloc().ioBuffer(1).writeByte(0), socket.voidPromise());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    ioLoop.timedConnections.remove(this);
    reportClose();
  }

  private void reportClose() {
    if (handshake != null && !closeExpected) {
      closeExpected = true;
      dispatcher.dispatchDisconnect(handshake.channel(), handshake.senderAddress());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // A reset comes from the peer. Any other failure is this node's decision to close.
    closeExpected |= !(cause instanceof IOException);
    NettyTransport.closeAfterFailure(context, cause);
  }
}
