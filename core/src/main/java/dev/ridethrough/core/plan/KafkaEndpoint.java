package dev.ridethrough.core.plan;

import org.jspecify.annotations.Nullable;

/**
 * A user's Kafka topic, read as a source or written as a sink.
 *
 * @param bootstrapServers null selects the cluster that holds the log
 */
public record KafkaEndpoint(String topic, @Nullable String bootstrapServers) {
  /** Returns the name under which a source appears in the job's status. */
  public String formatProducerId() {
    return "kafka:" + topic;
  }
}
