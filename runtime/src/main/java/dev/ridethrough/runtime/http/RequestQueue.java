package dev.ridethrough.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a connection's decoded input from its socket's thread to its handler's thread. The socket
 * is read only a little ahead of the handler, which can thus reserve memory before a body arrives.
 * The socket's thread fills the handler's buffer, a direct one without a copy, and wakes the
 * handler once that is full.
 */
final class RequestQueue {
  private static final int READ_AHEAD_BYTES = 8 << 10;
  private static final int MAX_READ_AHEAD_COUNT = 16;

  /** A stream's read returns what it has at a check, so that its caller can observe progress. */
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** An upload must deliver {@link #MIN_PROGRESS_BYTES} within this many checks, which is 10 s. */
  private static final int MAX_STALLED_CHECK_COUNT = 40;

  private static final int MIN_PROGRESS_BYTES = 64 << 10;

  /** Checks the waiting reads, since a timed wait would wake the JDK's timer thread twice. */
  private static final class ReadChecker {
    static final Set<RequestQueue> QUEUES = ConcurrentHashMap.newKeySet();

    static {
      Executors.newSingleThreadScheduledExecutor(
              Thread.ofPlatform().name("upload-checks").daemon().factory())
          .scheduleWithFixedDelay(
              () -> QUEUES.forEach(RequestQueue::checkRead),
              CHECK_INTERVAL_MILLIS,
              CHECK_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  private final Channel channel;
  private final Queue<HttpObject> messages = new ArrayDeque<>(2);
  private int queuedBytes;

  /** Whether a thread is handling this connection's requests. */
  private boolean isServed;

  private boolean isInputClosed;
  private boolean isDiscarding;

  // The current request's body.
  private boolean isBodyComplete = true;
  private boolean isBodyMalformed;
  private boolean hasUploadFailed;
  private long progressBytes;
  private int stalledCheckCount;

  // The read in progress. Without a target, it discards the bytes.
  private @Nullable ByteBuffer target;
  private int missingBytes;
  private int requestedBytes;
  private @Nullable Consumer<ByteBuffer> chunkListener;

  /** The view of {@link #target} that the socket was last read into. */
  private @Nullable ByteBuf targetView;

  /** Completed to wake the reader. Null unless it waits. */
  private @Nullable CompletableFuture<Boolean> readSignal;

  RequestQueue(Channel channel) {
    this.channel = channel;
  }

  /** Returns whether the caller must start a thread that takes the requests. */
  synchronized boolean addMessage(HttpObject message) {
    if (isDiscarding) {
      ReferenceCountUtil.release(message);
      return false;
    }
    messages.add(message);
    queuedBytes += message instanceof HttpContent part ? part.content().readableBytes() : 0;
    transferBody();
    // Only the socket's thread stops the reading, since Netty would otherwise defer that.
    if (!needsInput()) {
      channel.config().setAutoRead(false);
    }
    boolean needsThread = !isServed && messages.peek() instanceof HttpRequest;
    isServed |= needsThread;
    return needsThread;
  }

  /** Returns null, and ends the caller's service, unless a request follows a complete body. */
  synchronized @Nullable HttpRequest takeRequest() {
    if (!(messages.peek() instanceof HttpRequest request)) {
      isServed = false;
      return null;
    }
    messages.remove();
    ReferenceCountUtil.release(request);
    isBodyComplete = request.decoderResult().isFailure();
    isBodyMalformed = isBodyComplete;
    progressBytes = 0;
    stalledCheckCount = 0;
    transferBody();
    resumeReading();
    return request;
  }

  synchronized boolean isServed() {
    return isServed;
  }

  synchronized void closeInput() {
    isInputClosed = true;
    wakeReader();
  }

  synchronized boolean isInputClosed() {
    return isInputClosed;
  }

  /** Drops all queued and future input. */
  synchronized void discardInput() {
    isDiscarding = true;
    isServed = false;
    messages.forEach(ReferenceCountUtil::release);
    messages.clear();
    queuedBytes = 0;
    resumeReading();
  }

  synchronized int getReadCapBytes() {
    return isDiscarding ? Integer.MAX_VALUE : Math.max(READ_AHEAD_BYTES, missingBytes);
  }

  /** Returns a view of the handler's buffer if the socket's next bytes belong there. */
  synchronized @Nullable ByteBuf findReadTarget() {
    targetView = null;
    if (target != null
        && target.isDirect()
        && missingBytes > 0
        && messages.isEmpty()
        && !isDiscarding
        && !(channel.pipeline().first() instanceof SslHandler)) {
      int byteCount = Math.min(missingBytes, HttpConnection.MAX_READ_BYTES);
      targetView = Unpooled.wrappedBuffer(target.slice(target.position(), byteCount)).clear();
    }
    return targetView;
  }

  synchronized boolean hasUploadFailed() {
    return hasUploadFailed;
  }

  synchronized boolean isBodyMalformed() {
    return isBodyMalformed;
  }

  /** Returns whether the client has sent nothing beyond what the handler has read. */
  synchronized boolean isDrained() {
    return isBodyComplete && !isBodyMalformed && messages.isEmpty();
  }

  InputStream openBody() {
    return new InputStream() {
      @Override
      public int read() throws IOException {
        byte[] bytes = new byte[1];
        return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return length == 0 ? 0 : readBody(ByteBuffer.wrap(bytes, offset, length), length, null);
      }
    };
  }

  /** See {@link ServerRequest#readBody}. */
  void readWholeBody(ByteBuffer buffer, Consumer<ByteBuffer> listener) throws IOException {
    try {
      readBody(buffer, buffer.remaining(), listener);
    } catch (IOException | RuntimeException e) {
      // The socket's thread may be reading into the buffer, which the caller is about to reuse.
      if (buffer.isDirect() && !channel.eventLoop().isShuttingDown()) {
        channel.eventLoop().submit(() -> {}).awaitUninterruptibly();
      }
      throw e;
    }
  }

  /** Skips what the handler has not read. */
  void discardBody() throws IOException {
    int byteCount = 0;
    while (byteCount >= 0) {
      byteCount = readBody(null, Integer.MAX_VALUE, null);
    }
  }

  /**
   * Returns the number of bytes, or -1 at the end. Throws an IOException if the upload has broken
   * off or stalled, and a {@link ProblemException} if its chunks are malformed.
   */
  private int readBody(
      @Nullable ByteBuffer buffer, int length, @Nullable Consumer<ByteBuffer> listener)
      throws IOException {
    startRead(buffer, length, listener);
    int byteCount;
    try {
      for (var signal = prepareWait(false); signal != null; signal = prepareWait(true)) {
        awaitSignal(signal);
      }
    } finally {
      byteCount = finishRead();
    }
    if (isBodyMalformed()) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "the chunked body is malformed: each chunk needs a hexadecimal size and CRLF line"
              + " ends");
    }
    return byteCount == 0 ? -1 : byteCount;
  }

  private synchronized void startRead(
      @Nullable ByteBuffer buffer, int length, @Nullable Consumer<ByteBuffer> listener) {
    target = buffer;
    requestedBytes = length;
    missingBytes = length;
    chunkListener = listener;
    transferBody();
    resumeReading();
  }

  /** Returns null if the read is complete. One with a listener requires all its bytes. */
  private synchronized @Nullable CompletableFuture<Boolean> prepareWait(boolean hasWaited)
      throws IOException {
    if (missingBytes == 0
        || isBodyComplete
        || (hasWaited && chunkListener == null && missingBytes < requestedBytes)) {
      return null;
    }
    if (progressBytes >= MIN_PROGRESS_BYTES) {
      progressBytes = 0;
      stalledCheckCount = 0;
    }
    if (isInputClosed || stalledCheckCount >= MAX_STALLED_CHECK_COUNT) {
      hasUploadFailed = true;
      throw isInputClosed
          ? new EOFException("the connection was closed during an upload")
          : new IOException("the upload has stalled");
    }
    readSignal = new CompletableFuture<>();
    return readSignal;
  }

  private void awaitSignal(CompletableFuture<Boolean> signal) throws IOException {
    ReadChecker.QUEUES.add(this);
    try {
      signal.get();
    } catch (InterruptedException | ExecutionException _) {
      synchronized (this) {
        hasUploadFailed = true;
      }
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      ReadChecker.QUEUES.remove(this);
    }
  }

  /** Returns the number of bytes. */
  private synchronized int finishRead() {
    int byteCount = requestedBytes - missingBytes;
    target = null;
    targetView = null;
    chunkListener = null;
    missingBytes = 0;
    return byteCount;
  }

  /** Counts checks instead of time, so that a pause of this process is no stall of the client. */
  private synchronized void checkRead() {
    if (readSignal != null) {
      stalledCheckCount++;
      wakeReader();
    }
  }

  private void wakeReader() {
    if (readSignal != null) {
      readSignal.complete(true);
      readSignal = null;
    }
  }

  private void transferBody() {
    while (!isBodyComplete && messages.peek() instanceof HttpContent part) {
      ByteBuf content = part.content();
      int byteCount = Math.min(missingBytes, content.readableBytes());
      transferBytes(content, byteCount);
      missingBytes -= byteCount;
      queuedBytes -= byteCount;
      progressBytes += byteCount;
      if (content.isReadable()) {
        break;
      }
      messages.remove();
      part.release();
      isBodyMalformed = part.decoderResult().isFailure();
      isBodyComplete = part instanceof LastHttpContent;
    }
    if (missingBytes == 0 || isBodyComplete) {
      wakeReader();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void transferBytes(ByteBuf content, int byteCount) {
    if (target == null) {
      content.skipBytes(byteCount);
      return;
    }
    ByteBuffer chunk = target.slice(target.position(), byteCount);
    target.position(target.position() + byteCount);
    if (targetView != null && content.unwrap() == targetView) {
      content.skipBytes(byteCount);
    } else {
      content.readBytes(chunk);
    }
    if (chunkListener != null && byteCount > 0) {
      chunkListener.accept(chunk.rewind());
    }
  }

  private boolean needsInput() {
    return queuedBytes < READ_AHEAD_BYTES / 2 && messages.size() < MAX_READ_AHEAD_COUNT;
  }

  private void resumeReading() {
    if (needsInput()) {
      channel.config().setAutoRead(true);
    }
  }
}
