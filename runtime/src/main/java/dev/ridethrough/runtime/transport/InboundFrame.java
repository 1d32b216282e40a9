package dev.ridethrough.runtime.transport;

import dev.ridethrough.core.node.Transport.Handler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The memory of a frame that is being received: an array, or a buffer of its handler. */
final class InboundFrame {
  private final @Nullable Handler owner;
  private final ByteBuffer buffer;
  private int receivedBytes;

  /** The latest result of {@link #wrapMissingBytes}. */
  private @Nullable ByteBuf readTarget;

  /** Asks {@code handler} for the memory, unless it is null. */
  InboundFrame(int byteCount, @Nullable Handler handler) {
    ByteBuffer handlerBuffer = handler == null ? null : handler.allocateMessage(byteCount);
    if (handlerBuffer != null && handlerBuffer.remaining() != byteCount) {
      throw new IllegalStateException(
          "allocateMessage returned remaining=%d, expected %d"
              .formatted(handlerBuffer.remaining(), byteCount));
    }
    owner = handlerBuffer == null ? null : handler;
    buffer = handlerBuffer == null ? ByteBuffer.allocate(byteCount) : handlerBuffer;
  }

  /** Returns null if the frame is {@link #getBuffer}'s whole array. */
  @Nullable Handler findOwner() {
    return owner;
  }

  ByteBuffer getBuffer() {
    return buffer;
  }

  int getMissingBytes() {
    return buffer.remaining() - receivedBytes;
  }

  /** Returns an empty buffer whose writes fill this frame, or null if the frame is not direct. */
  @Nullable ByteBuf wrapMissingBytes() {
    readTarget =
        buffer.isDirect() ? Unpooled.wrappedBuffer(sliceBytes(getMissingBytes())).clear() : null;
    return readTarget;
  }

  /** Consumes the bytes of {@code input} that belong to this frame. */
  @SuppressWarnings("ReferenceEquality")
  void readBytes(ByteBuf input) {
    int byteCount = Math.min(input.readableBytes(), getMissingBytes());
    if (input == readTarget) {
      input.skipBytes(byteCount);
    } else if (buffer.hasArray()) {
      input.readBytes(
          buffer.array(), buffer.arrayOffset() + buffer.position() + receivedBytes, byteCount);
    } else {
      input.readBytes(sliceBytes(byteCount));
    }
    receivedBytes += byteCount;
  }

  private ByteBuffer sliceBytes(int byteCount) {
    return buffer.slice(buffer.position() + receivedBytes, byteCount);
  }
}
