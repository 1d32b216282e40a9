package dev.ridethrough.runtime.http;

import io.netty.handler.codec.http.HttpResponseStatus;

/** Ends a request with an {@code application/problem+json} response (RFC 9457). */
public final class ProblemException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int statusCode;

  /** {@code detail} is shown to the client, so it names the parameter and its value. */
  public ProblemException(HttpResponseStatus status, String detail) {
    super(detail, null, false, false);
    this.statusCode = status.code();
  }

  public HttpResponseStatus getStatus() {
    return HttpResponseStatus.valueOf(statusCode);
  }
}
