package dev.ridethrough.core.plan;

import org.jspecify.annotations.Nullable;

/**
 * Where a bounded Kafka source stops.
 *
 * @param timeMillis the Kafka timestamp before which to stop; null selects the partitions' ends
 */
public record KafkaEnd(@Nullable Long timeMillis) {
  public static final KafkaEnd LATEST = new KafkaEnd(null);
}
