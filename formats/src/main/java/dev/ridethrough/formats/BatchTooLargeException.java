package dev.ridethrough.formats;

/** A body has more rows, values or decoded bytes than one batch may hold. */
public final class BatchTooLargeException extends MalformedBatchException {
  private static final long serialVersionUID = 1;

  BatchTooLargeException(String message) {
    super(message);
  }
}
