package dev.ridethrough.client;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The lines of one HTTP response, which ends when no byte arrives for {@code idleTimeout}. It takes
 * bytes, because the JDK's line subscriber needs time quadratic in the length of a line.
 */
final class LineStream implements Flow.Subscriber<List<ByteBuffer>> {
  /** Holds at most one requested chunk. An empty element is the end of the stream. */
  private final BlockingQueue<Optional<List<ByteBuffer>>> chunks = new LinkedBlockingQueue<>();

  private final BufferedReader reader =
      new BufferedReader(new InputStreamReader(new ChunkInput(), StandardCharsets.UTF_8));
  private Duration idleTimeout;
  private volatile Flow.@Nullable Subscription subscription;
  private volatile boolean closed;

  LineStream(Duration idleTimeout) {
    this.idleTimeout = idleTimeout;
  }

  void setIdleTimeout(Duration idleTimeout) {
    this.idleTimeout = idleTimeout;
  }

  /** Returns the next line, or nothing at the end of the stream. The last one may be incomplete. */
  Optional<String> readLine() {
    try {
      return Optional.ofNullable(reader.readLine());
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }

  /** Closes the connection, and wakes a blocked reader. */
  void closeStream() {
    closed = true;
    Flow.Subscription current = subscription;
    if (current != null) {
      current.cancel();
    }
    onComplete();
  }

  @Override
  public void onSubscribe(Flow.Subscription newSubscription) {
    subscription = newSubscription;
    if (closed) {
      newSubscription.cancel();
    } else {
      newSubscription.request(1);
    }
  }

  @Override
  public void onNext(List<ByteBuffer> chunk) {
    chunks.add(Optional.of(chunk));
  }

  @Override
  public void onError(Throwable failure) {
    onComplete();
  }

  @Override
  public void onComplete() {
    chunks.add(Optional.empty());
  }

  private final class ChunkInput extends InputStream {
    private final Queue<ByteBuffer> buffers = new ArrayDeque<>();
    private boolean ended;

    @Override
    public int read() {
      byte[] target = new byte[1];
      return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) {
      while (!ended) {
        ByteBuffer buffer = buffers.peek();
        if (buffer == null) {
          takeChunk();
        } else if (buffer.hasRemaining()) {
          int byteCount = Math.min(length, buffer.remaining());
          buffer.get(target, offset, byteCount);
          return byteCount;
        } else {
          buffers.remove();
        }
      }
      return -1;
    }

    private void takeChunk() {
      try {
        Optional<List<ByteBuffer>> chunk =
            Objects.requireNonNullElse(
                chunks.poll(idleTimeout.toMillis(), TimeUnit.MILLISECONDS), Optional.empty());
        ended = chunk.isEmpty();
        if (chunk.isPresent()) {
          buffers.addAll(chunk.get());
          Objects.requireNonNull(subscription).request(1);
        }
      } catch (InterruptedException cause) {
        throw ClientException.fromInterrupt(cause);
      }
    }
  }
}
