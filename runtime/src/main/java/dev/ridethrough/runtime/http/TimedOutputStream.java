package dev.ridethrough.runtime.http;

import static dev.ridethrough.runtime.http.HelidonFields.findField;
import static dev.ridethrough.runtime.http.HelidonFields.readField;

import dev.ridethrough.runtime.node.HttpServers;
import dev.ridethrough.runtime.result.ResultStreamer;
import io.helidon.common.socket.NioSocket;
import io.helidon.webserver.ConnectionContext;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a response so that a client that stops reading costs little. The server copies only a
 * small chunk at a time, the kernel's send buffer grows only as the client accepts data, and a
 * connection that accepts no chunk within the timeout is reset. See {@code journal/subscribers.md}.
 */
public final class TimedOutputStream extends OutputStream {
  /** With its HTTP framing, a chunk fills the server's socket buffer, and takes one system call. */
  static final int MAX_CHUNK_BYTES = ResultStreamer.MAX_CHUNK_BYTES;

  private static final Logger LOGGER = LoggerFactory.getLogger(TimedOutputStream.class);
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(50).toNanos();
  private static final long LOW_MEMORY_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** After a pause of this length, a client must show again that it reads. */
  private static final long BURST_GAP_NANOS = Duration.ofMillis(200).toNanos();

  /** Linux doubles a requested size. */
  private static final int MAX_SEND_BUFFER_BYTES = 256 << 10;

  private static final Field CONNECTION_FIELD =
      findField("io.helidon.webserver.http1.Http1ServerResponse", "ctx");
  private static final Field CHANNEL_FIELD = findField(NioSocket.class.getName(), "delegate");

  /** One timer checks all writes, because a timer for each would cost as much as the write. */
  private static final Set<TimedOutputStream> WRITING_STREAMS = ConcurrentHashMap.newKeySet();

  static {
    var _ =
        ForkJoinPool.commonPool()
            .scheduleWithFixedDelay(
                () -> WRITING_STREAMS.forEach(TimedOutputStream::resetIfStalled),
                CHECK_INTERVAL_MILLIS,
                CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
  }

  private interface Write {
    void writeChunk() throws IOException;
  }

  private final OutputStream output;
  private final SocketChannel channel;
  private final BooleanSupplier isMemoryExhausted;
  private volatile long writeStartNanos;
  private long writeEndNanos = System.nanoTime();
  private long burstBytes;
  private int sendBufferBytes = HttpServers.SEND_BUFFER_BYTES;

  TimedOutputStream(ServerResponse response) {
    this(response, () -> false);
  }

  /** Disconnects a blocked client before the timeout if {@code isMemoryExhausted} returns true. */
  public TimedOutputStream(ServerResponse response, BooleanSupplier isMemoryExhausted) {
    this.isMemoryExhausted = isMemoryExhausted;
    ConnectionContext connection = (ConnectionContext) readField(CONNECTION_FIELD, response);
    channel = (SocketChannel) readField(CHANNEL_FIELD, connection.serverSocket());
    output = response.outputStream();
  }

  @Override
  public void write(int value) throws IOException {
    runWithTimeout(() -> output.write(value));
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int position = offset; position < offset + length; position += MAX_CHUNK_BYTES) {
      int chunkStart = position;
      int chunkLength = Math.min(MAX_CHUNK_BYTES, offset + length - position);
      runWithTimeout(() -> output.write(bytes, chunkStart, chunkLength));
      burstBytes += chunkLength;
    }
  }

  @Override
  public void flush() throws IOException {
    runWithTimeout(output::flush);
  }

  @Override
  public void close() throws IOException {
    runWithTimeout(output::close);
    resizeSendBuffer(HttpServers.SEND_BUFFER_BYTES);
  }

  private void runWithTimeout(Write write) throws IOException {
    long startNanos = System.nanoTime();
    if (startNanos - writeEndNanos > BURST_GAP_NANOS) {
      burstBytes = 0;
    }
    // The buffer holds at most half of a burst, so the client has accepted the other half.
    resizeSendBuffer(
        Math.clamp(
            Long.highestOneBit(burstBytes / 4),
            HttpServers.SEND_BUFFER_BYTES,
            MAX_SEND_BUFFER_BYTES));
    writeStartNanos = startNanos;
    WRITING_STREAMS.add(this);
    try {
      write.writeChunk();
    } finally {
      WRITING_STREAMS.remove(this);
      writeEndNanos = System.nanoTime();
    }
  }

  private void resizeSendBuffer(int byteCount) throws IOException {
    if (byteCount != sendBufferBytes) {
      sendBufferBytes = byteCount;
      channel.setOption(StandardSocketOptions.SO_SNDBUF, byteCount);
    }
  }

  /** After an orderly close, the kernel would keep the unsent data for minutes. */
  private void resetIfStalled() {
    long blockedNanos = System.nanoTime() - writeStartNanos;
    if (blockedNanos >= TIMEOUT_NANOS
        || (blockedNanos >= LOW_MEMORY_TIMEOUT_NANOS && isMemoryExhausted.getAsBoolean())) {
      try (channel) {
        channel.setOption(StandardSocketOptions.SO_LINGER, 0);
      } catch (IOException e) {
        LOGGER.debug("Cannot reset a stalled connection: {}", e.toString());
      }
    }
  }
}
