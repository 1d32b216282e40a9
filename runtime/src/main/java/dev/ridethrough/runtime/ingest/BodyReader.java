package dev.ridethrough.runtime.ingest;

import dev.ridethrough.runtime.http.ProblemException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** Reads a request body within a size limit and a memory reservation. */
final class BodyReader {
  static final int MAX_BODY_BYTES = 64 << 20;

  private static final int INITIAL_CHUNKED_BYTES = 64 << 10;

  /** What a request occupies apart from its body: its thread, headers and socket buffers. */
  private static final int REQUEST_OVERHEAD_BYTES = 16 << 10;

  private BodyReader() {}

  /** The input is not opened, and {@code 100 Continue} is not sent, unless the body fits. */
  static byte[] readBody(
      Supplier<InputStream> inputSupplier,
      OptionalLong contentLength,
      MemoryBudget.Reservation reservation) {
    byte[] buffer =
        growBuffer(new byte[0], contentLength.orElse(INITIAL_CHUNKED_BYTES), reservation);
    int length = 0;
    try {
      InputStream input = inputSupplier.get();
      while (true) {
        if (length == buffer.length) {
          int nextByte = input.read();
          if (nextByte < 0) {
            return buffer;
          }
          long capacity = Math.max(length + 1, Math.min(2L * length, MAX_BODY_BYTES));
          buffer = growBuffer(buffer, capacity, reservation);
          buffer[length++] = (byte) nextByte;
        }
        int readCount = input.read(buffer, length, buffer.length - length);
        if (readCount < 0) {
          return Arrays.copyOf(buffer, length);
        }
        length += readCount;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("the upload ended after %d bytes".formatted(length), e);
    }
  }

  private static byte[] growBuffer(
      byte[] buffer, long capacity, MemoryBudget.Reservation reservation) {
    reserveBody(capacity, reservation);
    return Arrays.copyOf(buffer, (int) capacity);
  }

  /** Ends the request unless a body of {@code capacity} bytes fits. */
  static void reserveBody(long capacity, MemoryBudget.Reservation reservation) {
    if (capacity > MAX_BODY_BYTES) {
      throw new ProblemException(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "the body exceeds %d bytes; split the batch".formatted(MAX_BODY_BYTES));
    }
    reservation.requireBytes(capacity + REQUEST_OVERHEAD_BYTES, 0, Duration.ZERO);
  }
}
