package dev.ridethrough.core.plan;

import org.jspecify.annotations.Nullable;

/**
 * Where a Kafka source starts, if not at the earliest retained message.
 *
 * @param timeMillis the Kafka timestamp from which to read; null selects the partitions' ends
 */
public record KafkaStart(@Nullable Long timeMillis) {
  public static final KafkaStart LATEST = new KafkaStart(null);
}
