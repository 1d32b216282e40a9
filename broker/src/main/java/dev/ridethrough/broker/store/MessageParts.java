package dev.ridethrough.broker.store;

import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.node.Transport.Channel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A transport message that refers to its entries instead of copying them. */
final class MessageParts {
  /** Bounds the heap that a queued message keeps reachable, as a multiple of its size. */
  private static final int MAX_ARRAY_RATIO = 32;

  private final List<ByteBuffer> parts = new ArrayList<>();
  private final List<SharedBuffer> buffers = new ArrayList<>();
  private int byteCount;

  /** Retains the entries' buffers until {@link #releaseBuffers}. */
  MessageParts(byte[] prefix, List<Entry> entries) {
    parts.add(ByteBuffer.wrap(prefix));
    byteCount = prefix.length;
    for (int index = 0; index < entries.size(); ) {
      Entry first = entries.get(index);
      int endIndex = first.startIndex();
      while (index < entries.size()
          && entries.get(index).buffer().equals(first.buffer())
          && entries.get(index).startIndex() == endIndex) {
        endIndex += entries.get(index++).header().byteCount();
      }
      addRange(first.buffer(), first.startIndex(), endIndex - first.startIndex());
    }
  }

  int getByteCount() {
    return byteCount;
  }

  /** Retains the buffers until the transport has written or dropped the message. */
  void sendMessage(Transport transport, String address, Channel channel, Runnable releaseListener) {
    buffers.forEach(SharedBuffer::retainBuffer);
    transport.sendParts(
        address,
        channel,
        parts,
        () -> {
          releaseBuffers();
          releaseListener.run();
        });
  }

  void releaseBuffers() {
    buffers.forEach(SharedBuffer::releaseBuffer);
  }

  private void addRange(SharedBuffer buffer, int startIndex, int rangeBytes) {
    ByteBuffer range = buffer.sliceBytes(startIndex, rangeBytes);
    byteCount += rangeBytes;
    if (buffer.isPooled() || rangeBytes >= buffer.getByteCount() / MAX_ARRAY_RATIO) {
      parts.add(range);
      buffers.add(buffer);
      buffer.retainBuffer();
    } else {
      parts.add(ByteBuffer.allocate(rangeBytes).put(range).flip());
    }
  }
}
