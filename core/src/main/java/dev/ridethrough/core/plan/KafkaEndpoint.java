package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A user's Kafka topic, read as a source or written as a sink.
 *
 * @param bootstrapServers null selects the cluster that holds the log
 * @param idleTimeoutMillis how long a source's silent topic or busy partition holds the job's
 *     windows; null selects the default
 * @param start null starts a source at the earliest retained message
 * @param schemaRegistry the comma-separated URLs of the registry of a source's messages, if any
 * @param end null for an unbounded source
 * @param subject the registry subject of a source's messages; null selects {@code TOPIC-value}
 * @param compacted true if the job file declares that the source's offsets may have gaps
 * @param queryTopics the topic of each query that a sink writes, by the query's name; null if it
 *     writes all queries to {@code topic}
 * @param skipInvalid true if a table accepts the loss of an invalid message, and otherwise null
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record KafkaEndpoint(
    String topic,
    @Nullable String bootstrapServers,
    @Nullable Long idleTimeoutMillis,
    @Nullable KafkaStart start,
    @Nullable String schemaRegistry,
    @Nullable KafkaEnd end,
    @Nullable String subject,
    Boolean compacted,
    UnknownSchemaAction unknownSchema,
    @Nullable SortedMap<String, String> queryTopics,
    @Nullable Boolean skipInvalid) {
  /** Applies the defaults of the fields that a plan before format version 4 lacks. */
  public KafkaEndpoint {
    compacted = Objects.requireNonNullElse(compacted, false);
    unknownSchema = Objects.requireNonNullElse(unknownSchema, UnknownSchemaAction.PAUSE);
  }

  public KafkaEndpoint(
      String topic,
      @Nullable String bootstrapServers,
      @Nullable Long idleTimeoutMillis,
      @Nullable KafkaStart start,
      @Nullable String schemaRegistry) {
    this(
        topic,
        bootstrapServers,
        idleTimeoutMillis,
        start,
        schemaRegistry,
        null,
        null,
        false,
        UnknownSchemaAction.PAUSE,
        null,
        null);
  }

  public KafkaEndpoint(String topic, @Nullable String bootstrapServers) {
    this(topic, bootstrapServers, null, null, null);
  }

  /** Returns this source with those settings of {@code updated} that an update may change. */
  public KafkaEndpoint withUpdatableSettings(KafkaEndpoint updated) {
    return new KafkaEndpoint(
        topic,
        bootstrapServers,
        idleTimeoutMillis,
        start,
        schemaRegistry,
        end,
        updated.subject,
        updated.compacted,
        updated.unknownSchema,
        queryTopics,
        updated.skipInvalid);
  }

  /** Returns the endpoint whose subject is that of the message keys, in the same context. */
  public KafkaEndpoint selectKeySubject() {
    String context =
        subject != null && subject.startsWith(":.") ? ":" + subject.split(":", -1)[1] + ":" : "";
    return new KafkaEndpoint(
        topic,
        bootstrapServers,
        idleTimeoutMillis,
        start,
        schemaRegistry,
        end,
        context + topic + "-key",
        compacted,
        unknownSchema,
        queryTopics,
        skipInvalid);
  }

  /** Returns a sink that writes only the queries of {@code topicsByQuery}, which is not empty. */
  public static KafkaEndpoint ofQueryTopics(
      SortedMap<String, String> topicsByQuery, @Nullable String bootstrapServers) {
    return new KafkaEndpoint(
        topicsByQuery.firstEntry().getValue(),
        bootstrapServers,
        null,
        null,
        null,
        null,
        null,
        false,
        UnknownSchemaAction.PAUSE,
        topicsByQuery,
        null);
  }

  public List<String> listTopics() {
    return queryTopics == null
        ? List.of(topic)
        : queryTopics.values().stream().distinct().sorted().toList();
  }

  /** Returns null if this sink does not write the query. */
  public @Nullable String findTopic(String queryName) {
    return queryTopics == null ? topic : queryTopics.get(queryName);
  }

  public boolean sharesTopic(@Nullable KafkaEndpoint other) {
    return other != null
        && !Collections.disjoint(listTopics(), other.listTopics())
        && Objects.equals(bootstrapServers, other.bootstrapServers);
  }

  /** Returns the name under which a source appears in the job's status. */
  public String formatProducerId() {
    return "kafka:" + topic;
  }
}
