package dev.ridethrough.core.plan;

/** What a Kafka source does with a message whose schema ID the registry does not have. */
public enum UnknownSchemaAction {
  /** Stops at the message until the registry has the ID. */
  PAUSE,
  /** Rejects the message as invalid. */
  REJECT
}
