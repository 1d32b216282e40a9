package dev.ridethrough.verification.cluster;

/** What a local cluster uses a {@link StockKafka} for. */
public enum KafkaUse {
  NONE,
  /** One Kafka broker is the default cluster of the jobs' sources and sinks. */
  ENDPOINTS
}
