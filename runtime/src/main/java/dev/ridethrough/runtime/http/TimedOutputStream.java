package dev.ridethrough.runtime.http;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Writes a response in small chunks, since the server copies each one, and disconnects a client
 * that accepts no chunk within the timeout: an interrupt closes the socket of a blocked thread.
 */
final class TimedOutputStream extends OutputStream {
  static final int MAX_CHUNK_BYTES = 16 << 10;

  private static final Duration TIMEOUT = Duration.ofSeconds(50);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private interface Write {
    void writeChunk() throws IOException;
  }

  private final OutputStream output;
  private final BooleanSupplier isMemoryExhausted;

  TimedOutputStream(OutputStream output) {
    this(output, () -> false);
  }

  /** Disconnects a blocked client before the timeout if {@code isMemoryExhausted} returns true. */
  TimedOutputStream(OutputStream output, BooleanSupplier isMemoryExhausted) {
    this.isMemoryExhausted = isMemoryExhausted;
    this.output = output;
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
    }
  }

  @Override
  public void flush() throws IOException {
    runWithTimeout(output::flush);
  }

  @Override
  public void close() throws IOException {
    runWithTimeout(output::close);
  }

  private void runWithTimeout(Write write) throws IOException {
    Thread thread = Thread.currentThread();
    long startNanos = System.nanoTime();
    Runnable check =
        () -> {
          if (System.nanoTime() - startNanos >= TIMEOUT.toNanos()
              || isMemoryExhausted.getAsBoolean()) {
            thread.interrupt();
          }
        };
    long intervalMillis = CHECK_INTERVAL.toMillis();
    Future<?> timer =
        ForkJoinPool.commonPool()
            .scheduleWithFixedDelay(check, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    try {
      write.writeChunk();
    } finally {
      timer.cancel(false);
    }
  }
}
