package dev.ridethrough.formats;

/**
 * A message's schema cannot be fetched now, or the job's settings do not determine its meaning yet.
 * The message is neither accepted nor rejected.
 */
public final class SchemaUnavailableException extends RuntimeException {
  public SchemaUnavailableException(String message) {
    super(message);
  }
}
