package dev.ridethrough.runtime.http;

import io.helidon.common.socket.HelidonSocket;
import io.helidon.common.socket.NioSocket;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;

/**
 * Direct buffers that replace the 8 KiB heap buffer of a Helidon socket for one read, which saves
 * system calls and a copy. Helidon has no setting for it. See journal/kernel-second-pass.md.
 */
final class UploadBuffers {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int BUFFER_COUNT = 32;
  private static final Field BUFFER_FIELD =
      HelidonFields.findField(NioSocket.class.getName(), "readBuffer");

  /** A stack, so that the next read gets the buffer that is most likely in the cache. */
  private static final Deque<ByteBuffer> FREE_BUFFERS =
      new ConcurrentLinkedDeque<>(
          Stream.generate(() -> ByteBuffer.allocateDirect(BUFFER_BYTES))
              .limit(BUFFER_COUNT)
              .toList());

  private UploadBuffers() {}

  /**
   * Returns whether a read should use a pooled buffer. TLS has its own buffers. A body's last read
   * must be small, because an idle connection retains a copy of it.
   */
  static boolean isApplicable(HelidonSocket socket, long remainingBodyBytes) {
    return remainingBodyBytes > BUFFER_BYTES && socket instanceof NioSocket && !socket.isSecure();
  }

  /** Reads from {@code input}, a body on {@code socket}, through a pooled buffer if one is free. */
  static int readBytes(
      HelidonSocket socket, InputStream input, byte[] target, int offset, int length)
      throws IOException {
    ByteBuffer pooledBuffer = FREE_BUFFERS.poll();
    if (pooledBuffer == null) {
      return input.read(target, offset, length);
    }
    // NioSocket.get() copies and clears its buffer, so neither buffer holds data between reads.
    Object socketBuffer = HelidonFields.readField(BUFFER_FIELD, socket);
    HelidonFields.writeField(BUFFER_FIELD, socket, pooledBuffer);
    try {
      return input.read(target, offset, length);
    } finally {
      HelidonFields.writeField(BUFFER_FIELD, socket, socketBuffer);
      FREE_BUFFERS.push(pooledBuffer.clear());
    }
  }
}
