package dev.ridethrough.runtime.http;

import dev.ridethrough.runtime.result.ApiJson;
import io.helidon.http.HeaderNames;
import io.helidon.http.Status;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.io.OutputStream;

/** Sends JSON bodies and problem documents. */
public final class JsonResponses {

  public static final String PROBLEM_TYPE = "application/problem+json";

  private record Problem(String type, String title, int status, String detail) {}

  private JsonResponses() {}

  public static void sendJson(ServerResponse response, Status status, Object body) {
    response.status(status).header(HeaderNames.CONTENT_TYPE, "application/json");
    response.send(ApiJson.MAPPER.writeValueAsBytes(body));
  }

  /** Sends a body that may be large without buffering it, and disconnects a stalled client. */
  public static void streamJson(ServerResponse response, Status status, Object body)
      throws IOException {
    response.status(status).header(HeaderNames.CONTENT_TYPE, "application/json");
    try (OutputStream output = new TimedOutputStream(response)) {
      ApiJson.MAPPER.writeValue(output, body);
    }
  }

  /** Sends a problem document. The statuses 429 and 503 carry {@code Retry-After}. */
  public static void sendProblem(ServerResponse response, Status status, String detail) {
    if (status.equals(Status.TOO_MANY_REQUESTS_429)
        || status.equals(Status.SERVICE_UNAVAILABLE_503)) {
      response.header(HeaderNames.RETRY_AFTER, "1");
    }
    response.status(status).header(HeaderNames.CONTENT_TYPE, PROBLEM_TYPE);
    response.send(encodeProblem(status, detail));
  }

  public static byte[] encodeProblem(Status status, String detail) {
    return ApiJson.MAPPER.writeValueAsBytes(
        new Problem("about:blank", status.reasonPhrase(), status.code(), detail));
  }
}
