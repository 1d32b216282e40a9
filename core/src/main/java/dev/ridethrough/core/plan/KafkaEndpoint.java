package dev.ridethrough.core.plan;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A user's Kafka topic, read as a source or written as a sink.
 *
 * @param bootstrapServers null selects the cluster that holds the log
 * @param idleTimeoutMillis how long a source's silent topic or busy partition holds the job's
 *     windows; null selects the default
 */
public record KafkaEndpoint(
    String topic, @Nullable String bootstrapServers, @Nullable Long idleTimeoutMillis) {
  public KafkaEndpoint(String topic, @Nullable String bootstrapServers) {
    this(topic, bootstrapServers, null);
  }

  public boolean isSameTopic(@Nullable KafkaEndpoint other) {
    return other != null
        && topic.equals(other.topic)
        && Objects.equals(bootstrapServers, other.bootstrapServers);
  }

  /** Returns the name under which a source appears in the job's status. */
  public String formatProducerId() {
    return "kafka:" + topic;
  }
}
