package dev.ridethrough.runtime.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.ridethrough.runtime.api.Principal;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One HTTP request. Confined to the thread of its {@link Handler}. */
public final class ServerRequest {
  private static final String MALFORMED_DETAIL =
      "the request line or a header is too long or malformed; check the percent escapes of the URL";
  private static final Pattern SCHEME_AND_HOST = Pattern.compile("^https?://[^/?]*");
  private static final Pattern CONTENT_ENCODING = Pattern.compile("(?i)identity|gzip");

  private final HttpRequest head;
  private final HttpConnection connection;
  private final QueryStringDecoder target;
  private @Nullable MatchResult pathParameters;
  private @Nullable Principal principal;
  private boolean awaitsContinue;

  ServerRequest(HttpRequest head, HttpConnection connection) {
    this.head = head;
    this.connection = connection;
    // curl sends characters beyond ASCII without escapes.
    String uri = new String(head.uri().getBytes(ISO_8859_1), UTF_8);
    target =
        new QueryStringDecoder(
            uri.startsWith("/") ? uri : SCHEME_AND_HOST.matcher(uri).replaceFirst(""),
            UTF_8,
            /* hasPath= */ true,
            Integer.MAX_VALUE,
            /* semicolonIsNormalChar= */ true);
    awaitsContinue = HttpUtil.is100ContinueExpected(head);
  }

  /** Throws a {@link ProblemException} unless the other methods may be called. */
  void checkHead() {
    if (head.decoderResult().isFailure()) {
      throw new ProblemException(HttpResponseStatus.BAD_REQUEST, MALFORMED_DETAIL);
    }
    if (head.protocolVersion().majorVersion() != 1) {
      throw new ProblemException(
          HttpResponseStatus.HTTP_VERSION_NOT_SUPPORTED, "the request must use HTTP/1.1 or 1.0");
    }
    if (supportsChunks() && head.headers().getAll(HttpHeaderNames.HOST).size() != 1) {
      throw new ProblemException(HttpResponseStatus.BAD_REQUEST, "the request needs one Host");
    }
    String encoding = String.join(",", head.headers().getAll(HttpHeaderNames.CONTENT_ENCODING));
    if (!encoding.isEmpty() && !CONTENT_ENCODING.matcher(encoding).matches()) {
      throw new ProblemException(
          HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
          "Content-Encoding=%s is not supported; use gzip, or send the body uncompressed"
              .formatted(encoding));
    }
    List<String> codings = head.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING);
    if (!codings.isEmpty() && !String.join(",", codings).equalsIgnoreCase("chunked")) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST, "Transfer-Encoding=%s is not chunked".formatted(codings));
    }
    try {
      getPath();
    } catch (IllegalArgumentException _) {
      throw new ProblemException(HttpResponseStatus.BAD_REQUEST, MALFORMED_DETAIL);
    }
  }

  /** Returns GET for HEAD. */
  public HttpMethod getMethod() {
    return isHead() ? HttpMethod.GET : head.method();
  }

  public boolean isHead() {
    return head.method().equals(HttpMethod.HEAD);
  }

  public String getPath() {
    return target.path();
  }

  public String getRawPath() {
    return target.rawPath();
  }

  void setPathParameters(MatchResult match) {
    pathParameters = match;
  }

  public String getPathParameter(String name) {
    return requireNonNull(pathParameters).group(name);
  }

  /** A malformed escape ends the request. */
  public QueryParameters parseParameters() {
    try {
      return new QueryParameters(new TreeMap<>(target.parameters()));
    } catch (IllegalArgumentException _) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "query=%s has a malformed escape".formatted(target.rawQuery()));
    }
  }

  /** Returns the first value. */
  public @Nullable String findHeader(CharSequence name) {
    return head.headers().get(name);
  }

  /** Returns whether a comma-separated list in the header has {@code token}, in any letter case. */
  public boolean hasHeaderToken(CharSequence name, String token) {
    return head.headers().containsValue(name, token, true);
  }

  void setPrincipal(Principal newPrincipal) {
    principal = newPrincipal;
  }

  Principal getPrincipal() {
    return requireNonNull(principal);
  }

  /** Returns the length of {@link #openBody}, unless the body is chunked or compressed. */
  public OptionalLong findContentLength() {
    return HttpUtil.isTransferEncodingChunked(head) || (isCompressed() && hasBody())
        ? OptionalLong.empty()
        : OptionalLong.of(HttpUtil.getContentLength(head, 0L));
  }

  public boolean hasBody() {
    return HttpUtil.isTransferEncodingChunked(head) || HttpUtil.getContentLength(head, 0L) > 0;
  }

  /** Returns the decompressed body. Sends {@code 100 Continue} if the client awaits it. */
  public InputStream openBody() {
    sendContinue();
    InputStream body = connection.getQueue().openBody();
    return isCompressed() ? decompressBody(body) : body;
  }

  /** Returns the body's first {@code maxBytes}, unless the token was revoked during the upload. */
  public byte[] readAuthorizedBody(int maxBytes) throws IOException {
    byte[] body = openBody().readNBytes(maxBytes);
    getPrincipal().confirmToken();
    return body;
  }

  /**
   * Fills {@code target}, which has {@link #findContentLength} bytes remaining, with the whole
   * body. A direct buffer is filled without a copy.
   *
   * @param chunkListener gets each part in order, on any thread, while it is in the processor's
   *     cache
   */
  public void readBody(ByteBuffer target, Consumer<ByteBuffer> chunkListener) throws IOException {
    sendContinue();
    connection.getQueue().readWholeBody(target, chunkListener);
  }

  private void sendContinue() {
    if (awaitsContinue) {
      awaitsContinue = false;
      connection.sendContinue();
    }
  }

  /** Returns whether the body has broken off or stalled. */
  public boolean hasUploadFailed() {
    return connection.getQueue().hasUploadFailed();
  }

  private boolean isCompressed() {
    return "gzip".equalsIgnoreCase(findHeader(HttpHeaderNames.CONTENT_ENCODING));
  }

  private InputStream decompressBody(InputStream body) {
    return new GzipMemberStream(body) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        try {
          return super.read(bytes, offset, length);
        } catch (IOException e) {
          if (hasUploadFailed()) {
            throw e;
          }
          throw new ProblemException(
              HttpResponseStatus.BAD_REQUEST, "Content-Encoding=gzip, but " + e.getMessage());
        }
      }
    };
  }

  /** Is false for HTTP/1.0, which nginx sends by default. */
  boolean supportsChunks() {
    return !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
  }

  /** Includes a close that the kernel has received, and this process has not read yet. */
  public boolean hasClientClosed() {
    return connection.hasClientClosed();
  }

  /**
   * Refuses a change that its client has abandoned. A retry may have made it on another gateway,
   * and this attempt would then undo the changes after that retry.
   */
  public void checkClientConnected() {
    if (hasClientClosed()) {
      throw new ProblemException(
          HttpResponseStatus.REQUEST_TIMEOUT,
          "the client has closed its connection, so the request may be outdated and has no effect;"
              + " keep the connection open until the response");
    }
  }

  /** It is unknown whether a client that was not told to continue sends its body. */
  boolean allowsNextRequest() {
    return supportsChunks()
        && HttpUtil.isKeepAlive(head)
        && !(awaitsContinue && hasBody())
        && !connection.getQueue().isBodyMalformed();
  }
}
