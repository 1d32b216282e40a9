package dev.ridethrough.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Passes a connection's decoded input from its socket's thread to its handler's thread. The socket
 * is read only a little ahead of the handler, which can thus reserve memory before a body arrives.
 * The socket's thread copies a body into the handler's array, and wakes it once that is full.
 */
final class RequestQueue {
  private static final int READ_AHEAD_BYTES = 8 << 10;
  private static final int MAX_READ_AHEAD_COUNT = 16;

  /** A read returns what it has after this long, so that its caller can observe progress. */
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** An upload must deliver {@link #MIN_PROGRESS_BYTES} within this many checks, which is 10 s. */
  private static final int MAX_STALLED_CHECK_COUNT = 40;

  private static final int MIN_PROGRESS_BYTES = 64 << 10;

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
  private byte @Nullable [] target;
  private int targetOffset;
  private int missingBytes;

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
    notifyAll();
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
        return readBody(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return length == 0 ? 0 : readBody(bytes, offset, length);
      }
    };
  }

  /** Skips what the handler has not read. */
  void discardBody() throws IOException {
    int byteCount = 0;
    while (byteCount >= 0) {
      byteCount = readBody(null, 0, Integer.MAX_VALUE);
    }
  }

  /**
   * Returns the number of bytes, or -1 at the end. Throws an IOException if the upload has broken
   * off or stalled, and a {@link ProblemException} if its chunks are malformed.
   */
  private synchronized int readBody(byte @Nullable [] bytes, int offset, int length)
      throws IOException {
    target = bytes;
    targetOffset = offset;
    missingBytes = length;
    try {
      transferBody();
      resumeReading();
      boolean hasWaited = false;
      while (missingBytes > 0 && !isBodyComplete && !(hasWaited && missingBytes < length)) {
        awaitInput();
        hasWaited = true;
      }
      if (isBodyMalformed) {
        throw new ProblemException(
            HttpResponseStatus.BAD_REQUEST,
            "the chunked body is malformed: each chunk needs a hexadecimal size and CRLF line"
                + " ends");
      }
      return missingBytes == length ? -1 : length - missingBytes;
    } catch (IOException e) {
      hasUploadFailed = true;
      throw e;
    } finally {
      target = null;
      missingBytes = 0;
    }
  }

  /** Counts checks instead of time, so that a pause of this process is no stall of the client. */
  private void awaitInput() throws IOException {
    if (isInputClosed) {
      throw new EOFException("the connection was closed during an upload");
    }
    if (progressBytes >= MIN_PROGRESS_BYTES) {
      progressBytes = 0;
      stalledCheckCount = 0;
    }
    if (stalledCheckCount++ >= MAX_STALLED_CHECK_COUNT) {
      throw new IOException("the upload has stalled");
    }
    try {
      wait(CHECK_INTERVAL_MILLIS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    if (missingBytes == 0) {
      stalledCheckCount--;
    }
  }

  private void transferBody() {
    while (!isBodyComplete && messages.peek() instanceof HttpContent part) {
      ByteBuf content = part.content();
      int byteCount = Math.min(missingBytes, content.readableBytes());
      if (target == null) {
        content.skipBytes(byteCount);
      } else {
        content.readBytes(target, targetOffset, byteCount);
        targetOffset += byteCount;
      }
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
      notifyAll();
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
