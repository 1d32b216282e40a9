package dev.ridethrough.sql;

/** A job file that cannot be run. The message has the form {@code line N: cause}. */
public final class JobFileException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final SqlErrorCode errorCode;
  private final int lineNumber;

  JobFileException(SqlErrorCode errorCode, int lineNumber, String cause) {
    super("line %d: %s".formatted(lineNumber, cause));
    this.errorCode = errorCode;
    this.lineNumber = lineNumber;
  }

  public SqlErrorCode getErrorCode() {
    return errorCode;
  }

  /** Returns the line of the job file, from 1. */
  public int getLineNumber() {
    return lineNumber;
  }
}
