package dev.ridethrough.runtime.transport;

import static java.util.Objects.requireNonNull;

import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.runtime.transport.WireFormat.Handshake;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of a connection. It stops reading while the agent is behind or the {@link
 * ReceiveBudget} is exhausted, so the sender's queue fills instead of this node's heap. It moves to
 * the thread of its channel's agent, and is confined to its current thread except for the
 * synchronized methods.
 */
final class InboundConnection extends ChannelInboundHandlerAdapter
    implements IoLoop.TimedConnection {
  private static final long MAX_FRAME_BYTES =
      Math.min(WireFormat.MAX_MESSAGE_BYTES, Runtime.getRuntime().maxMemory() / 2);
  private static final long KEEPALIVE_NANOS = WireFormat.KEEPALIVE_INTERVAL.toNanos();

  /** The timer checks without data, 1 s in all, after which a frame yields its reservation. */
  private static final int MAX_SILENT_CHECKS = 4;

  /** The most that is read beyond the current frame while any connection waits for the budget. */
  private static final int READ_AHEAD_BYTES = 8 << 10;

  private final Channel socket;
  private final ReceiveBudget budget;
  private final MessageDispatcher dispatcher;
  private final long abandonedNanos;
  private final int unhandledLimitBytes;
  private IoLoop ioLoop;
  private long unhandledBytes;
  private boolean isMoving;
  private boolean magicVerified;
  private @Nullable Handshake handshake;
  private int header;
  private int receivedHeaderBytes;
  private @Nullable InboundFrame frame;

  /** Whether the latest large frame was direct, so that the next one should not be read ahead. */
  private boolean expectsDirectFrame;

  /** The reservation of {@link #frame}, or without one of the frame that {@link #header} starts. */
  private ReceiveBudget.@Nullable Reservation reservation;

  /** Whether the connection waits for {@link #reservation}. Written only under the lock. */
  private boolean isWaiting;

  /** The buffers that have been read but not parsed, because the connection waits. */
  private final Queue<ByteBuf> unparsedInputs = new ArrayDeque<>(2);

  /** The bytes of a discarded frame that have not been received yet. */
  private int skipBytes;

  private int silentCheckCount;
  private boolean hasReadSinceCheck;
  private long readNanos = System.nanoTime();
  private long keepaliveNanos;
  private boolean isKeepaliveOwed;
  private boolean closeExpected;

  InboundConnection(
      Channel socket,
      MessageDispatcher dispatcher,
      IoLoop ioLoop,
      TransportLimits limits,
      ReceiveBudget budget) {
    this.budget = budget;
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
            new CappedReadAllocator(readBytes, this::getReadCapBytes, this::findReadTarget)
                .maxMessagesPerRead(unhandledLimitBytes / readBytes));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    ioLoop.timedConnections.add(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    hasReadSinceCheck = true;
    unparsedInputs.add((ByteBuf) message);
    parseInputs();
  }

  /** Limits the direct memory that waiting connections hold in {@link #unparsedInputs}. */
  private int getReadCapBytes() {
    if (!budget.hasWaitingReservations() && !expectsDirectFrame) {
      return Integer.MAX_VALUE;
    }
    return READ_AHEAD_BYTES + (frame == null ? skipBytes : frame.getMissingBytes());
  }

  /** Returns the frame's own memory if the socket's next bytes belong there. */
  private @Nullable ByteBuf findReadTarget() {
    return frame == null || usesTls() ? null : frame.wrapMissingBytes();
  }

  private boolean usesTls() {
    return socket.pipeline().first() instanceof SslHandler;
  }

  private void parseInputs() {
    while (!isWaiting && !unparsedInputs.isEmpty()) {
      ByteBuf input = unparsedInputs.element();
      if (input.isReadable() && !closeExpected) {
        readFrame(input);
      } else {
        unparsedInputs.remove().release();
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (handshake != null && !dispatcher.getIoLoop(handshake.channel()).equals(ioLoop)) {
      moveToLoop(dispatcher.getIoLoop(handshake.channel()));
    }
  }

  private void readFrame(ByteBuf input) {
    InboundFrame currentFrame = frame;
    if (skipBytes > 0) {
      int chunkBytes = Math.min(input.readableBytes(), skipBytes);
      input.skipBytes(chunkBytes);
      skipBytes -= chunkBytes;
    } else if (currentFrame == null) {
      header = header << Byte.SIZE | input.readUnsignedByte();
      if (++receivedHeaderBytes == Integer.BYTES) {
        receivedHeaderBytes = 0;
        handleHeader();
      }
    } else {
      currentFrame.readBytes(input);
      if (currentFrame.getMissingBytes() == 0) {
        frame = null;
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
      if (handshake != null) {
        reservation = budget.reserveMessage(handshake.channel(), header, this::scheduleResume);
      }
      if (reservation == null || reservation.isGranted()) {
        allocateFrame();
      } else {
        setWaiting(true);
      }
    }
  }

  private void allocateFrame() {
    silentCheckCount = 0;
    if (header == 0) {
      handleFrame(new InboundFrame(0, null));
      return;
    }
    frame =
        new InboundFrame(
            header, handshake == null ? null : dispatcher.findLocalHandler(handshake.channel()));
    if (header > READ_AHEAD_BYTES) {
      expectsDirectFrame = frame.getBuffer().isDirect() && !usesTls();
    }
  }

  /** Callable from any thread. During a move, {@link #finishMove} repeats it. */
  private synchronized void scheduleResume() {
    try {
      ioLoop.submitTask(this::resumeParsing);
    } catch (RejectedExecutionException _) {
      // The loop has closed, and so has this connection.
    }
  }

  private void resumeParsing() {
    if (!isOnOwnLoop() || !isWaiting || reservation == null || !reservation.isGranted()) {
      return;
    }
    try {
      setWaiting(false);
      allocateFrame();
      parseInputs();
    } catch (RuntimeException | OutOfMemoryError failure) {
      socket.pipeline().fireExceptionCaught(failure);
    }
  }

  private synchronized boolean isOnOwnLoop() {
    return !isMoving && ioLoop.executor.inEventLoop();
  }

  private synchronized void setWaiting(boolean waiting) {
    isWaiting = waiting;
    addUnhandledBytes(0);
  }

  /** Drops the current frame. Its remaining bytes are skipped, and the connection stays open. */
  private void discardFrame() {
    if (frame != null) {
      skipBytes = frame.getMissingBytes();
      if (handshake != null) {
        dispatcher.dispatchRelease(handshake.channel(), frame);
      }
      frame = null;
    }
    if (reservation != null) {
      reservation.releaseBytes();
      reservation = null;
    }
  }

  private void handleFrame(InboundFrame completeFrame) {
    if (handshake == null) {
      handshake = Handshake.decodeHandshake(completeFrame.getBuffer().array());
      return;
    }
    long messageBytes = WireFormat.measureMessage(completeFrame.getBuffer().remaining());
    ReceiveBudget.Reservation messageReservation = requireNonNull(reservation);
    reservation = null;
    addUnhandledBytes(messageBytes);
    dispatcher.dispatchFrame(
        handshake.channel(),
        handshake.senderAddress(),
        completeFrame,
        () -> {
          messageReservation.releaseBytes();
          addUnhandledBytes(-messageBytes);
        });
  }

  private synchronized void addUnhandledBytes(long byteCount) {
    unhandledBytes += byteCount;
    if (!isMoving) {
      socket.config().setAutoRead(!isWaiting && unhandledBytes < unhandledLimitBytes);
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

  private void finishMove(IoLoop target) {
    synchronized (this) {
      isMoving = false;
      ioLoop = target;
    }
    if (socket.isActive()) {
      target.timedConnections.add(this);
      addUnhandledBytes(0);
      scheduleResume();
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
    // A frozen or unreachable peer would otherwise hold its reservation until it is abandoned.
    silentCheckCount =
        hasReadSinceCheck || !socket.config().isAutoRead() ? 0 : silentCheckCount + 1;
    if (silentCheckCount >= MAX_SILENT_CHECKS
        && frame != null
        && reservation != null
        && reservation.isQueueBlocked()) {
      discardFrame();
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
    discardFrame();
    unparsedInputs.forEach(ByteBuf::release);
    unparsedInputs.clear();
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
