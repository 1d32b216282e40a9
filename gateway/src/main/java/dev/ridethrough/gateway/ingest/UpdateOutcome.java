package dev.ridethrough.gateway.ingest;

/** The ledger's decision on a job update. */
public sealed interface UpdateOutcome {
  /** The update is in force. */
  record Applied() implements UpdateOutcome {}

  /** Another update of the same version came first. */
  record Superseded() implements UpdateOutcome {}

  /** Nothing changed, because rows after a long gap put the boundary at {@code boundaryMillis}. */
  record BoundaryRefused(long boundaryMillis) implements UpdateOutcome {}
}
