package dev.ridethrough.runtime.http;

import dev.ridethrough.gateway.serving.ServingException;
import io.helidon.http.DirectHandler;
import io.helidon.http.HeaderNames;
import io.helidon.http.HttpException;
import io.helidon.http.ServerResponseHeaders;
import io.helidon.http.Status;
import io.helidon.webserver.http.ErrorHandler;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns exceptions of routes, and requests that the server cannot parse, into problem documents.
 */
final class ProblemHandler implements ErrorHandler<Throwable>, DirectHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProblemHandler.class);
  private static final String MALFORMED_DETAIL =
      "the request line or a header is too long or malformed; check the percent escapes of the URL";
  private static final String VERSION_DETAIL =
      "the request must use HTTP/1.1; behind a reverse proxy, set the proxy's upstream version";

  @Override
  public void handle(ServerRequest request, ServerResponse response, Throwable cause) {
    Status status =
        switch (cause) {
          case ProblemException problem -> problem.getStatus();
          case ServingException refusal -> getStatus(refusal.getKind());
          case HttpException failure -> failure.status();
          default -> Status.INTERNAL_SERVER_ERROR_500;
        };
    String detail = Objects.requireNonNullElse(cause.getMessage(), MALFORMED_DETAIL);
    if (status.equals(Status.INTERNAL_SERVER_ERROR_500)) {
      LOGGER.error("{} {} failed", request.prologue().method(), request.path().rawPath(), cause);
      detail = "the gateway failed to handle the request; its log has the cause";
    }
    JsonResponses.sendProblem(response, status, detail);
  }

  @Override
  public TransportResponse handle(
      TransportRequest request,
      EventType eventType,
      Status status,
      ServerResponseHeaders headers,
      String message) {
    Optional<String> encoding = request.headers().first(HeaderNames.CONTENT_ENCODING);
    if (encoding.isPresent()) {
      return createResponse(
          Status.UNSUPPORTED_MEDIA_TYPE_415,
          headers,
          "Content-Encoding=%s is not supported; send the body uncompressed, without this header"
              .formatted(encoding.get()));
    }
    String detail =
        status.equals(Status.HTTP_VERSION_NOT_SUPPORTED_505) ? VERSION_DETAIL : MALFORMED_DETAIL;
    return createResponse(status, headers, Objects.requireNonNullElse(message, detail));
  }

  private static TransportResponse createResponse(
      Status status, ServerResponseHeaders headers, String detail) {
    return TransportResponse.builder()
        .status(status)
        .headers(headers)
        .header(HeaderNames.CONTENT_TYPE, JsonResponses.PROBLEM_TYPE)
        .entity(JsonResponses.encodeProblem(status, detail))
        .build();
  }

  private static Status getStatus(ServingException.Kind kind) {
    return switch (kind) {
      case INVALID -> Status.BAD_REQUEST_400;
      case NOT_FOUND -> Status.NOT_FOUND_404;
      case CONFLICT -> Status.CONFLICT_409;
      case UNAVAILABLE -> Status.SERVICE_UNAVAILABLE_503;
    };
  }
}
