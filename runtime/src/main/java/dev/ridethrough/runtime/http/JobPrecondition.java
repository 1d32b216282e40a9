package dev.ridethrough.runtime.http;

import dev.ridethrough.runtime.api.JobIdentityCheck;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delayed request from reaching a later job of the same name. The header {@code Job-Id}
 * decides exactly. Without it, a request is refused if its client has abandoned it.
 *
 * @param expectedId the value of {@code Job-Id}, or null if the request has none
 */
public record JobPrecondition(ServerRequest request, @Nullable UUID expectedId)
    implements JobIdentityCheck {
  public static final String JOB_ID = "Job-Id";

  public static JobPrecondition fromRequest(ServerRequest request) {
    String text = request.findHeader(JOB_ID);
    try {
      return new JobPrecondition(request, text == null ? null : UUID.fromString(text.strip()));
    } catch (IllegalArgumentException _) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST, "Job-Id=%s is not the `id` of a job".formatted(text));
    }
  }

  @Override
  public @Nullable String submissionId() {
    return request.findHeader("Submission-Id");
  }

  @Override
  public void checkConnection(boolean isNameReused) {
    if (expectedId == null && isNameReused && request.hasClientClosed()) {
      throw new ProblemException(
          HttpResponseStatus.REQUEST_TIMEOUT,
          "the client has closed its connection, so the request may be meant for a deleted job of"
              + " the same name; keep the connection open until the response, or send Job-Id");
    }
  }
}
