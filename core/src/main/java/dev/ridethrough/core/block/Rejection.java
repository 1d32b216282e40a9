package dev.ridethrough.core.block;

/** A record of a batch that is not acknowledged. {@code index} counts records from 0. */
public record Rejection(int index, Reason reason, String message) {
  /** The reason, which clients see in lower case. */
  public enum Reason {
    LATE,
    FUTURE,
    INVALID
  }
}
