package dev.ridethrough.simulation;

/** The log on which a seed runs. */
public enum LogKind {
  /** The production brokers, on simulated disks. */
  BROKERS,
  /**
   * A model with every defect that the log's contract allows, most of which the brokers rarely
   * show.
   */
  MODEL;

  static LogKind selectDefault(long seed) {
    return Math.floorMod(seed, 4) == 0 ? MODEL : BROKERS;
  }
}
