package dev.ridethrough.client;

import java.util.List;
import tools.jackson.databind.JsonNode;

/** The answer to a batch. Every record that is not listed as rejected is acknowledged. */
public record BatchReply(long acceptedCount, List<Rejection> rejections) {
  /**
   * A record that is not acknowledged.
   *
   * @param index the record's position in its batch, from 0
   * @param reason {@code late}, {@code future} or {@code invalid}
   */
  public record Rejection(int index, String reason, String message) {}

  static BatchReply fromJson(JsonNode json) {
    return new BatchReply(
        json.path("accepted").asLong(),
        json.path("rejected")
            .valueStream()
            .map(
                entry ->
                    new Rejection(
                        entry.path("index").asInt(),
                        entry.path("reason").asString(),
                        entry.path("message").asString()))
            .toList());
  }
}
