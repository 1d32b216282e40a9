package dev.ridethrough.verification.cluster;

/** The role of a node. */
public enum Role {
  BROKER,
  GATEWAY,
  WORKER,
  /** A Kafka broker that holds sources and sinks. */
  KAFKA
}
