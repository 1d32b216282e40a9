package dev.ridethrough.broker.ordered;

/**
 * A command with the ID by which its repetitions are recognized.
 *
 * @param firstPendingSequence the client needs no outcome of an earlier request
 */
record Request(Id id, long firstPendingSequence, Command command) {
  /** The client ID of the leader's own commands, which are idempotent. */
  static final long LEADER_CLIENT_ID = 0;

  record Id(long clientId, long sequence) {}
}
