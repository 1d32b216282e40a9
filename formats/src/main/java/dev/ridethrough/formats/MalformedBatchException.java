package dev.ridethrough.formats;

/** A body cannot be divided into records, or does not match the job. No record of it is used. */
public class MalformedBatchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedBatchException(String message) {
    super(message);
  }
}
