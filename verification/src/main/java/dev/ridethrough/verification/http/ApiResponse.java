package dev.ridethrough.verification.http;

import java.net.http.HttpHeaders;
import tools.jackson.databind.JsonNode;

/** A complete HTTP response. */
public record ApiResponse(int status, HttpHeaders headers, String body) {
  public JsonNode parseJson() {
    return Json.MAPPER.readTree(body);
  }

  /** Returns the first value of the header, or an empty string. */
  public String getHeader(String name) {
    return headers.firstValue(name).orElse("");
  }

  /** Returns this response; throws AssertionError if it has another status. */
  public ApiResponse requireStatus(int expectedStatus) {
    if (status != expectedStatus) {
      throw new AssertionError(
          "expected status=%d but received status=%d, body=%s"
              .formatted(expectedStatus, status, body));
    }
    return this;
  }
}
