package dev.ridethrough.gateway.entry;

/** The effect that a {@link LedgerCommand} had on the ledger's state. */
public enum CommandOutcome {
  APPLIED,
  /** A commit was applied, and an earlier commit of the same batch is known. */
  REPEATED,
  /** A commit added no rows, because its batch's first commit rejected other records. */
  SUPERSEDED,
  /** The command's precondition did not hold. */
  IGNORED
}
