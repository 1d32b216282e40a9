package dev.ridethrough.gateway.entry;

/** What a job does with a user's Kafka topic. The ledger stores the ordinal. */
public enum EndpointRole {
  SOURCE,
  SINK
}
