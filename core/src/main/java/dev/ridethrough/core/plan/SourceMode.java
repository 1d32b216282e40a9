package dev.ridethrough.core.plan;

/** What the event times of a job's first records mean, if the job file declares it. */
public enum SourceMode {
  /** They follow the clock. */
  LIVE,
  /** They are history, so the clock closes no window until the job has caught up with it. */
  BACKFILL
}
