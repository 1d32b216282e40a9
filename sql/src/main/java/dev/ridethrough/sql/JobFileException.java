package dev.ridethrough.sql;

/** A job file that cannot be run. The message has the form {@code line N: cause}. */
public final class JobFileException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int lineNumber;

  JobFileException(int lineNumber, String cause) {
    super("line %d: %s".formatted(lineNumber, cause));
    this.lineNumber = lineNumber;
  }

  /** Returns the line of the job file, from 1. */
  public int getLineNumber() {
    return lineNumber;
  }
}
