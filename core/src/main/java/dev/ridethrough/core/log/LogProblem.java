package dev.ridethrough.core.log;

/**
 * A condition of the brokers that delays a job. Both texts are written for the operator.
 *
 * @param cause what is wrong, with the names and values involved
 * @param remedy what ends the condition
 */
public record LogProblem(Kind kind, String cause, String remedy) {
  /** The conditions that a client of the log detects. */
  public enum Kind {
    /** More of a partition's stores are down than the fault tolerance. */
    STORES_DOWN,
    /** This node's appends have a lasting backlog, which is normal in a backfill. */
    APPEND_BACKLOG
  }
}
