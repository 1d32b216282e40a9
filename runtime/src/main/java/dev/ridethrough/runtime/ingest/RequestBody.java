package dev.ridethrough.runtime.ingest;

import com.dynatrace.hash4j.hashing.ByteAccess;
import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.runtime.http.ServerRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalLong;

/** The body of a request for records, with its memory and its hash. */
final class RequestBody implements AutoCloseable {
  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);
  private static final ByteAccess<ByteBuffer> BUFFER_ACCESS =
      ByteAccess.forByteBuffer(ByteOrder.LITTLE_ENDIAN);

  private final BodyBufferPool pool;
  private final MemoryBudget.Reservation memory;
  private final HashStream64 hash = Hashing.xxh3_64().hashStream();
  private ByteBuffer bytes = EMPTY;

  RequestBody(BodyBufferPool pool, MemoryBudget.Reservation memory) {
    this.pool = pool;
    this.memory = memory;
  }

  /** Unless {@code allowsDirect}, the body is a whole array. */
  void readBody(ServerRequest request, ProducerLeaseRenewer.Hold hold, boolean allowsDirect) {
    OptionalLong length = request.findContentLength();
    if (length.isEmpty()) {
      bytes =
          ByteBuffer.wrap(
              BodyReader.readBody(() -> hold.watchBody(request.openBody()), length, memory));
      addToHash(bytes);
      return;
    }
    BodyReader.reserveBody(length.getAsLong(), memory);
    int byteCount = (int) length.getAsLong();
    bytes = allowsDirect ? pool.takeBuffer(byteCount) : ByteBuffer.allocate(byteCount);
    hold.markReadStart();
    try {
      request.readBody(
          bytes,
          chunk -> {
            addToHash(chunk);
            hold.markReadStart();
          });
    } catch (IOException e) {
      throw new UncheckedIOException(
          "the upload ended after %d bytes".formatted(bytes.position()), e);
    }
    hold.markReadEnd();
    bytes.flip();
  }

  /** The buffer and all views of it are valid until {@link #close}. */
  ByteBuffer getBytes() {
    return bytes;
  }

  /** Returns XXH3-64 of the body. */
  long computeHash() {
    return hash.getAsLong();
  }

  /** Releases the buffer and its reservation. May be called more than once, from any thread. */
  @Override
  public synchronized void close() {
    pool.returnBuffer(bytes);
    bytes = EMPTY;
    memory.close();
  }

  private void addToHash(ByteBuffer chunk) {
    if (chunk.hasArray()) {
      hash.putBytes(chunk.array(), chunk.arrayOffset(), chunk.limit());
    } else {
      hash.putBytes(chunk.order(ByteOrder.LITTLE_ENDIAN), 0, chunk.limit(), BUFFER_ACCESS);
    }
  }
}
