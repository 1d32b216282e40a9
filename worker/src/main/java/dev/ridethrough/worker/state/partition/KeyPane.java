package dev.ridethrough.worker.state.partition;

/**
 * The pane that holds every key which a self-contained backup does not list.
 *
 * @param minRowCount the rows that the pane had when the backup was encoded
 */
public record KeyPane(long startMillis, long minRowCount) {}
