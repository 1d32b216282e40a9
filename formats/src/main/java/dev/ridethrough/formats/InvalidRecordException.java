package dev.ridethrough.formats;

/** One record is invalid. It has no stack trace, because a batch may raise millions. */
final class InvalidRecordException extends Exception {
  private static final long serialVersionUID = 1;

  private final String description;

  InvalidRecordException(String description) {
    super(description, null, false, false);
    this.description = description;
  }

  @Override
  public String getMessage() {
    return description;
  }
}
