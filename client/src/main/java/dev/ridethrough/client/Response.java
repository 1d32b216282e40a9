package dev.ridethrough.client;

import java.net.http.HttpHeaders;
import tools.jackson.core.JacksonException;

/** {@code followsUnknownAttempt} says that another attempt may have taken effect. */
record Response(int statusCode, HttpHeaders headers, String body, boolean followsUnknownAttempt) {
  /** Throws the gateway's explanation unless the status is 2xx. */
  Response requireSuccess() {
    if (statusCode / 100 != 2) {
      throw new ClientException(describeProblem(), statusCode, null);
    }
    return this;
  }

  boolean isRetriable() {
    return statusCode == 429 || statusCode == 408 || statusCode >= 500;
  }

  String describeProblem() {
    String status = "HTTP " + statusCode;
    try {
      String detail = Json.MAPPER.readTree(body).path("detail").asString("");
      return detail.isEmpty() ? status : detail + " (" + status + ")";
    } catch (JacksonException cause) {
      // A gateway always answers in JSON.
      return statusCode == 413
          ? "a proxy before the gateway limits the size of a request; raise its limit, such as"
              + " client_max_body_size in nginx ("
              + status
              + ")"
          : status;
    }
  }
}
