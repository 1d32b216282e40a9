package dev.ridethrough.core.plan;

/** What one message of a job's Kafka sink holds. */
public enum SinkFormat {
  /** One version of a window's result. */
  WINDOWS,
  /** One row of a result. */
  ROWS,
  /** One row of a final result. No other version is written. */
  FINAL_ROWS
}
