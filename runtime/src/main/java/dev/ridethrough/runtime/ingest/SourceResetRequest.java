package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.plan.KafkaStart;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.result.ApiJson;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The body of {@code POST /v1/jobs/{job}/source/reset}.
 *
 * @param position applies if {@code offsets} is empty; null selects the earliest retained messages
 * @param offsets by partition index
 * @param topicId the ID that the topic must have in Kafka
 * @param resetCount the number of resets that the job must have had
 */
record SourceResetRequest(
    @Nullable KafkaStart position,
    Map<Integer, Long> offsets,
    @Nullable String topicId,
    @Nullable Long resetCount) {
  private static final List<String> FIELD_NAMES =
      List.of("to", "offsets", "topic_id", "reset_count");

  /** Throws a {@link ProblemException} with status 400 if {@code body} is invalid. */
  static SourceResetRequest parseBody(byte[] body) {
    JsonNode json;
    try {
      json = ApiJson.MAPPER.readTree(body);
    } catch (JacksonException e) {
      throw createError("the body is not JSON: " + e.getOriginalMessage());
    }
    for (String name : json.propertyNames()) {
      if (!FIELD_NAMES.contains(name)) {
        throw createError("field=%s is not one of %s".formatted(name, FIELD_NAMES));
      }
    }
    if (json.hasNonNull("to") == json.hasNonNull("offsets")) {
      throw createError("the body must be a JSON object with either `to` or `offsets`");
    }
    if (json.hasNonNull("topic_id") && !json.path("topic_id").isString()) {
      throw createError("topic_id=%s is not a string".formatted(json.path("topic_id")));
    }
    return new SourceResetRequest(
        json.hasNonNull("to") ? parsePosition(json.path("to")) : null,
        json.hasNonNull("offsets") ? parseOffsets(json.path("offsets")) : Map.of(),
        json.hasNonNull("topic_id") ? json.path("topic_id").asString() : null,
        json.hasNonNull("reset_count")
            ? parseNumber("reset_count", json.path("reset_count"))
            : null);
  }

  private static @Nullable KafkaStart parsePosition(JsonNode value) {
    String text = value.isString() ? value.asString() : value.toString();
    try {
      return switch (text) {
        case "earliest" -> null;
        case "latest" -> KafkaStart.LATEST;
        default -> new KafkaStart(Math.max(0, Instant.parse(text).toEpochMilli()));
      };
    } catch (DateTimeException | ArithmeticException _) {
      throw createError(
          "to=%s is not earliest, latest or a time such as 2027-01-06T18:00:00Z".formatted(text));
    }
  }

  private static Map<Integer, Long> parseOffsets(JsonNode value) {
    if (!value.isObject()
        || value.isEmpty()
        || !value.propertyNames().stream().allMatch(name -> name.matches("0|[1-9]\\d{0,8}"))) {
      throw createError("offsets must map partition indexes to offsets, such as {\"0\": 1200}");
    }
    return value.properties().stream()
        .collect(
            Collectors.toUnmodifiableMap(
                entry -> Integer.valueOf(entry.getKey()),
                entry -> parseNumber("offsets." + entry.getKey(), entry.getValue())));
  }

  private static Long parseNumber(String name, JsonNode value) {
    if (!value.isIntegralNumber() || !value.canConvertToLong() || value.asLong() < 0) {
      throw createError("%s=%s is not an integer of at least 0".formatted(name, value));
    }
    return value.asLong();
  }

  private static ProblemException createError(String message) {
    return new ProblemException(HttpResponseStatus.BAD_REQUEST, message);
  }
}
