package dev.ridethrough.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.io.OutputStream;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The response to one request. Confined to the thread of its {@link Handler}. */
public final class ServerResponse {
  private static final DateTimeFormatter DATE_FORMAT =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  private final ServerRequest request;
  private final HttpConnection connection;
  private final Channel channel;
  private final HttpHeaders headers = new DefaultHttpHeaders();
  private @Nullable HttpResponseStatus status;
  private boolean isLastOfConnection;
  private boolean isComplete;

  ServerResponse(ServerRequest request, HttpConnection connection) {
    this.request = request;
    this.connection = connection;
    channel = connection.getChannel();
  }

  public @Nullable String findHeader(CharSequence name) {
    return headers.get(name);
  }

  public void setHeader(CharSequence name, String value) {
    headers.set(name, value);
  }

  /** Makes the server close the connection after this response. */
  public void closeConnection() {
    isLastOfConnection = true;
  }

  /** Returns null until the headers have been sent. */
  public @Nullable HttpResponseStatus findStatus() {
    return status;
  }

  public void sendNoContent() {
    sendWhole(HttpResponseStatus.NO_CONTENT, Unpooled.EMPTY_BUFFER, 0);
  }

  /** Does not block, so {@code body} must be small, and must not change afterwards. */
  public void sendBody(HttpResponseStatus newStatus, String contentType, byte[] body) {
    setHeader("Content-Type", contentType);
    sendWhole(newStatus, Unpooled.wrappedBuffer(body), body.length);
  }

  /**
   * Returns the stream for a body of any size. The response is complete once that is closed.
   *
   * @param isMemoryExhausted while it is true, a client that stops reading is disconnected sooner
   */
  public OutputStream openBody(
      HttpResponseStatus newStatus, String contentType, BooleanSupplier isMemoryExhausted) {
    setHeader("Content-Type", contentType);
    return new ResponseStream(this, newStatus, connection, isMemoryExhausted);
  }

  boolean hasBody() {
    return !request.isHead();
  }

  boolean isComplete() {
    return isComplete;
  }

  /**
   * Under TLS, nginx takes even a reset for the end of a body. It decodes chunks although it sends
   * HTTP/1.0, and only they let it see that a body is incomplete.
   */
  boolean usesChunks() {
    return request.supportsChunks() || channel.pipeline().get(SslHandler.class) != null;
  }

  boolean isLastOfConnection() {
    return isLastOfConnection;
  }

  void sendWhole(HttpResponseStatus newStatus, ByteBuf body, long contentLength) {
    headers.set("Content-Length", contentLength);
    finishHeaders(newStatus);
    ByteBuf content = hasBody() ? body : Unpooled.EMPTY_BUFFER;
    sendLast(
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, newStatus, content, headers, EmptyHttpHeaders.INSTANCE));
  }

  void startChunks(HttpResponseStatus newStatus) {
    if (usesChunks()) {
      headers.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    } else {
      connection.setAbortiveClose(true);
    }
    finishHeaders(newStatus);
    channel.write(
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, newStatus, headers), channel.voidPromise());
  }

  void sendLast(LastHttpContent content) {
    isComplete = true;
    if (!usesChunks()) {
      channel
          .writeAndFlush(content)
          .addListener(write -> connection.setAbortiveClose(!write.isSuccess()));
    } else {
      channel.writeAndFlush(content, channel.voidPromise());
    }
  }

  private void finishHeaders(HttpResponseStatus newStatus) {
    if (status != null) {
      throw new IllegalStateException("status=%d has been sent".formatted(status.code()));
    }
    status = newStatus;
    setHeader("Date", DATE_FORMAT.format(Instant.now()));
    isLastOfConnection = isLastOfConnection || !request.allowsNextRequest();
    if (isLastOfConnection) {
      setHeader("Connection", "close");
    }
  }
}
