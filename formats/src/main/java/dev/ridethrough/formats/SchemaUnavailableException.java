package dev.ridethrough.formats;

/** A message's schema cannot be fetched now, so the message is neither accepted nor rejected. */
public final class SchemaUnavailableException extends RuntimeException {
  public SchemaUnavailableException(String message) {
    super(message);
  }
}
