package dev.ridethrough.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The unwritten lengths and parts of a connection's messages. Large direct parts go to the socket
 * as they are. The others are copied in chunks, so that small messages share a write, and a large
 * one needs no buffer of its size.
 */
final class SendQueue {
  /** A shorter part is cheaper to copy than to wrap. */
  private static final int MIN_SHARED_BYTES = 4 << 10;

  private static final int MAX_WRITE_BYTES = 4 * OutboundConnection.CHUNK_BYTES;

  /** Only the last part of a message has {@code releaseListener}. */
  private record Part(ByteBuffer bytes, boolean isShared, @Nullable Runnable releaseListener) {}

  private final Queue<Part> parts = new ArrayDeque<>();
  private final AtomicLong totalQueuedBytes;
  private long queuedBytes;

  /** Whether Netty may still read a part of the first message. */
  private boolean hasSharedPart;

  SendQueue(AtomicLong totalQueuedBytes) {
    this.totalQueuedBytes = totalQueuedBytes;
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  /** Returns the memory of the parts. */
  long getQueuedBytes() {
    return queuedBytes;
  }

  void addHeader(int header) {
    addPart(encodeHeader(header), null);
  }

  void addMessage(List<ByteBuffer> messageParts, int byteCount, Runnable releaseListener) {
    ByteBuffer lastPart = encodeHeader(byteCount);
    for (int index = 0; index < messageParts.size(); index++) {
      if (messageParts.get(index).hasRemaining()) {
        addPart(lastPart, null);
        lastPart = messageParts.get(index).slice();
      }
    }
    addPart(lastPart, releaseListener);
  }

  /** A partly written message is never completed, so its memory may be reused at once. */
  void discardMessages() {
    while (!parts.isEmpty()) {
      if (removePart() instanceof Runnable releaseListener) {
        releaseListener.run();
      }
    }
  }

  /** Writes and flushes the first bytes, and returns their count. */
  int writeChunk(ChannelHandlerContext context) {
    int writtenBytes = 0;
    int copiedBytes = 0;
    while (!parts.isEmpty()
        && writtenBytes < MAX_WRITE_BYTES
        && copiedBytes < OutboundConnection.CHUNK_BYTES) {
      if (parts.element().isShared) {
        writtenBytes += writeSharedPart(context, MAX_WRITE_BYTES - writtenBytes);
      } else {
        int byteCount = writeCopiedParts(context, OutboundConnection.CHUNK_BYTES - copiedBytes);
        copiedBytes += byteCount;
        writtenBytes += byteCount;
      }
    }
    context.flush();
    return writtenBytes;
  }

  private int writeSharedPart(ChannelHandlerContext context, int maxBytes) {
    ByteBuffer part = parts.element().bytes;
    int byteCount = Math.min(part.remaining(), maxBytes);
    ByteBuf slice = Unpooled.wrappedBuffer(part.slice(part.position(), byteCount));
    hasSharedPart = true;
    part.position(part.position() + byteCount);
    context.write(
        slice, part.hasRemaining() ? context.voidPromise() : finishPart(context.voidPromise()));
    return byteCount;
  }

  private int writeCopiedParts(ChannelHandlerContext context, int maxBytes) {
    int chunkBytes = measureCopiedParts(maxBytes);
    ByteBuf chunk = context.alloc().ioBuffer(chunkBytes);
    ChannelPromise promise = context.voidPromise();
    while (chunk.writerIndex() < chunkBytes) {
      ByteBuffer part = parts.element().bytes;
      int partBytes = part.limit();
      part.limit(part.position() + Math.min(part.remaining(), chunkBytes - chunk.writerIndex()));
      chunk.writeBytes(part);
      if (!part.limit(partBytes).hasRemaining()) {
        promise = finishPart(promise);
      }
    }
    context.write(chunk, promise);
    return chunkBytes;
  }

  private int measureCopiedParts(int maxBytes) {
    long byteCount = 0;
    for (Part part : parts) {
      if (part.isShared || byteCount >= maxBytes) {
        break;
      }
      byteCount += part.bytes.remaining();
    }
    return (int) Math.min(byteCount, maxBytes);
  }

  /**
   * Removes the first part, and returns the promise for the write of its last bytes. Writes
   * complete in order, so that promise covers the message's earlier parts.
   */
  private ChannelPromise finishPart(ChannelPromise promise) {
    if (!(removePart() instanceof Runnable releaseListener)) {
      return promise;
    }
    if (!hasSharedPart) {
      releaseListener.run();
      return promise;
    }
    hasSharedPart = false;
    return promise.unvoid().addListener(_ -> releaseListener.run());
  }

  private void addPart(ByteBuffer bytes, @Nullable Runnable releaseListener) {
    parts.add(
        new Part(bytes, bytes.isDirect() && bytes.limit() >= MIN_SHARED_BYTES, releaseListener));
    addQueuedBytes(WireFormat.measureMessage(bytes.limit()));
  }

  private @Nullable Runnable removePart() {
    Part part = parts.remove();
    addQueuedBytes(-WireFormat.measureMessage(part.bytes.limit()));
    return part.releaseListener;
  }

  private void addQueuedBytes(long byteCount) {
    queuedBytes += byteCount;
    totalQueuedBytes.addAndGet(byteCount);
  }

  private static ByteBuffer encodeHeader(int header) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(0, header);
  }
}
