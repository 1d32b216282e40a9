package dev.ridethrough.broker.store;

import java.nio.ByteBuffer;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Memory that holds entries. That of a {@link BufferPool} has a reference count: it is valid during
 * the call to which it is passed, and whoever uses it later must retain it. Only the event loop
 * changes the count.
 */
final class SharedBuffer {
  private final ByteBuffer bytes;

  /** Null if the garbage collector frees the memory. */
  private final @Nullable Deque<ByteBuffer> freeList;

  private int referenceCount = 1;

  /** Covers {@code bytes} from index 0 to its limit. */
  SharedBuffer(ByteBuffer bytes, @Nullable Deque<ByteBuffer> freeList) {
    this.bytes = bytes;
    this.freeList = freeList;
  }

  static SharedBuffer wrapArray(byte[] array) {
    return new SharedBuffer(ByteBuffer.wrap(array), null);
  }

  boolean isPooled() {
    return freeList != null;
  }

  int getByteCount() {
    return bytes.limit();
  }

  ByteBuffer sliceBytes(int startIndex, int byteCount) {
    checkReferenceCount();
    return bytes.slice(startIndex, byteCount);
  }

  void retainBuffer() {
    if (freeList != null) {
      checkReferenceCount();
      referenceCount++;
    }
  }

  void releaseBuffer() {
    if (freeList != null) {
      checkReferenceCount();
      if (--referenceCount == 0) {
        freeList.push(bytes);
      }
    }
  }

  private void checkReferenceCount() {
    if (referenceCount == 0) {
      throw new IllegalStateException("a buffer was used with referenceCount=0");
    }
  }
}
