package dev.ridethrough.runtime.transport;

import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.runtime.transport.WireFormat.Handshake;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of a connection. It stops reading while the agent is behind, so the sender's
 * queue fills instead of this node's heap. Confined to its Netty thread.
 */
final class InboundConnection extends ByteToMessageDecoder {
  private static final long UNHANDLED_LIMIT_BYTES = 1 << 20;

  private final MessageDispatcher dispatcher;
  private final AtomicLong unhandledBytes = new AtomicLong();
  private boolean magicVerified;
  private @Nullable Handshake handshake;
  private byte @Nullable [] frame;
  private int receivedBytes;
  private boolean closeExpected;

  InboundConnection(MessageDispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** Reads whole chunks, and at most {@link #UNHANDLED_LIMIT_BYTES} before another peer's turn. */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    int readBytes = OutboundConnection.CHUNK_BYTES;
    context
        .channel()
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(64, 2_048, readBytes)
                .maxMessagesPerRead((int) (UNHANDLED_LIMIT_BYTES / readBytes)));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (closeExpected) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (frame == null && input.readableBytes() >= Integer.BYTES) {
      readHeader(context, input.readInt());
    }
    byte[] currentFrame = frame;
    if (currentFrame != null) {
      int chunkBytes = Math.min(input.readableBytes(), currentFrame.length - receivedBytes);
      input.readBytes(currentFrame, receivedBytes, chunkBytes);
      receivedBytes += chunkBytes;
      if (receivedBytes == currentFrame.length) {
        frame = null;
        receivedBytes = 0;
        handleFrame(context, currentFrame);
      }
    }
  }

  /** The superclass requests another read when a decode has no output, which is always here. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  private void readHeader(ChannelHandlerContext context, int header) {
    if (!magicVerified) {
      if (header != WireFormat.MAGIC) {
        throw new FormatException("magic=%08x, expected %08x".formatted(header, WireFormat.MAGIC));
      }
      magicVerified = true;
    } else if (header == WireFormat.END_OF_STREAM) {
      closeExpected = true;
      context.close();
    } else {
      long limitBytes =
          handshake == null
              ? WireFormat.MAX_HANDSHAKE_BYTES
              : Math.min(WireFormat.MAX_MESSAGE_BYTES, Runtime.getRuntime().maxMemory() / 2);
      if (header < 0 || header > limitBytes) {
        throw new FormatException("length=%d is outside 0..%d".formatted(header, limitBytes));
      }
      frame = new byte[header];
    }
  }

  private void handleFrame(ChannelHandlerContext context, byte[] bytes) {
    if (handshake == null) {
      handshake = Handshake.decodeHandshake(bytes);
      return;
    }
    long messageBytes = WireFormat.measureMessage(bytes);
    unhandledBytes.addAndGet(messageBytes);
    updateAutoRead(context);
    dispatcher.dispatchMessage(
        handshake.channel(),
        handshake.senderAddress(),
        bytes,
        () -> {
          long remainingBytes = unhandledBytes.addAndGet(-messageBytes);
          if (remainingBytes < UNHANDLED_LIMIT_BYTES
              && remainingBytes + messageBytes >= UNHANDLED_LIMIT_BYTES) {
            context.executor().execute(() -> updateAutoRead(context));
          }
        });
  }

  private void updateAutoRead(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(unhandledBytes.get() < UNHANDLED_LIMIT_BYTES);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof IdleStateEvent idleEvent)) {
      return;
    }
    if (idleEvent.state() == IdleState.READER_IDLE) {
      closeExpected = true;
      context.close();
    } else if (context.channel().isWritable()) {
      context.writeAndFlush(context.alloc().buffer(1).writeByte(0));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    if (handshake != null && !closeExpected) {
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
