package dev.ridethrough.core.worker.backup;

import java.util.function.IntSupplier;

/**
 * One backup message.
 *
 * @param risk orders the tasks under the cap; below 1, the task is for spare capacity only
 * @param preparation aggregates the buffered rows that the message will cover, which is live work
 * @param sender sends the message if it is still valid, and returns its size
 */
record BackupTask(double risk, Runnable preparation, IntSupplier sender) {
  /** The risk of a task that only the CPU cap limits, and whose bytes are not counted. */
  static final double UNCAPPED_RISK = Double.POSITIVE_INFINITY;

  BackupTask(double risk, IntSupplier sender) {
    this(risk, () -> {}, sender);
  }

  boolean isUncapped() {
    return risk == UNCAPPED_RISK;
  }

  boolean isDue() {
    return risk >= 1;
  }

  BackupTask withPreparation(Runnable action) {
    return new BackupTask(risk, action, sender);
  }
}
