package dev.ridethrough.core.block;

/**
 * Ends every pane before {@code timeMillis} in one log partition. Its log timestamp is {@code
 * timeMillis}, a multiple of the pane size.
 *
 * @param closedAtMillis the ledger's append time of the close
 */
public record Seal(long timeMillis, long closedAtMillis) implements InputRecord {}
