package dev.ridethrough.runtime.result;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.PooledCache;
import dev.ridethrough.gateway.serving.PayloadReader;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.ServingException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes versions as JSON from a cache of {@link RenderedSegment}s that all readers share. While a
 * write blocks, its reader holds one chunk and no segment, so its memory is the same for a version
 * of any size. An evicted segment is rendered again. See {@code journal/gateway-memory.md}.
 */
public final class ResultStreamer {
  /** Well below the Java client's default request timeout, which counts from the last byte. */
  private static final Duration READ_KEEP_ALIVE_INTERVAL = Duration.ofSeconds(1);

  /** With its framing, a chunk fits the write buffer of the HTTP server. */
  public static final int MAX_CHUNK_BYTES = (8 << 10) - 8;

  private record SegmentKey(
      UUID jobId,
      int queryIndex,
      long windowEndMillis,
      long version,
      boolean keepsKeys,
      int segmentIndex) {}

  private final Function<ServedResult, IntFunction<byte[]>> recordSourceFactory;
  private final PooledCache<SegmentKey, RenderedSegment> cache;
  private final Map<SegmentKey, CompletableFuture<RenderedSegment>> pendingSegments =
      new ConcurrentHashMap<>();

  public ResultStreamer(
      MemoryPool pool, Function<ServedResult, IntFunction<byte[]>> recordSourceFactory) {
    this.recordSourceFactory = recordSourceFactory;
    this.cache = new PooledCache<>(pool, "rendered results", RenderedSegment::retainedBytes);
  }

  /** After an IOException, which may also come from the log, the output is truncated. */
  public void writeResult(OutputStream output, ServedResult result, KeyFilter filter)
      throws IOException {
    writeResult(output, result, filter, READ_KEEP_ALIVE_INTERVAL);
  }

  /** Writes {@code results} separated by commas, with one keep-alive interval across them. */
  public void writeResults(OutputStream output, List<ServedResult> results, KeyFilter filter)
      throws IOException {
    KeepAliveTimer timer = new KeepAliveTimer(READ_KEEP_ALIVE_INTERVAL);
    for (int index = 0; index < results.size(); index++) {
      if (index > 0) {
        output.write(',');
        timer.flushSpaceIfDue(output, filter);
      }
      writeSegments(output, results.get(index), filter, timer);
    }
  }

  /**
   * Also flushes a space after each {@code keepAliveInterval} if {@code filter} may skip groups. An
   * event's data cannot contain a comment, and a client abandons a silent stream. The write also
   * ends the scan for a client that has disconnected.
   */
  public void writeResult(
      OutputStream output, ServedResult result, KeyFilter filter, Duration keepAliveInterval)
      throws IOException {
    writeSegments(output, result, filter, new KeepAliveTimer(keepAliveInterval));
  }

  private void writeSegments(
      OutputStream output, ServedResult result, KeyFilter filter, KeepAliveTimer timer)
      throws IOException {
    Cursor cursor = new Cursor(result, filter);
    try {
      while (!cursor.isAtEnd) {
        ByteBuffer chunk = cursor.copyChunk();
        output.write(chunk.array(), chunk.arrayOffset(), chunk.position());
        if (cursor.spanIndex == 0 && !cursor.isAtEnd) {
          if (cursor.byteIndex == 0) {
            // A segment ends between two JSON tokens, whereas a chunk may end inside one.
            timer.flushSpaceIfDue(output, filter);
          }
          // Virtual threads are not preempted, and a fast client's writes never block.
          yieldThread();
        }
      }
    } catch (ServingException | CompletionException e) {
      throw new IOException("cannot read the remaining groups of a result", e);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private static void yieldThread() {
    Thread.yield();
  }

  private static final class KeepAliveTimer {
    private final long intervalNanos;
    private long flushTimeNanos = System.nanoTime();

    KeepAliveTimer(Duration interval) {
      intervalNanos = interval.toNanos();
    }

    /** {@code output} must be between two JSON tokens. */
    void flushSpaceIfDue(OutputStream output, KeyFilter filter) throws IOException {
      if (!filter.acceptsEveryKey() && System.nanoTime() - flushTimeNanos >= intervalNanos) {
        output.write(' ');
        output.flush();
        flushTimeNanos = System.nanoTime();
      }
    }
  }

  /** One reader's position in one version. */
  private final class Cursor {
    private final ServedResult result;
    private final KeyFilter filter;
    private PayloadReader.@Nullable Position segmentPosition;
    private int segmentIndex;
    private int spanIndex;
    private int byteIndex;
    private boolean hasWrittenGroup;
    private boolean isAtEnd;

    Cursor(ServedResult result, KeyFilter filter) {
      this.result = result;
      this.filter = filter;
    }

    /** Returns the next bytes of the current segment that pass the filter, which may be none. */
    ByteBuffer copyChunk() {
      RenderedSegment segment = getSegment();
      ByteBuffer chunk =
          ByteBuffer.allocate(Math.min(MAX_CHUNK_BYTES, segment.json().length - byteIndex));
      while (spanIndex < segment.spans().size() && chunk.hasRemaining()) {
        copySpan(segment.json(), segment.spans().get(spanIndex), chunk);
      }
      if (spanIndex == segment.spans().size()) {
        segmentPosition = segment.nextPosition();
        isAtEnd = segmentPosition == null;
        segmentIndex++;
        spanIndex = 0;
        byteIndex = 0;
      }
      return chunk;
    }

    private void copySpan(byte[] json, RenderedSegment.Span span, ByteBuffer chunk) {
      if (span.key() != null && !filter.acceptsKey(span.key())) {
        byteIndex = span.endIndex();
      } else {
        if (span.startsGroup() && !hasWrittenGroup) {
          // Skips the comma before the first group.
          hasWrittenGroup = true;
          byteIndex++;
        }
        int byteCount = Math.min(chunk.remaining(), span.endIndex() - byteIndex);
        chunk.put(json, byteIndex, byteCount);
        byteIndex += byteCount;
      }
      if (byteIndex == span.endIndex()) {
        spanIndex++;
      }
    }

    /** Renders a missing segment once, however many threads ask for it together. */
    private RenderedSegment getSegment() {
      // The keys of a large result take more memory than its text, and only a filter needs them.
      boolean keepsKeys =
          !filter.acceptsEveryKey() || result.version().fragmentOffsets().size() <= 1;
      SegmentKey key =
          new SegmentKey(
              result.query().jobId(),
              result.query().queryIndex(),
              result.version().windowEndMillis(),
              result.version().version(),
              keepsKeys,
              segmentIndex);
      RenderedSegment segment = cache.findValue(key);
      if (segment != null) {
        return segment;
      }
      CompletableFuture<RenderedSegment> future = new CompletableFuture<>();
      CompletableFuture<RenderedSegment> pending = pendingSegments.putIfAbsent(key, future);
      if (pending != null) {
        return pending.join();
      }
      try {
        segment =
            RenderedSegment.renderSegment(
                result, recordSourceFactory.apply(result), segmentPosition, keepsKeys);
        cache.addValue(key, segment);
        future.complete(segment);
        return segment;
      } catch (RuntimeException e) {
        future.completeExceptionally(e);
        throw e;
      } finally {
        pendingSegments.remove(key, future);
      }
    }
  }
}
