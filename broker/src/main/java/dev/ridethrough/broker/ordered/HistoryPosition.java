package dev.ridethrough.broker.ordered;

/**
 * A committed Raft entry. After a restore from backups, terms and indexes are used a second time,
 * but term IDs are not.
 *
 * @param termId the random ID that the entry's leader chose, or 0 if it is unknown
 */
public record HistoryPosition(long termId, long index) {
  public static final HistoryPosition START = new HistoryPosition(0, 0);
}
