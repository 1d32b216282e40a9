package dev.ridethrough.runtime.kafka;

import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Formats the failures of Kafka's clients for users. */
public final class KafkaErrors {
  private static final int MAX_CAUSE_COUNT = 5;

  private KafkaErrors() {}

  /** Includes the causes, which messages such as "Failed to construct kafka consumer" omit. */
  public static String describeCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSE_COUNT)
        .map(KafkaErrors::describeCause)
        .distinct()
        .collect(Collectors.joining(": "));
  }

  private static String describeCause(Throwable cause) {
    return cause instanceof UnknownTopicOrPartitionException
        ? "the topic does not exist"
        : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }
}
