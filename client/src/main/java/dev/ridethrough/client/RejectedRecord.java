package dev.ridethrough.client;

/**
 * A record that a gateway did not acknowledge.
 *
 * @param json the record as it was sent
 * @param reason {@code late}, {@code future} or {@code invalid}
 */
public record RejectedRecord(String json, String reason, String message) {}
