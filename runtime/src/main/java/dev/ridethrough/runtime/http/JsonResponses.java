package dev.ridethrough.runtime.http;

import dev.ridethrough.runtime.result.ApiJson;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.OutputStream;
import tools.jackson.databind.DatabindException;

/** Sends JSON bodies and problem documents. */
public final class JsonResponses {

  private static final String PROBLEM_TYPE = "application/problem+json";

  private record Problem(String type, String title, int status, String detail) {}

  private JsonResponses() {}

  public static void sendJson(ServerResponse response, HttpResponseStatus status, Object body) {
    response.sendBody(status, "application/json", ApiJson.MAPPER.writeValueAsBytes(body));
  }

  /** Sends a body that may be large without buffering it, and disconnects a stalled client. */
  public static void streamJson(ServerResponse response, HttpResponseStatus status, Object body)
      throws IOException {
    try (OutputStream output = response.openBody(status, "application/json", () -> false)) {
      ApiJson.MAPPER.writeValue(output, body);
    } catch (DatabindException e) {
      // Jackson wraps the failure of a connection if it occurs within a property.
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e;
    }
  }

  /** Sends a problem document. The statuses 429 and 503 carry {@code Retry-After}. */
  public static void sendProblem(
      ServerResponse response, HttpResponseStatus status, String detail) {
    if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)
        || status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      response.setHeader("Retry-After", "1");
    }
    Problem problem = new Problem("about:blank", status.reasonPhrase(), status.code(), detail);
    response.sendBody(status, PROBLEM_TYPE, ApiJson.MAPPER.writeValueAsBytes(problem));
  }
}
