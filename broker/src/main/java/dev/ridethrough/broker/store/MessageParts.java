package dev.ridethrough.broker.store;

import dev.ridethrough.core.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Builds a transport message that refers to its large ranges of bytes instead of copying them. */
final class MessageParts {
  private static final int MIN_SHARED_BYTES = 2 << 10;

  /** Bounds the memory that a queued message keeps reachable, as a multiple of its size. */
  private static final int MAX_ARRAY_RATIO = 32;

  private final List<ByteBuffer> parts = new ArrayList<>();
  private final ByteWriter copiedBytes = new ByteWriter(128);
  private int byteCount;

  /** The caller must not modify the range afterwards. */
  void addBytes(byte[] bytes, int startIndex, int addedCount) {
    byteCount += addedCount;
    if (addedCount < Math.max(MIN_SHARED_BYTES, bytes.length / MAX_ARRAY_RATIO)) {
      copiedBytes.writeRawBytes(bytes, startIndex, addedCount);
    } else {
      finishCopiedPart();
      parts.add(ByteBuffer.wrap(bytes, startIndex, addedCount));
    }
  }

  int getByteCount() {
    return byteCount;
  }

  List<ByteBuffer> listParts() {
    finishCopiedPart();
    return parts;
  }

  private void finishCopiedPart() {
    if (copiedBytes.getLength() > 0) {
      parts.add(ByteBuffer.wrap(copiedBytes.toByteArray()));
      copiedBytes.clearBytes();
    }
  }
}
