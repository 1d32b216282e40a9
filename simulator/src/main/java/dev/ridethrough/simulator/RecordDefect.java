package dev.ridethrough.simulator;

/** How one replica delivers one input record, to every cursor that reads it. */
public enum RecordDefect {
  /** The record is not delivered. */
  SKIPPED,
  /** The record is delivered in order, and again later. */
  REPEATED,
  /** The record is delivered after a delay, so that later records may precede it. */
  REORDERED,
  /** One byte of the value differs. */
  CORRUPT,
  /** The value lacks a suffix. */
  TRUNCATED
}
