package dev.ridethrough.core.block;

/**
 * The close of every pane before {@code timeMillis}, a pane boundary.
 *
 * @param closedAtMillis the ledger's append time of the close
 */
public record Seal(long timeMillis, long closedAtMillis) {}
