package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Where a Kafka source starts, if not at the earliest retained message.
 *
 * @param timeMillis the Kafka timestamp from which to read; null selects the partitions' ends
 * @param submissionMillis set only by earlier releases, which confirmed {@code start: latest}
 *     without the ends; such a job reads from this Kafka timestamp
 */
public record KafkaStart(
    @Nullable Long timeMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long submissionMillis) {
  public static final KafkaStart LATEST = new KafkaStart(null);

  public KafkaStart(@Nullable Long timeMillis) {
    this(timeMillis, null);
  }
}
