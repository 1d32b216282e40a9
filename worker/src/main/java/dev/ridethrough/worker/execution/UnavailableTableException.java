package dev.ridethrough.worker.execution;

/** An operator has no output. The message is the reason of the unavailable result. */
final class UnavailableTableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnavailableTableException(String reason) {
    super(reason, null, false, false);
  }

  static UnavailableTableException forUncertainKey() {
    return new UnavailableTableException(
        "a key is computed from an aggregate, and is unknown until the exact result is recomputed");
  }
}
