package dev.ridethrough.client;

import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** A request was refused, or no gateway responded to it within the retry timeout. */
public final class ClientException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final @Nullable Integer statusCode;

  ClientException(String message, @Nullable Integer statusCode, @Nullable Throwable cause) {
    super(message, cause);
    this.statusCode = statusCode;
  }

  /** Restores the interrupt flag, and returns the exception to throw. */
  static ClientException fromInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new ClientException("the thread was interrupted", null, cause);
  }

  /** Returns the HTTP status of the refusal, or nothing if the outcome is unknown. */
  public OptionalInt getStatusCode() {
    return statusCode == null ? OptionalInt.empty() : OptionalInt.of(statusCode);
  }
}
