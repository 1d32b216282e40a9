package dev.ridethrough.runtime.http;

import dev.ridethrough.core.gateway.serving.PayloadReader;
import dev.ridethrough.core.gateway.serving.ServedResult;
import dev.ridethrough.core.gateway.serving.ServingException;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.PooledCache;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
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
final class ResultStreamer {
  private record SegmentKey(
      UUID jobId, int queryIndex, long windowEndMillis, long version, int segmentIndex) {}

  private final Function<ServedResult, IntFunction<byte[]>> recordSourceFactory;
  private final PooledCache<SegmentKey, RenderedSegment> cache;
  private final Map<SegmentKey, CompletableFuture<RenderedSegment>> pendingSegments =
      new ConcurrentHashMap<>();

  ResultStreamer(MemoryPool pool, Function<ServedResult, IntFunction<byte[]>> recordSourceFactory) {
    this.recordSourceFactory = recordSourceFactory;
    this.cache = new PooledCache<>(pool, "rendered results", RenderedSegment::retainedBytes);
  }

  /** After an IOException, which may also come from the log, the output is truncated. */
  void writeResult(OutputStream output, ServedResult result, KeyFilter filter) throws IOException {
    writeResult(output, result, filter, Duration.ofNanos(Long.MAX_VALUE));
  }

  /**
   * Also flushes a space after each {@code keepAliveInterval} if {@code filter} may skip groups. An
   * event's data cannot contain a comment, and a client abandons a silent stream. The write also
   * ends the scan for a client that has disconnected.
   */
  void writeResult(
      OutputStream output, ServedResult result, KeyFilter filter, Duration keepAliveInterval)
      throws IOException {
    Cursor cursor = new Cursor(result, filter);
    long flushTimeNanos = System.nanoTime();
    try {
      while (!cursor.isAtEnd) {
        ByteBuffer chunk = cursor.copyChunk();
        output.write(chunk.array(), chunk.arrayOffset(), chunk.position());
        if (cursor.spanIndex == 0 && !cursor.isAtEnd) {
          if (cursor.byteIndex == 0
              && !filter.acceptsEveryKey()
              && System.nanoTime() - flushTimeNanos >= keepAliveInterval.toNanos()) {
            // A segment ends between two JSON tokens, whereas a chunk may end inside one.
            output.write(' ');
            output.flush();
            flushTimeNanos = System.nanoTime();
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
          ByteBuffer.allocate(
              Math.min(TimedOutputStream.MAX_CHUNK_BYTES, segment.json().length - byteIndex));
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
      SegmentKey key =
          new SegmentKey(
              result.query().jobId(),
              result.query().queryIndex(),
              result.version().windowEndMillis(),
              result.version().version(),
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
                result, recordSourceFactory.apply(result), segmentPosition);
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
