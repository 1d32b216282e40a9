package dev.ridethrough.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Writes a response so that a client that stops reading costs little. The chunks and the kernel's
 * send buffer start small, and grow only as the client accepts data. See {@code
 * journal/subscribers.md}.
 */
final class ResponseStream extends OutputStream {
  /** Linux doubles this, and would otherwise buffer 4 MiB for each client that stops reading. */
  static final int MIN_SEND_BUFFER_BYTES = 32 << 10;

  private static final int MAX_SEND_BUFFER_BYTES = 256 << 10;

  /** After a pause of this length, a client must show again that it reads. */
  private static final long BURST_GAP_NANOS = Duration.ofMillis(200).toNanos();

  /** A smaller burst fits the initial buffers. */
  private static final long MIN_RETAINED_BURST_BYTES = 4L * MIN_SEND_BUFFER_BYTES;

  /**
   * This many streams of a server get the largest buffers for good after one large burst, so that
   * their results do not wait for round trips. If all stall, they hold about 37 MB.
   */
  static final int MAX_RETAINED_BUFFER_COUNT = 32;

  /** The socket's thread also reads request bodies, so each wait for it can take milliseconds. */
  private static final WriteBufferWaterMark RETAINED_WATER_MARK =
      new WriteBufferWaterMark(MAX_SEND_BUFFER_BYTES, 2 * MAX_SEND_BUFFER_BYTES);

  private final ServerResponse response;
  private final HttpResponseStatus status;
  private final HttpConnection connection;
  private final Channel channel;
  private final BooleanSupplier isMemoryExhausted;

  /** On the heap, so that a stream that is never closed leaks nothing. */
  private ByteBuf chunk = Unpooled.buffer(0);

  private long writeEndNanos = System.nanoTime();
  private long burstBytes;
  private boolean retainsBuffer;
  private int sendBufferBytes = MIN_SEND_BUFFER_BYTES;

  ResponseStream(
      ServerResponse response,
      HttpResponseStatus status,
      HttpConnection connection,
      BooleanSupplier isMemoryExhausted) {
    this.response = response;
    this.status = status;
    this.connection = connection;
    this.isMemoryExhausted = isMemoryExhausted;
    channel = connection.getChannel();
  }

  /** Lets two chunks wait for the socket, and wakes the writer whenever one has left. */
  static WriteBufferWaterMark createWaterMark(int sendBufferBytes) {
    return new WriteBufferWaterMark(sendBufferBytes * 3 / 8, sendBufferBytes * 3 / 8);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (!response.hasBody()) {
      burstBytes += length;
      return;
    }
    for (int position = offset; position < offset + length; ) {
      int byteCount = Math.min(offset + length - position, getChunkBytes() - chunk.writerIndex());
      chunk.writeBytes(bytes, position, byteCount);
      position += byteCount;
      if (chunk.writerIndex() == getChunkBytes()) {
        sendChunk();
      }
    }
  }

  @Override
  public void flush() throws IOException {
    if (chunk.isReadable()) {
      sendChunk();
      // An idle stream holds no buffer.
      chunk = Unpooled.buffer(0);
    }
  }

  @Override
  public void close() throws IOException {
    if (response.isComplete()) {
      return;
    }
    if (response.findStatus() == null) {
      response.sendWhole(status, chunk, burstBytes + chunk.readableBytes());
    } else {
      response.sendLast(new DefaultLastHttpContent(chunk));
    }
    chunk = Unpooled.EMPTY_BUFFER;
    connection.awaitWritable(isMemoryExhausted);
    resizeSendBuffer(MIN_SEND_BUFFER_BYTES);
    connection.releaseBuffer();
  }

  private int getChunkBytes() {
    return sendBufferBytes / 4;
  }

  private void sendChunk() throws IOException {
    if (response.findStatus() == null) {
      response.startChunks(status);
    }
    if (System.nanoTime() - writeEndNanos > BURST_GAP_NANOS) {
      retainsBuffer =
          retainsBuffer || (burstBytes >= MIN_RETAINED_BURST_BYTES && connection.tryRetainBuffer());
      burstBytes = 0;
      if (retainsBuffer) {
        resizeSendBuffer(MAX_SEND_BUFFER_BYTES);
        channel.config().setWriteBufferWaterMark(RETAINED_WATER_MARK);
      }
    }
    burstBytes += chunk.readableBytes();
    ByteBuf content = channel.alloc().ioBuffer(chunk.readableBytes()).writeBytes(chunk);
    chunk.clear();
    channel.writeAndFlush(new DefaultHttpContent(content), channel.voidPromise());
    connection.awaitWritable(isMemoryExhausted);
    writeEndNanos = System.nanoTime();
    if (!retainsBuffer) {
      // The buffers hold at most two thirds of a burst, so the client has accepted the rest.
      resizeSendBuffer(
          Math.clamp(
              Long.highestOneBit(burstBytes / 4), MIN_SEND_BUFFER_BYTES, MAX_SEND_BUFFER_BYTES));
    }
  }

  private void resizeSendBuffer(int byteCount) {
    if (byteCount != sendBufferBytes) {
      sendBufferBytes = byteCount;
      channel.config().setWriteBufferWaterMark(createWaterMark(byteCount));
      connection.setSocketOption(ChannelOption.SO_SNDBUF, byteCount);
    }
  }
}
