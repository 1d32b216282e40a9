package dev.ridethrough.core.ingest;

/** What a job does with a user's Kafka topic. The ledger stores the ordinal. */
public enum EndpointRole {
  SOURCE,
  SINK
}
