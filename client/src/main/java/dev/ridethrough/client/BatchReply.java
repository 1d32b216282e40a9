package dev.ridethrough.client;

import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * The answer to a batch. Every record that is not listed as rejected is acknowledged.
 *
 * @param followsUnknownAttempt whether another attempt at the batch has an unknown outcome, so that
 *     a rejected record may be counted nevertheless
 */
public record BatchReply(
    long acceptedCount, List<Rejection> rejections, boolean followsUnknownAttempt) {
  /**
   * A record that is not acknowledged.
   *
   * @param index the record's position in its batch, from 0
   * @param reason {@code late}, {@code future} or {@code invalid}
   */
  public record Rejection(int index, String reason, String message) {}

  /** Throws {@link ClientException} if the batch was refused as a whole. */
  static BatchReply fromResponse(Response response) {
    if (response.statusCode() != 422) {
      response.requireSuccess();
    }
    JsonNode json = Json.parseResponse(response.body());
    return new BatchReply(
        json.required("accepted").asLong(),
        json.path("rejected")
            .valueStream()
            .map(
                entry ->
                    new Rejection(
                        entry.required("index").asInt(),
                        entry.required("reason").asString(),
                        entry.path("message").asString()))
            .toList(),
        response.followsUnknownAttempt());
  }
}
