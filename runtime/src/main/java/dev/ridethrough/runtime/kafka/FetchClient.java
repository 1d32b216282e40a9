package dev.ridethrough.runtime.kafka;

/** The limit of Kafka's fetch protocol. */
final class FetchClient {
  /** The last version that identifies a topic by its name. Followers serve version 11 and later. */
  static final short MAX_FETCH_VERSION = 12;

  private FetchClient() {}
}
