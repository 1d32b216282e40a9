package dev.ridethrough.core.gateway.ingest;

/** What a job does with a user's Kafka topic. The ledger stores the ordinal. */
public enum EndpointRole {
  SOURCE,
  SINK
}
