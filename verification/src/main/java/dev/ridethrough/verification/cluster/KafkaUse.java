package dev.ridethrough.verification.cluster;

/** What a local cluster uses a {@link StockKafka} for. */
public enum KafkaUse {
  NONE,
  /** One Kafka broker is the default cluster of the jobs' sources and sinks. */
  ENDPOINTS,
  /** Kafka's brokers replace ours, and hold the log. */
  LOG
}
