package dev.ridethrough.client;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a paused Kafka source continues. Set either {@code position} or {@code offsets}.
 *
 * @param position "earliest", "latest" or an ISO 8601 instant
 * @param offsets the next offset to read, by partition index
 * @param topicId the ID that the topic must have; required if the job has not read that topic
 */
public record SourceResetOptions(
    @Nullable String position, @Nullable Map<Integer, Long> offsets, @Nullable String topicId) {
  String formatBody(int resetCount) {
    return Json.MAPPER.writeValueAsString(
        Json.MAPPER
            .createObjectNode()
            .put("to", position)
            .putPOJO("offsets", offsets)
            .put("topic_id", topicId)
            .put("reset_count", resetCount));
  }
}
