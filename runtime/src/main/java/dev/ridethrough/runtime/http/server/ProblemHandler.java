package dev.ridethrough.runtime.http.server;

import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.http.Handler;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.ServerResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.exc.JacksonIOException;

/** Turns the exceptions of routes into problem documents. */
record ProblemHandler(Handler next) implements Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProblemHandler.class);

  @Override
  public void handle(ServerRequest request, ServerResponse response) throws IOException {
    try {
      next.handle(request, response);
    } catch (IOException | UncheckedIOException | JacksonIOException e) {
      // A connection that has failed can take no response.
      if (request.hasUploadFailed() || response.findStatus() != null) {
        throw new IOException(e);
      }
      sendProblem(request, response, e);
    } catch (RuntimeException | StackOverflowError e) {
      sendProblem(request, response, e);
    }
  }

  private static void sendProblem(ServerRequest request, ServerResponse response, Throwable cause) {
    HttpResponseStatus status =
        switch (cause) {
          case ProblemException problem -> problem.getStatus();
          case ServingException refusal -> getStatus(refusal.getCode());
          default -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
        };
    String detail = String.valueOf(cause.getMessage());
    if (status.equals(HttpResponseStatus.INTERNAL_SERVER_ERROR)) {
      LOGGER.error("{} {} failed", request.getMethod(), request.getRawPath(), cause);
      detail = "the gateway failed to handle the request; its log has the cause";
    } else if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
      response.setHeader("WWW-Authenticate", "Bearer");
      detail += ", as `Authorization: Bearer TOKEN`";
    }
    // Otherwise the server closes the connection, so that the body is seen to be truncated.
    if (response.findStatus() == null) {
      JsonResponses.sendProblem(response, status, detail);
    }
  }

  private static HttpResponseStatus getStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, INVALID_JOB_DEFINITION -> HttpResponseStatus.BAD_REQUEST;
      case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
      case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
      case JOB_NOT_FOUND, QUERY_NOT_FOUND, BROKER_NOT_FOUND, TOKEN_NOT_FOUND ->
          HttpResponseStatus.NOT_FOUND;
      case JOB_EXISTS, CONFLICT -> HttpResponseStatus.CONFLICT;
      case RESOURCE_EXHAUSTED -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
    };
  }
}
