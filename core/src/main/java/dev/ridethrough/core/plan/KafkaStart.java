package dev.ridethrough.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Where a Kafka source starts, if not at the earliest retained message.
 *
 * @param timeMillis the Kafka timestamp from which to read; null selects the partitions' ends
 * @param submissionMillis when a job that starts at the ends was submitted; null in a job of an
 *     earlier release
 */
public record KafkaStart(
    @Nullable Long timeMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long submissionMillis) {
  public static final KafkaStart LATEST = new KafkaStart(null);

  /** A submission is answered after this time even if the start offsets are not known yet. */
  public static final long ANSWER_TIMEOUT_MILLIS = 10_000;

  public KafkaStart(@Nullable Long timeMillis) {
    this(timeMillis, null);
  }

  /**
   * Returns the Kafka timestamp from which to read, or null for the ends that were known at {@code
   * clockMillis}. Ends that may follow the answer would skip messages. Half of the timeout is left
   * for the difference between two gateways' clocks.
   */
  public @Nullable Long selectTimeMillis(long clockMillis) {
    return submissionMillis != null && clockMillis - submissionMillis > ANSWER_TIMEOUT_MILLIS / 2
        ? submissionMillis
        : timeMillis;
  }

  /** Returns whether a submission still waits for the partitions' ends at {@code clockMillis}. */
  public boolean isAnswerPending(long clockMillis) {
    return submissionMillis != null && clockMillis - submissionMillis < ANSWER_TIMEOUT_MILLIS;
  }
}
