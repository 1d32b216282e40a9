package dev.ridethrough.runtime.http;

import io.helidon.http.HeaderNames;
import io.helidon.http.Status;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/** Writes the API's JSON: snake_case names, lowercase enum constants and ISO 8601 times. */
public final class JsonResponses {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
          .build();

  static final String PROBLEM_TYPE = "application/problem+json";

  private record Problem(String type, String title, int status, String detail) {}

  private JsonResponses() {}

  public static void sendJson(ServerResponse response, Status status, Object body) {
    response.status(status).header(HeaderNames.CONTENT_TYPE, "application/json");
    response.send(MAPPER.writeValueAsBytes(body));
  }

  /** Sends a body that may be large without buffering it, and disconnects a stalled client. */
  public static void streamJson(ServerResponse response, Status status, Object body)
      throws IOException {
    response.status(status).header(HeaderNames.CONTENT_TYPE, "application/json");
    try (OutputStream output = new TimedOutputStream(response)) {
      MAPPER.writeValue(output, body);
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

  static byte[] encodeProblem(Status status, String detail) {
    return MAPPER.writeValueAsBytes(
        new Problem("about:blank", status.reasonPhrase(), status.code(), detail));
  }
}
