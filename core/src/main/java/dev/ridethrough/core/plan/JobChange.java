package dev.ridethrough.core.plan;

import org.jspecify.annotations.Nullable;

/**
 * One difference between two versions of a job, as users see it.
 *
 * @param subject the query, column or job file key; null if {@code kind} names the setting
 * @param previousValue as a job file writes it; null for an addition or a removal
 * @param value the new setting, or the type of an added column
 * @param effectiveMillis see {@link Kind}; 0 until the ledger has applied the update
 */
public record JobChange(
    Kind kind,
    @Nullable String subject,
    @Nullable String previousValue,
    @Nullable String value,
    long effectiveMillis) {
  /** What changed, and what {@code effectiveMillis} means. */
  public enum Kind {
    /** The event time from which the column is read. */
    COLUMN_ADDED,
    /** The start of the query's first window. */
    QUERY_ADDED,
    /** The start of the first window that has the new SQL. */
    QUERY_CHANGED,
    /** The end of the query's last window. */
    QUERY_REMOVED,
    /** The time of the update, which has deleted the results and stopped the open windows. */
    QUERY_DISCARDED,
    /** The new budget applies to the windows that end later. */
    ERROR_BUDGET,
    /** The time of the update. */
    DELAY_TARGET,
    /** The time of the update. It also concerns the results that exist then. */
    RETENTION,
    /** Any other key of the job file; the time of the update. */
    SETTING,
    /** A setting that decides how records are parsed; the event time from which it applies. */
    INPUT_SETTING
  }

  JobChange withEffectiveMillis(long timeMillis) {
    return new JobChange(kind, subject, previousValue, value, timeMillis);
  }
}
