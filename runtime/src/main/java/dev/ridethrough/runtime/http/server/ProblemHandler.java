package dev.ridethrough.runtime.http.server;

import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.ProblemException;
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
public final class ProblemHandler implements ErrorHandler<Throwable>, DirectHandler {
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
          case ServingException refusal -> getStatus(refusal.getCode());
          case HttpException failure -> failure.status();
          default -> Status.INTERNAL_SERVER_ERROR_500;
        };
    String detail = Objects.requireNonNullElse(cause.getMessage(), MALFORMED_DETAIL);
    if (status.equals(Status.INTERNAL_SERVER_ERROR_500)) {
      LOGGER.error("{} {} failed", request.prologue().method(), request.path().rawPath(), cause);
      detail = "the gateway failed to handle the request; its log has the cause";
    } else if (status.equals(Status.UNAUTHORIZED_401)) {
      response.header(HeaderNames.WWW_AUTHENTICATE, "Bearer");
      detail += ", as `Authorization: Bearer TOKEN`";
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

  private static Status getStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, INVALID_JOB_DEFINITION -> Status.BAD_REQUEST_400;
      case UNAUTHENTICATED -> Status.UNAUTHORIZED_401;
      case PERMISSION_DENIED -> Status.FORBIDDEN_403;
      case JOB_NOT_FOUND, QUERY_NOT_FOUND, BROKER_NOT_FOUND -> Status.NOT_FOUND_404;
      case JOB_EXISTS, CONFLICT -> Status.CONFLICT_409;
      case RESOURCE_EXHAUSTED -> Status.TOO_MANY_REQUESTS_429;
      case UNAVAILABLE -> Status.SERVICE_UNAVAILABLE_503;
    };
  }
}
